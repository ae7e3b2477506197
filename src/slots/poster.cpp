#include "slots/poster.hpp"

#include "base/check.hpp"

namespace lc::slots {

namespace {
// A peer whose link has failed is avoided for so many times the patience.
constexpr int kPatiencesAvoided = 8;
constexpr int kChecksPerPatience = 4;
}  // namespace

Poster::Poster(const Area& area, const Keys& keys, const protocol::Ledger& ledger, Wire& wire,
               Options options)
    : area_(area),
      keys_(keys),
      ledger_(ledger),
      wire_(wire),
      options_(std::move(options)),
      peers_(options_.node_count) {}

Poster::Peer& Poster::peer(NodeId node) {
  LC_CHECK(node < peers_.size() && node != options_.node);
  if (!peers_[node]) {
    peers_[node] = std::make_unique<Peer>();
    peers_[node]->node = node;
    known_.push_back(peers_[node].get());
  }
  return *peers_[node];
}

bool Poster::is_busy() const {
  return !early_.empty() || !written_.empty() ||
         std::ranges::any_of(turns_, [](const auto& peers) { return !peers.empty(); }) ||
         std::ranges::any_of(area_.rings(), &OrderRing::front);
}

bool Poster::take_turn(Time now) {
  now_ = now;
  if (const Seq committed = ledger_.committed(); committed != committed_) {
    committed_ = committed;
    std::erase_if(early_, [&](const Parcel& parcel) {
      const bool is_due = parcel.head.seq <= committed + kSets;
      if (is_due) enqueue(parcel);
      return is_due;
    });
  }
  const bool collected = collect_orders();
  if (now >= next_check_) check_peers();
  const bool posted = std::exchange(may_post_, false) && post();
  return repeat_overdue() || collected || posted;
}

bool Poster::collect_orders() {
  bool any = false;
  for (OrderRing& ring : area_.rings()) {
    for (; const Order* order = ring.front(); ring.pop(), any = true) {
      for (const script::Send& send : std::span(order->sends).first(order->send_count))
        enqueue({order->head, order->place, send});
    }
  }
  return any;
}

void Poster::enqueue(const Parcel& parcel) {
  if (parcel.head.seq > committed_ + kSets) return early_.push_back(parcel);
  Peer& to = peer(parcel.send.to);
  const auto urgency = static_cast<size_t>(parcel.send.urgency);
  if (to.queues[urgency].empty()) turns_[urgency].push(&to);
  to.queues[urgency].push(parcel);
  may_post_ = true;
}

// ---- Writing ----

bool Poster::post() {
  bool any = false;
  for (size_t urgency = 0; urgency < turns_.size(); ++urgency) {
    Fifo<Peer*>& turns = turns_[urgency];
    for (size_t passed = 0; passed < turns.size();) {
      if (window_bytes_ >= options_.window.bytes) return any;
      Peer* to = turns.pop();
      Fifo<Parcel>& queue = to->queues[urgency];
      const bool has_gone = post_one(*to, queue.front());
      if (has_gone) queue.drop_front();
      if (!queue.empty()) turns.push(to);
      passed = has_gone ? 0 : passed + 1;
      any |= has_gone;
    }
  }
  return any;
}

// Returns whether the parcel has been dealt with.
bool Poster::post_one(Peer& to, const Parcel& parcel) {
  const script::Head& head = parcel.head;
  if (head.seq <= committed_) return true;
  if (now_ < to.avoided_until) return wire_.send_reliably(parcel), true;
  if (to.writes == options_.window.writes_per_peer) return false;
  Stream* stream = stream_for(to, head);
  if (stream == nullptr || head.content.bytes + sizeof(Trailer) > stream->slot_bytes)
    return wire_.send_reliably(parcel), true;

  const Trailer trailer = trailer_of(keys_.seals, head, {options_.node, to.node});
  const Wire::Status status =
      wire_.write(parcel, trailer, area_.start_of_set(head.seq) + stream->end_of(0));
  if (status == Wire::Status::kNoLink) return wire_.send_reliably(parcel), true;
  to.waiting_since = std::min(to.waiting_since, now_);
  if (status == Wire::Status::kLater) return may_post_ = true, false;

  stream->offset += stream->slot_bytes;
  --stream->slots;
  ++to.writes;
  to.window_bytes += head.content.bytes;
  window_bytes_ += head.content.bytes;
  written_.push({parcel, now_});
  return true;
}

// Null unless it has a slot left.
Stream* Poster::stream_for(Peer& to, const script::Head& head) {
  LC_CHECK(head.seq > committed_ && head.seq <= committed_ + kSets);
  Filling& filling = to.fillings[head.seq % kSets];
  if (filling.seq != head.seq) {
    filling.streams = *to.streams.get(head.operation, [&] {
      const std::vector<Stream> all = streams_of(options_.script_of(to.node, head.operation),
                                                 head.operation, area_.set_bytes());
      std::vector<Stream> ours;
      std::ranges::copy_if(all, std::back_inserter(ours),
                           [&](const Stream& each) { return each.from == options_.node; });
      return ours;
    });
    filling.seq = head.seq;
  }
  const auto found = std::ranges::find(filling.streams, head.label.stage, &Stream::stage);
  return found != filling.streams.end() && found->slots > 0 ? &*found : nullptr;
}

void Poster::on_written(NodeId to, uint32_t bytes) {
  Peer& done = peer(to);
  LC_CHECK(done.writes > 0);
  const uint64_t freed_bytes = std::min<uint64_t>(bytes, done.window_bytes);
  done.window_bytes -= freed_bytes;
  window_bytes_ -= freed_bytes;
  done.waiting_since = --done.writes > 0 ? now_ : kNever;
  may_post_ = true;
}

// ---- When something goes wrong ----

void Poster::on_failed(NodeId to) {
  peer(to).has_failed = true;
  next_check_ = {};
}

// A peer that takes nothing must not hold the window against the others.
void Poster::check_peers() {
  next_check_ = now_ + options_.patience / kChecksPerPatience;
  for (Peer* each : known_) {
    const bool has_failed = std::exchange(each->has_failed, false);
    if (!has_failed && each->waiting_since > now_ - options_.patience) continue;
    each->avoided_until = now_ + (has_failed ? kPatiencesAvoided : 1) * options_.patience;
    if (each->writes == 0) each->waiting_since = kNever;
    window_bytes_ -= std::exchange(each->window_bytes, 0);
    may_post_ = true;
    written_.erase_if([&](const Written& write) {
      const bool is_its = write.parcel.send.to == each->node;
      if (is_its && write.parcel.head.seq > committed_) wire_.send_reliably(write.parcel);
      return is_its;
    });
  }
}

bool Poster::repeat_overdue() {
  bool any = false;
  for (; !written_.empty(); written_.drop_front()) {
    const auto& [parcel, when] = written_.front();
    if (parcel.head.seq <= committed_) continue;
    if (now_ < when + options_.patience) break;
    wire_.send_reliably(parcel);
    any = true;
  }
  return any;
}

}  // namespace lc::slots
