#pragma once

// How far the nodes of a row have got with their contributions, as one owner sees it.
//
// What has really left a node is hidden in buffers. But a node sends to the owners in turn, so what
// has come for this owner's pieces is a good measure. It is counted in ranks, summed over those
// pieces. Nodes are named by their position in the row.

#include <vector>

#include "protocol/core/node_io.hpp"

namespace lc::protocol {

class RowProgress {
 public:
  // `ranks` are those of each position. A node that sends nothing to its row has none.
  RowProgress(const std::vector<uint32_t>& ranks, uint32_t self, uint32_t pieces_owned);

  // Nothing has come yet.
  void restart();

  void note_received(Time now, uint32_t from, const Addend& addend);
  // This node has begun to contribute.
  void note_start() { started_ = true; }

  // Whether the others had sent a good part of their contributions before this node began.
  bool is_behind() const;
  // Whether that one had.
  bool leads(uint32_t position) const;
  // If one node, which may be this one, is far behind all others: how many of its ranks are not
  // worth waiting for. That is one while it sends sums ahead, and otherwise all. It never falls.
  uint32_t late_ranks() const { return late_ranks_; }

  // Of that node's latest contribution, or kNever.
  Time last_arrival(uint32_t position) const { return nodes_[position].last; }

 private:
  struct Node {
    uint32_t ranks;
    uint32_t pieces = 0;  // Not counting sums ahead.
    uint32_t lead = 0;    // What had come before this node began.
    Time last = kNever;
    bool sends_ahead = false;
  };

  void judge_last_node(bool arriving);

  std::vector<Node> nodes_;
  uint32_t self_;
  uint32_t pieces_owned_;
  bool started_ = false;
  uint32_t absent_ = 0;
  uint32_t late_ranks_ = 0;
  uint64_t expected_ = 0;  // These two are for all other nodes together.
  uint64_t lead_ = 0;
};

}  // namespace lc::protocol
