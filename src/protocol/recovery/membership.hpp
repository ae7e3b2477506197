#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "protocol/core/layout.hpp"
#include "protocol/core/ledger.hpp"
#include "protocol/recovery/overlay.hpp"
#include "protocol/recovery/recovery_board.hpp"

namespace lc::protocol::recovery {

// A rank watches this many of those that follow it on its node.
inline constexpr uint32_t kLocalRanksWatched = 3;

// Asks the kernel whether another process of this node has a core or waits for one, and is neither
// stopped nor dying.
using IsRunning = std::function<bool(JobRank)>;

// Of a rank's last call on a communicator. The rank writes it, and its watchdog reads it.
struct LastUse {
  std::atomic<Time> began_at{};
  std::atomic<Time> ended_at{};  // kNever while any call is in flight.
};

// One process's place in one communicator.
struct Membership {
  CommId id;
  Rank self;
  std::shared_ptr<const Layout> layout;
  std::span<const JobRank> members;  // By rank.
  Ledger* ledger;
  std::span<std::byte> shared;  // RecoveryBoard::bytes_for the node's ranks; zero at first.
  // Until the first commit, a process that has never been heard from may not have started yet.
  bool starting = false;
  uint32_t max_seats = kCommitteeSeats;
  NodeId seam = 0;  // See Overlay. The same on every member.
  // Where paths open slowly, each node's number in the whole job, whose links are open already.
  std::vector<uint32_t> job_nodes;
  uint32_t job_node_count = 0;
  const LastUse* last_use = nullptr;
  // If it comes of a shrink that removed nobody, the last success before that.
  std::optional<Seq> retried_after;
  // Whether rank i sends data to rank i of other nodes, modulo their size. Else only the first do.
  bool all_ranks_send = false;

  Seq last_decided() const { return std::max(ledger->committed(), ledger->last_decided_alone()); }
  NodeId node() const { return layout->node_of(self); }
  std::span<const Rank> local_ranks() const { return layout->ranks_on(node()); }
  bool is_local(Rank rank) const { return layout->node_of(rank) == node(); }
  NodeId neighbour(Side side) const { return beside(node(), side, layout->node_count()); }
  uint32_t watched_index(uint32_t nth) const {
    return (layout->local_index(self) + 1 + nth) % local_ranks().size();
  }
  // The ranks on other nodes with which one of this node exchanges heartbeats.
  std::vector<Rank> partners_of(Rank local) const;
  std::vector<Rank> partners() const { return partners_of(self); }
  // The ranks of another node whose data this rank reads, or would read as its node's first.
  std::vector<Rank> senders_on(NodeId other) const;
  Overlay overlay() const { return {layout->node_count(), max_seats}; }
  bool on_line_with(Rank peer) const {
    return overlay().on_line(node(), layout->node_of(peer), seam);
  }
  // Each of the Overlay's relays by itself. Across a gap in the ring, also the shortest chains of
  // relays that were linked in the job.
  using Relays = std::vector<NodeId>;
  std::vector<Relays> routes_to(NodeId peer) const;
  RecoveryBoard board() const {
    return {shared, static_cast<uint32_t>(local_ranks().size()), layout->rank_count(),
            layout->local_index(self)};
  }
  std::optional<Rank> rank_of(JobRank process) const;
};

}  // namespace lc::protocol::recovery
