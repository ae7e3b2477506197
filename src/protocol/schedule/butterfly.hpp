#pragma once

// An allreduce of a short vector, for a network on which messages cost more than their bytes.
//
// The nodes are cut into two equal *groups*, those again, and so on down to single nodes. A node
// works its way up in *stages*. It begins each with the sum of its own group, sends that to a node
// or two of the sibling group, and adds what one node of that has sent. After the last
// stage every node has everybody's sum, and rounds it itself. Sums are exact, so all get the same
// bits. The grid's way back is saved, and most of its messages, for more bytes and more sums.
//
// To save those in turn, the pieces of a longer vector are dealt into *slices*, and the first
// stages *scatter* them: a node gives a half or two thirds of its pieces away, and goes on with the
// rest. Their results come back the same way. This is recursive halving and doubling.

#include "protocol/core/layout.hpp"

namespace lc::protocol {

// One node's stages.
class Butterfly {
 public:
  struct Source {
    NodeId node;
    uint32_t ranks;
  };
  struct Stage {
    std::vector<NodeId> targets;
    uint32_t first_source = 0;
    uint32_t end_source = 0;
    // If it scatters, the node that goes on with each piece. The list repeats.
    std::vector<NodeId> keepers;
  };

  Butterfly(const Layout& layout, NodeId self, uint32_t slices);

  std::span<const Stage> stages() const { return stages_; }
  std::span<const Source> sources() const { return sources_; }  // Of all stages, in their order.

 private:
  void add_scattering_stages();
  void add_stages(NodeRange nodes);

  const Layout& layout_;
  NodeId self_;
  uint32_t slices_;
  std::vector<Stage> stages_;
  std::vector<Source> sources_;
};

}  // namespace lc::protocol
