#include "runtime/scripts/exchanges.hpp"

#include "base/check.hpp"
#include "shm/entries.hpp"

namespace lc::runtime {

namespace {

// The others have gone reliably.
struct ShortParcelsOnly final : script::Carrier {
  explicit ShortParcelsOnly(script::Carrier& carrier) : next(carrier) {}

  void send(const script::Head& head, const script::Body& body,
            std::span<const script::Send> sends) override {
    if (is_short_parcel(head)) next.send(head, body, sends);
  }

  script::Carrier& next;
};

}  // namespace

// The first that is free, since that is the warmest.
shm::Exchange& Exchanges::open(Seq seq, const protocol::Call& call, const shm::BlockLists& lists) {
  const Seq completed = memory_.rank_state(group_.local_index()).completed.load();
  const auto free = std::ranges::find_if(
      exchanges_, [&](const auto& some) { return !some || some->seq() <= completed; });
  LC_CHECK(free != exchanges_.end());
  std::unique_ptr<shm::Exchange>& exchange = *free;
  if (!exchange) exchange = std::make_unique<shm::Exchange>(memory_, group_.info);
  const shm::Address block = lend(seq, exchange->plan(seq, call, lists));
  const shm::Exchange::Routes& routes = exchange->routes();
  const auto build = [&] {
    return script::exchange_script(group_.layout(), group_.info.rank, routes.peers,
                                   routes.shipments);
  };
  exchange->open(lists, block, routes.peers.empty() ? nullptr : scripts_.get(routes, build));
  return *exchange;
}

// Local peers read a block until they have completed. If every rank read every other's progress,
// that would grow with the square of their number. So a short block rather takes turns with
// another.
shm::Address Exchanges::lend(Seq seq, uint64_t bytes) {
  const bool takes_turns = bytes <= kMiB && memory_.local_ranks() > engine::kTeamRanks;
  const Seq over = memory_.completed_by_all(latest_[takes_turns ? 1 : 0]);
  latest_ = {seq, latest_[0]};
  if (!pool_) pool_ = std::make_unique<shm::BlockPool>();
  return pool_->lend(memory_.file(), bytes, seq, over).address;
}

void Exchanges::join(shm::Exchange* exchange, script::Play play, script::Player& player) {
  if (exchange != nullptr) {
    play.script = exchange->script();
    play.board = exchange->board();
    play.buffers = exchange;
    open_.push_back(exchange);
    player.join(play);
  }
  last_joined_ = play.seq;
  landings_seen_ = 0;
  Joined& joined = joined_[play.seq % joined_.size()];
  joined.play = std::move(play);
  joined.may_be_lost = exchange != nullptr && exchange->has_short_shipments();
  if (joined.may_be_lost) last_with_short_ = last_joined_;
  joined.seen.clear();
}

// ---- Crates ----

// A call that succeeds by the verdict never commits, and its dock may serve again. But the node had
// acknowledged it, and so had all its parcels.
bool Exchanges::is_over(Seq seq) const {
  return seq <= memory_.ledger().committed() || memory_.ledger().frozen();
}

bool Exchanges::land(const script::Head& head, shm::Address crate) {
  if (is_over(head.seq)) return true;
  if (!docks_.have_room_for(head.seq)) return false;
  docks_.land(head, crate);
  return true;
}

bool Exchanges::land(const script::Head& head, ByteView body, bool* is_new) {
  if (is_over(head.seq)) return true;
  if (!docks_.have_room_for(head.seq)) return false;
  if (is_new != nullptr) *is_new = !docks_.hold(head);
  if (is_new != nullptr && !*is_new) return true;
  docks_.land(head, docks_.store(head, body));
  return true;
}

// A stranger's parcel may come after the exchange has finished.
std::span<const shm::Docks::Parcel> Exchanges::collect() {
  if (is_over(last_joined_)) return {};
  const uint64_t landings = docks_.landings();
  if (std::exchange(landings_seen_, landings) == landings) return {};
  collected_.clear();
  for (Seq seq = memory_.ledger().committed() + 1; seq <= last_joined_; ++seq) {
    Joined& joined = joined_[seq % joined_.size()];
    if (joined.play.seq == seq) docks_.collect(seq, joined.seen, collected_);
  }
  return collected_;
}

// ---- The end ----

bool Exchanges::finish(script::Player& player) {
  shm::WaitQueue& sleepers = memory_.header().wait_queue;
  for (shm::Exchange* exchange : open_) {
    if (sleepers.has_sleepers() && memory_.ledger().awaited_locally(exchange->seq()) &&
        exchange->has_news())
      sleepers.wake();
  }
  if (open_.empty() || are_put_off()) return false;
  const size_t finished = std::erase_if(open_, [&](shm::Exchange* exchange) {
    if (exchange->has_rows_left()) return false;
    player.is_busy();  // It drops the play, whose board the rank may soon use again.
    const Seq seq = exchange->seq();
    if (auto complaint = exchange->finish(); complaint && (!mismatch_ || seq < mismatch_->seq))
      mismatch_ = {seq, std::move(*complaint)};
    return true;
  });
  unfinished_ -= finished;
  return finished > 0;
}

bool Exchanges::answers_stranger(const script::Head& head, script::Carrier& carrier) {
  const script::Play& joined = joined_[head.seq % joined_.size()].play;
  if (joined.seq != head.seq || joined.operation != head.operation) return false;
  if (joined.script && joined.script->find_message(head.label)) return false;
  const protocol::Layout& layout = group_.layout();
  const NodeId node = head.label.origin;
  const uint32_t sender = script::sender_of(head.label);
  if (node >= layout.node_count() || node == group_.info.node() ||
      sender >= layout.ranks_on(node).size())
    return false;
  const Rank stranger = layout.ranks_on(node)[sender];
  const script::Send send{node, script::Urgency::kControl};
  carrier.send({.comm = head.comm,
                .seq = head.seq,
                .operation = head.operation,
                .label = script::parcel_label(layout, group_.info.rank, stranger),
                .ranks = memory_.local_ranks()},
               {}, {&send, 1});
  return true;
}

// A commit shows that all parcels have arrived. An open exchange stays while the mutex is held.
bool Exchanges::look_for_losses(script::Carrier& reliable) {
  const Seq oldest = memory_.ledger().committed() + 1;
  if (last_with_short_ < oldest) return false;
  if (std::exchange(at_last_look_, oldest) != oldest) return true;
  ShortParcelsOnly carrier(reliable);
  bool any = false;
  for (Seq seq = oldest; seq <= last_with_short_; ++seq) {
    auto& [play, may_be_lost, seen] = joined_[seq % joined_.size()];
    if (play.seq != seq || !may_be_lost) continue;
    any = true;
    may_be_lost = !play.board.is_done(incoming_row(*play.script, 0) - 1);
    if (!may_be_lost) script::send_again(play, carrier);
  }
  return any;
}

// As with calls that differ, it waits until all local ranks agree.
std::optional<protocol::Complaint> Exchanges::find_complaint() {
  const Seq seq = memory_.ledger().committed() + 1;
  if (joined_[seq % joined_.size()].play.seq != seq) return std::nullopt;
  if (mismatch_ && mismatch_->seq == seq) return mismatch_->complaint;
  if (!memory_.is_open(seq) || shm::Entries(memory_, seq).count() < memory_.local_ranks())
    return std::nullopt;
  return shm::find_local_mismatch(memory_, group_.info, seq);
}

}  // namespace lc::runtime
