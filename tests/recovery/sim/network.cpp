#include "recovery/sim/network.hpp"

#include <climits>

#include "base/hash.hpp"

namespace lc::faultsim {

namespace {
constexpr size_t kPacketBytes = 1400;
}

Network::Network(const Scenario& scenario, const protocol::Layout& layout, Scheduler& scheduler,
                 History& history, Listener& listener)
    : scenario_(scenario),
      layout_(layout),
      scheduler_(scheduler),
      history_(history),
      listener_(listener),
      dice_(mix(scenario.seed, 1)),
      nodes_(layout.node_count()),
      cut_by_(size_t{nodes_} * nodes_),
      ends_(nodes_),
      stopped_until_(nodes_),
      busy_until_(nodes_),
      received_(nodes_) {}

void Network::send_datagram(Rank from, Rank to, size_t bytes, const Action& arrive) {
  ++history_.datagrams;
  history_.largest_datagram_bytes = std::max(history_.largest_datagram_bytes, bytes);
  const NodeId source = layout_.node_of(from);
  const NodeId sink = layout_.node_of(to);
  const Time sent_at = use_core(source, scheduler_.now());
  if (source == sink) return scheduler_.at(sent_at, arrive);
  if (is_cut(source, sink)) return;
  for (size_t packet = 0; packet < ceil_div(bytes, kPacketBytes); ++packet) {
    if (dice_.percent(scenario_.loss_percent)) return;
  }
  history_.most_datagrams_to_a_node =
      std::max(history_.most_datagrams_to_a_node, ++received_[sink]);
  for (int copies = dice_.percent(scenario_.duplicate_percent) ? 2 : 1; copies > 0; --copies) {
    // A second copy may be very stale.
    const Time arrival = sent_at + queueing_before(sink) +
                         dice_.up_to(copies == 2 ? 500ms : scenario_.worst_latency);
    if (scenario_.datagram_cost == 0s) {
      scheduler_.at(arrival, arrive);
    } else {
      scheduler_.at(arrival, [=, this] { scheduler_.at(use_core(sink, arrival), arrive); });
    }
  }
}

Duration Network::queueing_before(NodeId node) const {
  if (!scenario_.uneven_queues) return scenario_.queueing;
  return scenario_.queueing * static_cast<int>(mix(scenario_.seed, node) % 4) / 3;
}

Time Network::use_core(NodeId node, Time from) {
  return busy_until_[node] = std::max(busy_until_[node], from) + scenario_.datagram_cost;
}

void Network::send_frame(NodeId from, NodeId to, Time arrival, Action arrive) {
  if (broken_.contains({from, to})) return;
  connected_.insert({{from, to}, {to, from}});
  if (!unanswered(from, to)) {
    if (ends_[to] == End::kClosed) return report_loss(from, to);
    return scheduler_.at(arrival, std::move(arrive));
  }
  const uint8_t strikes = cut_by_[from * nodes_ + to] | cut_by_[to * nodes_ + from];
  for (size_t i = 0; i < std::min<size_t>(history_.strikes.size(), CHAR_BIT); ++i) {
    Time& felt_at = history_.strikes[i].felt_at;
    if ((strikes >> i & 1) != 0) felt_at = std::min(felt_at, scheduler_.now());
  }
  const auto [held, first] = held_.try_emplace({from, to});
  if (first) scheduler_.at(scheduler_.now() + 200ms, [=, this] { watch_stall({from, to}); });
  // With only the way back cut, the data arrives and its sender never knows.
  if (is_cut(from, to)) return held->second.push_back(std::move(arrive));
  scheduler_.at(arrival, std::move(arrive));
}

bool Network::unanswered(NodeId from, NodeId to) const {
  return is_cut(from, to) || is_cut(to, from) || ends_[to] == End::kSilent ||
         scheduler_.now() < stopped_until_[to];
}

void Network::watch_stall(Link link) {
  const auto [from, to] = link;
  if (ends_[from] != End::kOpen || broken_.contains(link)) return;
  if (unanswered(from, to)) {
    listener_.on_stalled(from, to);
    return scheduler_.at(scheduler_.now() + 100ms, [=, this] { watch_stall(link); });
  }
  const auto held = held_.extract(link);
  for (Action& arrive : held.mapped()) send_frame(from, to, scheduler_.now(), std::move(arrive));
}

void Network::cut(size_t strike) {
  const History::Strike& cut = history_.strikes[strike];
  const auto toggle = [this, strike, fault = cut.fault] {
    for (const auto& [from, to] : fault->links) cut_by_[from * nodes_ + to] ^= 1 << strike;
  };
  toggle();
  if (cut.ends_at() != kNever) scheduler_.at(cut.ends_at(), toggle);
}

void Network::reset(NodeId a, NodeId b) {
  if (!connected_.contains({a, b})) return;
  broken_.insert({{a, b}, {b, a}});
  report_loss(a, b);
  report_loss(b, a);
}

void Network::close(NodeId node, bool silently) {
  if (ends_[node] != End::kOpen) return;
  ends_[node] = silently ? End::kSilent : End::kClosed;
  for (auto at = connected_.lower_bound({node, 0}); at != connected_.end() && at->first == node;
       ++at) {
    if (!silently && !is_cut(node, at->second)) report_loss(at->second, node);
  }
}

// After the frames that were under way.
void Network::report_loss(NodeId node, NodeId peer) {
  scheduler_.at(scheduler_.now() + 50us, [=, this] { listener_.on_lost(node, peer); });
}

}  // namespace lc::faultsim
