#include "runtime/scripts/comm_player.hpp"

#include "base/clock.hpp"
#include "runtime/scripts/readers.hpp"
#include "script/agreement_script.hpp"
#include "script/butterfly_script.hpp"
#include "script/grid_script.hpp"

namespace lc::runtime {

namespace {

using script::Action;
using Answer = script::Player::Admission::Answer;

constexpr uint64_t kShortBlockBytes = shm::kPageBytes;
// For so many operations after an agreement has needed frames, its ranks drive the engine.
constexpr Seq kFramesExpectedFor = 32;
// After a loss, the agreement takes frames up to the next multiple of this.
constexpr Seq kRestOfDatagrams = 1024;
constexpr uint32_t kLooksBetweenTries = 2;

}  // namespace

CommPlayer::CommPlayer(std::shared_ptr<const Group> group, Services services)
    : group_(std::move(group)),
      memory_(*group_->memory),
      services_(services),
      is_first_(!group_->info.single_node() && group_->local_index() == 0),
      is_reader_(is_reader(group_->layout(), group_->info.rank)),
      arena_(std::make_shared<Arena>(group_->memory)),
      sums_(memory_, group_->info),
      short_rooms_(memory_, kShortBlockBytes, shm::Rooms::Blocks::kDoubling),
      piece_rooms_(memory_, shm::Rooms::kPieceBlockBytes),
      player_(memory_.ledger(), script::queue_of_rank(group_->local_index())),
      losses_(memory_.ledger()) {
  if (services_.slots) slots_.emplace(*group_, *services_.slots, reliably_, services_.paths);
}

CommPlayer::Call CommPlayer::prepare(Seq seq, const protocol::Operation& operation) {
  if (!operation.is_bulk()) return {seq, operation};
  const auto build = [&] {
    const auto builder = operation.is_butterfly() ? script::butterfly_script : script::grid_script;
    return builder(group_->layout(), group_->info.node(), operation);
  };
  return {seq, operation, piece_scripts_.get(operation, build)};
}

void CommPlayer::post(Call call) {
  if (call.exchange != nullptr) exchanges_.note_posted();
  last_posted_ = call.seq;
  if (call.pieces) last_with_pieces_ = call.seq;
  if (!call.spins) last_unattended_ = call.seq;
  posted_.push(std::move(call));
}

// Others may have played all that was posted.
bool CommPlayer::is_busy() noexcept {
  if (has_given_up_) return false;
  if (!posted_.empty()) or_complain([&] { join_posted(); });
  if (player_.is_busy() || !posted_.empty()) return true;
  // The votes that the node passes on must leave before its first rank goes back to computing.
  if (!has_poster()) return false;
  post_writes(monotonic_now());
  return slots_->owes_writes() && !complained_;
}

bool CommPlayer::take_turn(Reach reach) noexcept {
  if (complained_) return false;
  if (slots_ && has_pieces()) reach = std::min(reach, slots_->most_reach());
  bool advanced = false;
  or_complain([&] {
    advanced = join_posted();
    advanced |= receive_early();
    advanced |= take_from_crates();
    const bool plays_all = last_posted_ > memory_.ledger().committed() + 1 && !has_pieces();
    const auto play = [&] { return slots_ ? slots_->play(player_, reach) : player_.play(reach); };
    while (const std::optional<Action> action = play()) {
      advanced = true;
      if (!plays_all && services_.datagrams && !exchanges_.are_open()) services_.datagrams->flush();
      tell_others(*action);
      if (!plays_all && !exchanges_.are_open() && !(slots_ && slots_->plays_on())) break;
    }
    send_new_frames();
    bell_.ring_if_due();
    advanced |= exchanges_.finish(player_);
    if (auto complaint = advanced ? std::nullopt : exchanges_.find_complaint())
      complain(std::move(*complaint));
    if (other_call_) complain_of_other_call();
    advanced = advanced || (reach == Reach::kAllQueues && make_presum());
  });
  return advanced;
}

// ---- Plays ----

// The opener lends the memory of the pieces. If its call is another, the ranks' entries show that.
bool CommPlayer::join_posted() {
  bool any = false;
  for (; !posted_.empty() && !is_half_joined_; any = true) {
    Call& call = posted_.front();
    // Others have played it all. Its slot may serve again as soon as this rank has completed it.
    if (call.seq <= memory_.ledger().committed()) call.pieces = nullptr;
    if (call.pieces &&
        (!memory_.is_open(call.seq) || memory_.entry(call.seq, 0).operation != call.operation))
      break;
    is_half_joined_ = true;
    join(call);
    is_half_joined_ = false;
    posted_.drop_front();
  }
  return any;
}

void CommPlayer::join(const Call& call) {
  const auto& [seq, operation, pieces, exchange, spins] = call;
  script::Play play{.comm = group_->id(), .seq = seq, .operation = operation, .carrier = this};
  if (operation.call.kind == protocol::Kind::kHalo) join_exchange(exchange, play);
  if (pieces) {
    play.script = pieces;
    play.board = memory_.board_of_pieces(seq, pieces->rows().size());
    play.buffers = &piece_buffers_[seq % piece_buffers_.size()].emplace(memory_, group_->info, play,
                                                                        sums_, piece_rooms_);
    if (slots_) slots_->join(play);
    player_.join(play);
  }
  play.buffers = &short_buffers_[seq % short_buffers_.size()].emplace(
      memory_, group_->info, seq, operation, pieces ? &play : nullptr, sums_, short_rooms_);
  play.carrier = this;
  play.script = agreement_for(operation.plan);
  play.board = memory_.board_of_agreement(seq);
  if (slots_) slots_->join(play);
  if (is_first_) losses_.watch(play, play.carrier == this);
  player_.join(std::move(play));
}

// Another radix may need other connections, and a loss is no time to dial.
const std::shared_ptr<const script::Script>& CommPlayer::agreement_for(const protocol::Plan& plan) {
  const uint16_t radix = plan.tree_radix;  // All of a communicator's plans have a poster, or none.
  if (radix == radix_) return agreement_;
  const auto build = [&] {
    return script::agreement_script(group_->layout(), group_->info.node(), plan);
  };
  agreement_ = agreement_scripts_.get(radix, build);
  if (std::exchange(radix_, radix) != 0 && is_first_ && services_.datagrams) try_connections();
  return agreement_;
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

// ---- Sending ----

void CommPlayer::send(const script::Head& head, const script::Body& body,
                      std::span<const script::Send> sends) {
  if (is_parcel(head)) return send_parcel(head, body, sends);
  if (head.label.topic != script::Topic::kAgreement) {
    return services_.carrier.send(*this, head, body, sends);
  }
  for (size_t i = 0; services_.paths.enabled() && i < sends.size(); ++i)
    record("sent_", head, sends[i].to, sends[i].to);
  if (takes_datagram(head)) {
    for (const script::Send& send : sends)
      services_.datagrams->send(receiver_of(head, send.to), head, body.bytes);
  } else if (!is_first_) {
    memory_.wake_engine(0);  // It finds the row on the board.
  }
}

JobRank CommPlayer::receiver_of(const script::Head& head, NodeId to) const {
  if (head.seq <= last_unattended_) return group_->engine_of(to);
  return group_->members[reader_of(group_->layout(), head, to)];
}

void CommPlayer::record(std::string what, const script::Head& head, NodeId peer, NodeId receiver) {
  what += head.votes != 0                         ? "vote"
          : group_->layout().is_witness(receiver) ? "report_to_witness"
                                                  : "report";
  services_.paths.record({head.comm, head.seq, what, 0, peer, head.ranks, head.content.bytes});
}

bool CommPlayer::takes_datagram(const script::Head& head) const {
  return services_.datagrams && services_.datagrams->fits(head) && head.seq > Losses::kOpening &&
         head.seq > memory_.header().frames_through.load(std::memory_order_relaxed);
}

bool CommPlayer::expects_frames() const {
  const Seq last = last_with_frames_.load();
  const Seq end = last > Losses::kOpening ? last + kFramesExpectedFor : Losses::kOpening;
  return !services_.datagrams || memory_.ledger().committed() < end;
}

bool CommPlayer::post_writes(Time now) noexcept {
  bool posted = false;
  if (slots_) or_complain([&] { posted = slots_->post(now); });
  return posted;
}

// For the rows that no datagram has taken.
struct CommPlayer::Remainder final : script::Carrier {
  explicit Remainder(CommPlayer& player) : from(player) {}

  void send(const script::Head& head, const script::Body& body,
            std::span<const script::Send> sends) override {
    if (from.takes_datagram(head)) return;
    from.last_with_frames_ = head.seq;
    from.reliably_.send(head, body, sends);
  }

  CommPlayer& from;
};

void CommPlayer::send_new_frames() {
  if (!is_first_) return;
  Remainder remainder(*this);
  losses_.offer_new(remainder);
}

void CommPlayer::look_for_mismatch() noexcept {
  if (!is_first_ || complained_ || has_given_up_) return;
  or_complain([&] {
    const Seq seq = memory_.ledger().committed() + 1;
    if (auto complaint = shm::mismatch_in_script(memory_, group_->info, seq))
      complain(std::move(*complaint));
  });
}

// Once the ledger is frozen, the verdict tells every node what it needs.
bool CommPlayer::look_for_losses() noexcept {
  if (memory_.ledger().frozen()) return false;
  const bool has_parcels = look_at_parcels();
  if (!services_.datagrams) return has_parcels;
  if (!is_first_ || (losses_.is_settled() && posted_.empty())) return has_parcels;
  bool has_moved = false;
  or_complain([&] {
    join_posted();
    has_moved = losses_.look(reliably_);
    const Seq committed = memory_.ledger().committed();
    const bool goes_on = std::exchange(committed_at_look_, committed) < committed;
    if (goes_on && ++looks_ % kLooksBetweenTries == 0) try_connections();
  });
  return has_moved || has_parcels;
}

void CommPlayer::send_again() noexcept {
  if (!is_first_ || memory_.ledger().frozen()) return;
  or_complain([&] {
    join_posted();
    send_new_frames();
    if (services_.datagrams || has_poster()) losses_.send_again(reliably_);
  });
}

// Frames that nobody wants. A cut connection is then found as soon as if it carried everything.
void CommPlayer::try_connections() {
  for (const script::Row& row : agreement_->rows())
    services_.carrier.send(*this, {.comm = group_->id(), .label = row.label}, {}, row.sends);
}

void CommPlayer::send_last_frames() noexcept {
  or_complain([&] { send_new_frames(); });
}

// ---- Receiving ----

script::Player::Admission CommPlayer::admit(const script::Head& head) {
  join_posted();
  if (is_for_dock(head)) return {Answer::kLater};
  if (is_parcel(head) && exchanges_.answers_stranger(head, reliably_)) return {Answer::kUnwanted};
  const script::Player::Admission admission = player_.admit(head);
  // Only a long one that has come by itself has a digest.
  if (is_parcel(head) && admission.answer == Answer::kWanted && head.content.digest != kNoChecksum)
    record_parcel("received_halo", head, head.label.origin);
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

void CommPlayer::receive(const script::Head& head, ByteView body, Way way) noexcept {
  or_complain([&] {
    if (slots_ && SlotCarrier::is_note(head)) return slots_->receive_note(head, body);
    if (passes_on(head, {body})) return;
    if (is_parcel(head) && !is_request(head))
      record_parcel("received_halo", head, head.label.origin);
    // Of two copies, the one that came first counts.
    if (!is_for_dock(head)) receive_early();
    if (try_to_receive(head, body, way)) return;
    if (early_count_ == early_.size()) early_.emplace_back();
    Message& message = early_[early_count_];
    message.body.assign(body.begin(), body.end());
    message.head = head;
    if (way == Way::kFrame) message.head.content.came = monotonic_now();
    message.way = way;
    ++early_count_;
  });
}

bool CommPlayer::try_to_receive(const script::Head& head, ByteView body, Way way) {
  LC_CHECK(body.size() == head.content.bytes);
  if (way == Way::kFrame && is_parcel(head)) last_with_frames_ = head.seq;
  if (is_for_dock(head)) return exchanges_.land(head, body);
  const script::Player::Admission admission = admit(head);
  if (admission.answer != Answer::kWanted) return admission.answer != Answer::kLater;
  if (way == Way::kFrame && head.label.topic == script::Topic::kAgreement) note_frame(head);
  if (services_.paths.enabled() && head.label.topic == script::Topic::kAgreement)
    record("received_", head, admission.claim.row().from, group_->info.node());
  copy_bytes(body, admission.room.data());
  player_.finish(admission.claim, admission.outcome);
  return true;
}

// If a datagram would have done, it was lost, or its sender knows of a loss. A filter may be
// dropping them all, and each would cost a look's time. The frames that this node now sends tell
// the others, and all try datagrams again at the same operation. But until all local ranks have
// entered, the datagram may lie in a late one's socket.
void CommPlayer::note_frame(const script::Head& head) {
  last_with_frames_ = head.seq;
  const bool may_be_unread = reader_count(group_->layout(), group_->info.node()) > 1 &&
                             memory_.ledger().promises().acked < head.seq;
  if (takes_datagram(head) && !may_be_unread) rest_datagrams(head.seq);
}

void CommPlayer::rest_datagrams(Seq seq) {
  memory_.header().frames_through = round_up(seq, kRestOfDatagrams);
}

bool CommPlayer::receive_early() {
  size_t kept = 0;
  for (Message& message : std::span(early_).first(early_count_)) {
    if (try_to_receive(message.head, message.body, message.way)) continue;
    if (Message& place = early_[kept++]; &place != &message) std::swap(place, message);
  }
  return std::exchange(early_count_, kept) != kept;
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
