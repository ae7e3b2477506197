#include "sim/network/fabric.hpp"

#include <algorithm>

#include "base/cache.hpp"
#include "base/hash.hpp"
#include "sim/clock/noise.hpp"
#include "sim/host/stalls.hpp"
#include "sim/network/placement.hpp"

namespace lc::sim {
namespace {

// For how long a link keeps a slowdown. They are measured over the time that a vector takes, and a
// shorter spell would average them out.
constexpr Duration kSpell = std::chrono::milliseconds(100);

}  // namespace

Duration Fabric::lookahead_for(const FabricFigures& figures) {
  return std::min<Duration>(figures.same_leaf_latency, std::chrono::microseconds(2));
}

Fabric::Fabric(const FabricFigures& figures, std::vector<SpareCapacity> spare, Options options,
               Events& events, Listener& listener)
    : figures_(figures),
      spare_(std::move(spare)),
      events_(events),
      listener_(listener),
      nodes_(spare_.size()),
      leaf_of_(options.leaves.empty() ? place_on_leaves(figures, nodes_, options.seed)
                                      : std::move(options.leaves)),
      leaves_(std::ranges::max(leaf_of_) + 1),
      train_bytes_(figures.wire_bytes(figures.packet_bytes) * options.train_packets),
      packet_time_(
          std::max(Duration(1), figures.link.time_for(figures.wire_bytes(figures.packet_bytes)))),
      drop_depth_(figures.link.time_for(figures.port_buffer_bytes)),
      ports_(down_to(pod_above(leaves_ - 1)) + 1),
      seed_(options.seed),
      jitter_state_(mix(options.seed)) {
  if (leaves_ == 1) return;
  const double spine_links = figures.nodes_per_leaf / figures.oversubscription;
  leaf_trunks_ = trunks_of(spine_links);
  if (leaves_ > figures.leaves_per_pod)
    pod_trunks_ = trunks_of(spine_links * figures.leaves_per_pod / figures.pod_oversubscription);
}

Fabric::Trunks Fabric::trunks_of(double links) const {
  return {{figures_.link.bytes_per_ns * links * (1 - figures_.uplink_load)},
          static_cast<uint64_t>(std::min(figures_.port_buffer_bytes * links, 0x1p63))};
}

Fabric::~Fabric() {
  for (Port& port : ports_) {
    for (Fifo<Train>* trains : {&port.queue, &port.urgent}) {
      while (!trains->empty()) {
        if (const Train train = trains->pop(); train.last) delete train.transfer;
      }
    }
  }
}

void Fabric::send(Transfer transfer) {
  transfer.posted = events_.now();
  events_.schedule<&Fabric::on_posted>(Events::kFabric, this,
                                       std::make_unique<Transfer>(std::move(transfer)));
}

void Fabric::on_posted(std::unique_ptr<Transfer> posted) {
  Transfer& transfer = *posted;
  Port& card = ports_[transfer.from];
  const Train whole{.transfer = posted.release(),
                    .bytes = transfer.resent ? std::exchange(transfer.lost_bytes, 0)
                                             : figures_.wire_bytes(transfer.bytes),
                    .to = transfer.to};
  if (hides_queue()) return enter_hidden_queue(whole);
  (transfer.bulk ? card.queue : card.urgent).push(whole);
  serve(transfer.from);
}

// Nothing overtakes here, and the sender is told at once that its message has gone.
void Fabric::enter_hidden_queue(const Train& train) {
  Transfer& transfer = *train.transfer;
  Port& card = ports_[transfer.from];
  if (transfer.bulk && !transfer.resent) {
    const Leg leg{events_.now() + events_.lookahead(), Stage::kLatency, transfer.from};
    events_.schedule<&Fabric::on_sent>(transfer.from, this, transfer.receipt, leg);
  }
  if (transfer.bulk && card.queued_bytes >= figures_.hidden_buffer_bytes) {
    transfer.lost_bytes = train.bytes;
    return resend_later(&transfer);
  }
  card.queued_bytes += train.bytes;
  card.queue.push(train);
  serve(transfer.from);
}

void Fabric::resend_later(Transfer* transfer) {
  ++losses_;
  transfer->resent = true;
  const Leg leg{events_.now() + figures_.resend_time, Stage::kQueue, transfer->to};
  events_.schedule<&Fabric::on_lost>(transfer->from, this, transfer->to, leg);
  events_.schedule<&Fabric::on_posted>(Events::kFabric, this, std::unique_ptr<Transfer>(transfer),
                                       leg);
}

Duration Fabric::queue_delay(NodeId node) const {
  const Time empty_at = ports_[nodes_ + node].free_at;
  if (empty_at <= events_.now()) return Duration::zero();
  return spare_[node].work_between(events_.now(), empty_at);
}

Fabric::PortId Fabric::next_port(PortId id, NodeId to) const {
  const uint32_t leaf = leaf_of_[to];
  if (is_card(id)) return leaf_of_[id] == leaf ? nodes_ + to : up_from(leaf_of_[id]);
  if (id == down_to(leaf)) return nodes_ + to;
  const uint32_t pod = pod_above(leaf);
  const uint32_t here = id / 2 - nodes_;
  if (here >= leaves_) return down_to(here == pod ? leaf : pod);
  return pod_above(here) == pod ? down_to(leaf) : up_from(pod_above(here));
}

Duration Fabric::latency_between(NodeId from, NodeId to) const {
  if (leaf_of_[from] == leaf_of_[to]) return figures_.same_leaf_latency;
  return pod_above(leaf_of_[from]) == pod_above(leaf_of_[to]) ? figures_.cross_leaf_latency
                                                              : figures_.cross_pod_latency;
}

// ---- Cards and trunks ----

void Fabric::serve(PortId id) {
  Port& port = ports_[id];
  if (port.paused) return;
  while (!port.urgent.empty()) {
    if (!start_urgent(id)) return;
  }
  while (!port.queue.empty()) {
    if (port.free_at > events_.now()) return serve_when_free(id);
    if (!(is_card(id) ? start_bulk(id) : start_on_trunk(id))) return;
  }
}

void Fabric::serve_when_free(PortId id) {
  Port& port = ports_[id];
  if (std::exchange(port.will_serve, true)) return;
  const Leg leg = is_card(id) ? Leg{port.free_at, Stage::kLink, id}
                              : Leg{port.free_at, Stage::kQueue, port.queue.front().to};
  events_.schedule<&Fabric::on_free>(Events::kFabric, this, id, leg);
}

void Fabric::on_free(PortId id) {
  ports_[id].will_serve = false;
  serve(id);
}

bool Fabric::start_urgent(NodeId card) {
  Port& port = ports_[card];
  const PortId next = next_port(card, port.urgent.front().to);
  if (!may_enter(next, card)) return false;
  Train train = port.urgent.pop();
  const Time now = events_.now();
  const Time packet_end = port.free_at > now ? now + (port.free_at - now) % packet_time_ : now;
  const Duration work = figures_.link.time_for(train.bytes);
  train.left = now;
  train.tail = port.urgent_free_at =
      spare_[card].finish(std::max(packet_end, port.urgent_free_at), work);
  port.free_at = spare_[card].finish(std::max(port.free_at, now), work);
  enter(next, train);
  return true;
}

bool Fabric::start_bulk(NodeId card) {
  Port& port = ports_[card];
  Train& rest = port.queue.front();
  const PortId next = next_port(card, rest.to);
  if (!may_enter(next, card)) return false;
  Train train = rest;
  // A short remainder joins the train before it.
  if (2 * rest.bytes > 3 * train_bytes_) train.bytes = train_bytes_;
  train.last = train.bytes == rest.bytes;
  train.left = events_.now();
  train.tail = port.free_at = spare_[card].finish(train.left, time_to_send(card, train.bytes));
  rest.bytes -= train.bytes;
  rest.first = false;
  if (hides_queue()) port.queued_bytes -= train.bytes;
  if (train.last) {
    port.queue.pop();
    // The next message has waited too long to be in any cache.
    if (!port.queue.empty()) prefetch_for_writing(port.queue.front().transfer, sizeof(Transfer));
    if (port.queue.size() > 2) __builtin_prefetch(&port.queue[2]);
    const Transfer& transfer = *train.transfer;
    train.tail = std::max(train.tail, transfer.written);
    if (!transfer.acknowledged && !transfer.resent && !hides_queue()) {
      events_.schedule<&Fabric::on_sent>(
          card, this, transfer.receipt, Leg{train.tail, Stage::kLink, card},
          Leg{train.tail + events_.lookahead(), Stage::kLatency, card});
    }
  }
  enter(next, train);
  return true;
}

Duration Fabric::time_to_send(NodeId card, uint64_t bytes) const {
  const std::vector<double>& slowdowns = figures_.link_slowdowns;
  if (slowdowns.empty()) return figures_.link.time_for(bytes);
  const uint64_t spell = (events_.now() + Duration(mix(seed_, card) % kSpell.count())) / kSpell;
  return figures_.link.time_for(bytes * slowdowns[mix(seed_, card, spell) % slowdowns.size()]);
}

bool Fabric::start_on_trunk(PortId id) {
  Port& port = ports_[id];
  const PortId next = next_port(id, port.queue.front().to);
  if (!may_enter(next, id)) return false;
  Train train = port.queue.pop();
  port.queued_bytes -= train.bytes;
  port.free_at = events_.now() + trunks_like(id).rate.time_for(train.bytes);
  train.tail = std::max(train.tail, port.free_at);
  resume_when_room(id);
  enter(next, train);
  return true;
}

// ---- Backpressure ----

bool Fabric::is_full(PortId id) const {
  if (!is_drop(id)) return ports_[id].queued_bytes >= trunks_like(id).buffer_bytes;
  return ports_[id].free_at > events_.now() + drop_depth_ && queue_delay(id - nodes_) > drop_depth_;
}

// Pauses the feeder if not. Paused feeders get in by turns, one train each.
bool Fabric::may_enter(PortId id, PortId feeder) {
  if (is_drop(id) && figures_.resend_time > Duration::zero()) return true;
  Port& port = ports_[id];
  if (!is_full(id) && (port.feeders.empty() || resumed_ == feeder)) return true;
  ++pauses_;
  ports_[feeder].paused = true;
  port.feeders.push(feeder);
  resume_when_room(id);
  return false;
}

void Fabric::resume_when_room(PortId id) {
  Port& port = ports_[id];
  if (port.feeders.empty() || port.will_resume) return;
  Leg leg{events_.now(), Stage::kQueue, 0};
  if (is_drop(id)) {
    leg.node = id - nodes_;
    const Duration excess = queue_delay(leg.node) - drop_depth_;
    if (excess > Duration::zero()) leg.end = spare_[leg.node].finish(leg.end, excess);
  } else if (is_full(id)) {
    return;  // Until the trunk moves.
  }
  port.will_resume = true;
  events_.schedule<&Fabric::on_room>(Events::kFabric, this, id, leg);
}

void Fabric::on_room(PortId id) {
  Port& port = ports_[id];
  while (!port.feeders.empty() && !is_full(id)) {
    resumed_ = port.feeders.pop();
    ports_[resumed_].paused = false;
    serve(resumed_);
  }
  resumed_ = UINT32_MAX;
  port.will_resume = false;
  resume_when_room(id);
}

// ---- Arrival ----

void Fabric::enter(PortId id, const Train& train) {
  if (is_drop(id)) return enter_drop(train);
  ports_[id].queue.push(train);
  ports_[id].queued_bytes += train.bytes;
  serve(id);
}

void Fabric::enter_drop(const Train& train) {
  const bool lossy = figures_.resend_time > Duration::zero() && train.transfer->bulk;
  if (lossy && is_full(nodes_ + train.to)) {
    train.transfer->lost_bytes += train.bytes;
    if (train.last) resend_later(train.transfer);
    return;
  }
  const Time start = events_.now() + queue_delay(train.to);
  const Duration work = figures_.link.time_for(train.bytes);
  Time& empty_at = ports_[nodes_ + train.to].free_at;
  empty_at = spare_[train.to].finish(std::max(empty_at, events_.now()), work);
  if (!train.first && !train.last) return;

  Transfer& transfer = *train.transfer;
  const Duration latency = latency_between(transfer.from, transfer.to);
  if (train.first) transfer.head_arrived = start + latency;
  if (!train.last) return;
  if (lossy && transfer.lost_bytes > 0) return resend_later(&transfer);
  transfer.queued = start - train.left;
  const Time end = at_path_rate(transfer, std::max(start + work, train.tail));
  const bool bulk = transfer.bulk;
  const Leg queued{start, bulk ? Stage::kQueue : Stage::kControlQueue, train.to};
  const Leg carried{end, bulk ? Stage::kLink : Stage::kControl, transfer.from};
  const Time arrival = after_stall(transfer, with_jitter(transfer, end + latency));
  if (bulk && transfer.acknowledged) {
    events_.schedule<&Fabric::on_sent>(transfer.from, this, transfer.receipt, queued, carried,
                                       Leg{arrival + latency, Stage::kLatency, transfer.from});
  }
  events_.schedule<&Fabric::on_delivered>(
      train.to, this, std::unique_ptr<Transfer>(train.transfer), queued, carried,
      Leg{arrival, bulk ? Stage::kLatency : Stage::kControl, train.to});
}

// It is a window that limits a path, so an idle one passes the first packet at once.
Time Fabric::at_path_rate(const Transfer& transfer, Time arrival) {
  if (figures_.paths.empty()) return arrival;
  const auto [low, high] = std::minmax(transfer.from, transfer.to);
  const Rate rate = figures_.paths[mix(seed_, low, high) % figures_.paths.size()];
  Time& free_at = path_free_at_[uint64_t{transfer.from} * nodes_ + transfer.to];
  free_at = std::max(free_at, transfer.posted) + rate.time_for(transfer.bytes);
  return std::max(
      arrival, free_at - rate.time_for(std::min<uint64_t>(transfer.bytes, figures_.packet_bytes)));
}

// A stall stops both directions.
Time Fabric::after_stall(const Transfer& transfer, Time arrival) const {
  if (figures_.path_stalls.empty()) return arrival;
  const auto [low, high] = std::minmax(transfer.from, transfer.to);
  return Stalls(figures_.path_stalls, mix(seed_, low, high)).resume(arrival);
}

Time Fabric::with_jitter(const Transfer& transfer, Time arrival) {
  if (figures_.jitter == Duration::zero()) return arrival;
  Time& last = last_arrival_[(uint64_t{transfer.from} * nodes_ + transfer.to) * 2 + transfer.bulk];
  last = std::max(last, arrival + exponential_delay(figures_.jitter, mix(jitter_state_++)));
  return last;
}

}  // namespace lc::sim
