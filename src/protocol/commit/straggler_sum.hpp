#pragma once

// Brings a small allreduce's result to the straggler before the commit does.
//
// The reports are too slow for that: a node reports only once it holds every earlier result, and
// the straggler's neighbours are still waiting for its halo. So the other nodes also reduce their
// values along the report tree as soon as they arrive, and send the sums to the straggler, which
// adds its own value and rounds. This serves local completion only. Success still comes with the
// commit, which carries the same bits.

#include "protocol/commit/small_sum.hpp"
#include "protocol/core/op_context.hpp"

namespace lc::protocol {

class StragglerSum {
 public:
  explicit StragglerSum(OpContext& context);

  // Begins the context's next operation, which is just the same.
  void restart();

  // Each of these returns the result, once and on the straggler only. It lasts until the restart.
  std::optional<ByteView> handle_arrival(ByteView partial);
  std::optional<ByteView> handle_message(NodeId from, const Message& message);

 private:
  std::optional<ByteView> add(NodeId from, ByteView partial, uint32_t ranks);

  OpContext& context_;
  NodeId straggler_;
  NodeId next_;                  // Where this node's sum goes.
  std::vector<NodeId> awaited_;  // This node and its children.
  std::vector<NodeId> missing_;
  SmallSum sum_;
  Bytes result_;
};

}  // namespace lc::protocol
