#include "runtime/scripts/comm_player.hpp"

#include "base/clock.hpp"
#include "base/error.hpp"
#include "base/out_of_memory.hpp"
#include "script/agreement_script.hpp"
#include "script/grid_script.hpp"

namespace lc::runtime {

namespace {

using script::Action;
using Answer = script::Player::Admission::Answer;

constexpr uint64_t kShortBlockBytes = shm::kPageBytes;

}  // namespace

uint32_t CommPlayer::agreement_rows(const shm::CommInfo& info) {
  return info.scripted.any() ? script::agreement_script(*info.layout, info.node()).rows().size()
                             : 0;
}

CommPlayer::CommPlayer(std::shared_ptr<const Group> group, Services services)
    : group_(std::move(group)),
      memory_(*group_->memory),
      services_(services),
      arena_(std::make_shared<Arena>(group_->memory)),
      agreement_(std::make_shared<const script::Script>(
          script::agreement_script(group_->layout(), group_->info.node()))),
      sums_(memory_, group_->info),
      short_rooms_(memory_, kShortBlockBytes),
      piece_rooms_(memory_, shm::Rooms::kPieceBlockBytes),
      player_(memory_.ledger(), script::queue_of_rank(group_->local_index())) {}

CommPlayer::Call CommPlayer::prepare(Seq seq, const protocol::Operation& operation) {
  if (!operation.is_bulk()) return {seq, operation};
  const auto build = [&] {
    return script::grid_script(group_->layout(), group_->info.node(), operation);
  };
  return {seq, operation, piece_scripts_.get(operation, build)};
}

bool CommPlayer::take_turn(Reach reach) noexcept {
  if (complained_) return false;
  try {
    const bool joined = join_posted();
    const bool received = receive_early();
    const std::optional<Action> action = player_.play(reach);
    if (action) tell_others(*action);
    if (other_call_) complain_of_other_call();
    return joined || received || action || (reach == Reach::kAllQueues && make_presum());
  } catch (const std::exception& error) {
    retry_on_bad_alloc([&] { complain({LC_CAUSE_ABORTED, {group_->info.rank}, describe(error)}); });
    return false;
  }
}

// ---- Plays ----

// The opener lends the memory of the pieces. If its call is another, the ranks' entries show that.
bool CommPlayer::join_posted() {
  bool any = false;
  for (; !posted_.empty(); any = true) {
    const Call& call = posted_.front();
    if (call.pieces &&
        (!memory_.is_open(call.seq) || memory_.entry(call.seq, 0).operation != call.operation))
      break;
    join(call);
    posted_.drop_front();
  }
  return any;
}

void CommPlayer::join(const Call& call) {
  const auto& [seq, operation, pieces] = call;
  script::Play play{.comm = group_->id(), .seq = seq, .operation = operation, .carrier = this};
  if (pieces) {
    play.script = pieces;
    play.board = memory_.board_of_pieces(seq, pieces->rows().size());
    play.buffers = &piece_buffers_[seq % piece_buffers_.size()].emplace(memory_, group_->info, seq,
                                                                        sums_, piece_rooms_);
    player_.join(play);
    last_with_pieces_ = seq;
  }
  play.buffers = &short_buffers_[seq % short_buffers_.size()].emplace(
      memory_, group_->info, seq, operation, pieces ? &play : nullptr, sums_, short_rooms_);
  play.script = agreement_;
  play.board = memory_.board_of_agreement(seq);
  player_.join(std::move(play));
}

bool CommPlayer::make_presum() {
  for (Seq seq = memory_.ledger().committed() + 1; seq <= last_with_pieces_; ++seq) {
    std::optional<shm::PieceBuffers>& pieces = piece_buffers_[seq % piece_buffers_.size()];
    if (pieces && pieces->seq() == seq && pieces->make_any_presum(monotonic_now())) return true;
  }
  return false;
}

// The node's engine may wait for the ledger, with an operation that has no script.
void CommPlayer::tell_others(Action action) {
  if (action != Action::kReport && action != Action::kVote && action != Action::kCommit) return;
  const Seq committed = memory_.ledger().committed();
  if (action == Action::kCommit) {
    memory_.header().wait_queue.wake();
    services_.paths.record({group_->id(), committed, "played"});
  }
  for (Seq seq = committed + 1; memory_.is_open(seq); ++seq) {
    if (!memory_.is_scripted(seq)) return memory_.wake_engine(0);
  }
}

// ---- Messages ----

script::Player::Admission CommPlayer::admit(const script::Head& head) {
  join_posted();
  const script::Player::Admission admission = player_.admit(head);
  const bool is_other_call = admission.answer == Answer::kOtherCall;
  if (admission.answer == Answer::kMalformed ||
      (is_other_call &&
       (!head.operation.well_formed() || head.label.origin >= group_->layout().node_count()))) {
    complain({LC_CAUSE_ABORTED, {group_->info.rank}, "a message does not fit its script"});
  } else if (is_other_call && (!other_call_ || head.seq < other_call_->seq)) {
    other_call_ = head;
  }
  return admission;
}

void CommPlayer::receive(const script::Head& head, ByteView body) {
  if (try_to_receive(head, body)) return;
  early_.push_back({head, {body.begin(), body.end()}});
  early_.back().head.content.came = monotonic_now();
}

bool CommPlayer::try_to_receive(const script::Head& head, ByteView body) {
  LC_CHECK(body.size() == head.content.bytes);
  const script::Player::Admission admission = admit(head);
  if (admission.answer != Answer::kWanted) return admission.answer != Answer::kLater;
  copy_bytes(body, admission.room.data());
  player_.finish(admission.claim, admission.outcome);
  return true;
}

bool CommPlayer::receive_early() {
  return std::erase_if(early_, [&](const Message& message) {
           return try_to_receive(message.head, message.body);
         }) > 0;
}

// A row is sent only once all ranks of its node agree. The same must hold here, and the operations
// before must have committed, so that those succeed.
void CommPlayer::complain_of_other_call() {
  const Seq seq = other_call_->seq;
  if (seq != memory_.ledger().committed() + 1 || !memory_.is_open(seq)) return;
  shm::Entries entries(memory_, seq);
  if (entries.count() < memory_.local_ranks()) return;
  complain(protocol::call_mismatch(group_->layout(), other_call_->label.origin,
                                   other_call_->operation.call, group_->info.node(),
                                   entries.operation().call));
}

// A frozen communicator is failing already, and a rank may have overwritten its input since.
void CommPlayer::complain(protocol::Complaint complaint) {
  if (!complained_ && !memory_.ledger().frozen())
    services_.watchdog.raise(group_->id(), std::move(complaint));
  complained_ = true;
}

}  // namespace lc::runtime
