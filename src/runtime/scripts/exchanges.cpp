#include "runtime/scripts/exchanges.hpp"

#include "base/check.hpp"
#include "script/crate.hpp"
#include "shm/entries.hpp"

namespace lc::runtime {

namespace {

constexpr size_t kMostAskedAtOnce = script::kShortParcelBytes / sizeof(script::CrateEntry) - 1;

}  // namespace

// The first that is free, since that is the warmest.
shm::Exchange& Exchanges::open(Seq seq, const protocol::Call& call, const shm::BlockLists& lists) {
  const Seq completed = memory_.rank_state(group_.local_index()).completed.load();
  const auto free = std::ranges::find_if(
      exchanges_, [&](const auto& some) { return !some || some->seq() <= completed; });
  LC_CHECK(free != exchanges_.end());
  std::unique_ptr<shm::Exchange>& exchange = *free;
  if (!exchange) exchange = std::make_unique<shm::Exchange>(memory_, group_.info);
  exchange->plan(seq, call, lists);
  const shm::Address block = lend(seq, exchange->bytes());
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
  if (pool_ == nullptr) pool_ = &memory_.add_pool();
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
  joined.exchange = exchange;
  joined.may_ask = exchange != nullptr && exchange->may_ask();
  joined.parcels_at_look.reset();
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

bool Exchanges::land(const script::Head& head, ByteView body) {
  if (is_over(head.seq)) return true;
  if (!docks_.have_room_for(head.seq)) return false;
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

std::optional<script::Head> Exchanges::find_unexpected_crate() {
  const Seq seq = memory_.ledger().committed() + 1;
  if (is_over(seq) || joined_[seq % joined_.size()].play.seq == seq) return std::nullopt;
  return docks_.any_head(seq);
}

// ---- Losses ----

bool Exchanges::is_from_peer(const script::Head& head) const {
  const script::Play& play = joined_[head.seq % joined_.size()].play;
  return play.seq == head.seq && play.operation == head.operation && play.script &&
         play.script->find_message(head.label);
}

// An exchange that is not over stays while the mutex is held, and all its shipments are packed.
std::optional<Exchanges::Repeat> Exchanges::repeat_for(const script::Head& head) {
  const Joined& joined = joined_[head.seq % joined_.size()];
  const script::Play& play = joined.play;
  const auto id = joined.exchange->shipment_to_repeat(*play.script->find_message(head.label));
  if (!id) return std::nullopt;
  const script::Row& row = play.script->rows()[*id];
  const script::Outcome outcome = *play.buffers->reduce(*id, row, {});
  return Repeat{play.head_of(row, outcome.content),
                {play.buffers->bytes_of(outcome), outcome.place},
                row.sends,
                play.board.is_done(*id)};
}

bool Exchanges::look_for_losses(script::Carrier& reliable) {
  bool any = false;
  for (Joined& joined : joined_) {
    if (!joined.may_ask || is_over(joined.play.seq)) continue;
    const size_t parcels = joined.exchange->parcels_come();
    joined.may_ask = std::exchange(joined.parcels_at_look, parcels) != parcels;
    any |= joined.may_ask;
    if (!joined.may_ask) ask(joined.play, joined.exchange->peers_to_ask(), reliable);
  }
  return any;
}

void Exchanges::ask(const script::Play& play, std::span<const Rank> peers,
                    script::Carrier& reliable) {
  const protocol::Layout& layout = group_.layout();
  const bool have_all_entered = shm::have_all_entered(memory_, play.seq);
  while (!peers.empty()) {
    const script::Shipment request{peers.front(), true, script::Route::kDetour, true};
    const script::Send send{layout.node_of(request.reader), script::Urgency::kControl};
    std::vector<script::CrateEntry> crate(1);
    for (; !peers.empty() && layout.node_of(peers.front()) == send.to &&
           crate.size() <= kMostAskedAtOnce;
         peers = peers.subspan(1))
      crate.push_back({layout.local_index(peers.front()), 0});
    crate.front().bytes = crate.size() - 1;
    const ByteView body = std::as_bytes(std::span(crate));
    const script::Head head{.comm = play.comm,
                            .seq = play.seq,
                            .operation = play.operation,
                            .label = script::shipment_label(layout, group_.info.rank, request),
                            .votes = have_all_entered,
                            .content = {body.size()}};
    reliable.send(head, {body, shm::place_of(docks_.store(head, body))}, {&send, 1});
  }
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
  if (is_from_peer(head)) return false;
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
                .label = script::shipment_label(layout, group_.info.rank,
                                                {stranger, false, script::Route::kDetour}),
                .ranks = memory_.local_ranks()},
               {}, {&send, 1});
  return true;
}

// As with calls that differ, it waits until all local ranks agree.
std::optional<protocol::Complaint> Exchanges::find_complaint() {
  const Seq seq = memory_.ledger().committed() + 1;
  if (joined_[seq % joined_.size()].play.seq != seq) return std::nullopt;
  if (mismatch_ && mismatch_->seq == seq) return mismatch_->complaint;
  if (!shm::have_all_entered(memory_, seq)) return std::nullopt;
  return shm::find_local_mismatch(memory_, group_.info, seq);
}

}  // namespace lc::runtime
