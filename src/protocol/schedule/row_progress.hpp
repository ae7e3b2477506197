#pragma once

// How far the other nodes of a row have got with their contributions, as one owner sees it.
//
// What has really left a node is hidden in buffers. But a row sends at one pace, so what has come
// for this owner's pieces is a good measure. It is counted in ranks, summed over those pieces.
// Nodes are named by their position in the row.

#include <vector>

#include "protocol/core/node_io.hpp"

namespace lc::protocol {

class RowProgress {
 public:
  // `ranks` are those of each position. A node that sends nothing to its row has none.
  RowProgress(const std::vector<uint32_t>& ranks, uint32_t self, uint32_t pieces_owned);

  void note_received(uint32_t from, const Addend& addend, bool contributing);

  // The share that has come of what all other nodes have to send, or of what the whole row has.
  double share_of_others() const { return share_of(others_); }
  double share_of_row() const { return share_of(others_ + nodes_[self_].ranks); }
  bool has_all_of_others() const { return has_all_of(others_); }
  // Whether every rank of every other node has come.
  bool others_have_arrived() const;

  // This node's lead over one that has sent nothing, if it has grown enough to be told again.
  std::optional<double> lead_to_tell(uint32_t late);

  // The others' leads over this node: see delegation.hpp. They are told, or judged by what has
  // come.
  void note_lead(uint32_t from, double lead);
  void judge_lead(uint32_t of);
  std::vector<double> leads() const;

 private:
  struct Node {
    uint32_t ranks;
    uint64_t received = 0;
    double lead = 0;
    double told_lead = 0;  // Ours.
  };

  double share_of(uint64_t ranks) const;
  bool has_all_of(uint64_t ranks) const;
  double unseen(uint32_t position) const;

  std::vector<Node> nodes_;
  uint32_t self_;
  uint32_t pieces_owned_;
  uint64_t others_ = 0;           // The ranks of the other nodes.
  uint64_t received_ = 0;         // Weighted, as in note_received.
  uint64_t really_received_ = 0;  // Not weighted.
};

}  // namespace lc::protocol
