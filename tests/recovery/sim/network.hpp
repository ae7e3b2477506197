#pragma once

// Datagrams between processes, and connections between nodes, over links that can be cut.

#include <map>
#include <set>

#include "recovery/sim/dice.hpp"
#include "recovery/sim/history.hpp"
#include "recovery/sim/scheduler.hpp"

namespace lc::faultsim {

class Network {
 public:
  using Action = Scheduler::Action;

  // What a node's transport tells it. See net::Receiver.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_stalled(NodeId node, NodeId peer) = 0;
    virtual void on_lost(NodeId node, NodeId peer) = 0;
  };

  Network(const Scenario& scenario, const protocol::Layout& layout, Scheduler& scheduler,
          History& history, Listener& listener);

  // Calls `arrive` when a copy reaches the receiver's node: never, once or twice.
  void send_datagram(Rank from, Rank to, size_t bytes, const Action& arrive);
  // Calls `arrive` once the link lets it through, unless the connection has ended.
  void send_frame(NodeId from, NodeId to, Time arrival, Action arrive);
  bool is_cut(NodeId from, NodeId to) const { return cut_by_[from * nodes_ + to] != 0; }

  void cut(size_t strike);
  void reset(NodeId a, NodeId b);
  void stop_machine(NodeId node, Time until) { stopped_until_[node] = until; }
  // The process that holds the node's connections has gone; `silently` if its machine has too.
  void close(NodeId node, bool silently);

 private:
  using Link = std::pair<NodeId, NodeId>;
  enum class End : uint8_t { kOpen, kClosed, kSilent };

  bool unanswered(NodeId from, NodeId to) const;
  void watch_stall(Link link);
  void report_loss(NodeId node, NodeId peer);
  Duration queueing_before(NodeId node) const;
  Time use_core(NodeId node, Time from);

  const Scenario& scenario_;
  const protocol::Layout& layout_;
  Scheduler& scheduler_;
  History& history_;
  Listener& listener_;
  Dice dice_;
  uint32_t nodes_;
  std::vector<uint8_t> cut_by_;  // A bit for each strike.
  std::vector<End> ends_;
  std::vector<Time> stopped_until_;
  std::vector<Time> busy_until_;
  std::vector<uint64_t> received_;
  std::set<Link> connected_;                  // In both directions.
  std::set<Link> broken_;                     // Likewise.
  std::map<Link, std::vector<Action>> held_;  // For each stalled link.
};

}  // namespace lc::faultsim
