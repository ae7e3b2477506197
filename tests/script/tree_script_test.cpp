#include "script/tree_script.hpp"

#include <gmock/gmock.h>

#include "script/check.hpp"
#include "script/layouts.hpp"

namespace lc::script {
namespace {

using protocol::Kind;
using protocol::Layout;
using protocol::Operation;

Operation operation_of(protocol::Call call, const Layout& layout, uint16_t row_nodes,
                       uint8_t upper_radix) {
  Operation operation =
      sum_of(call.vector_elements(layout.rank_count()), 64, row_nodes, upper_radix);
  operation.call = call;
  return operation;
}

std::vector<Script> scripts_of(const Layout& layout, const Operation& operation) {
  std::vector<Script> scripts;
  for (NodeId node = 0; node < layout.node_count(); ++node)
    scripts.push_back(tree_script(layout, node, operation));
  return scripts;
}

size_t messages_of(const Layout& layout, const Operation& operation) {
  size_t messages = 0;
  for (const Script& script : scripts_of(layout, operation)) messages += script.messages().size();
  return messages;
}

TEST(TreeScript, IsSoundForAnyCallNodesAndPlan) {
  std::mt19937 random(3);
  for (uint32_t nodes = 1; nodes <= 50; ++nodes) {
    std::vector<uint32_t> labels;
    for (uint32_t rank = 0; rank < 2 * nodes + 1; ++rank) labels.push_back(rank % nodes);
    for (const Layout& layout : {ragged_layout(nodes, 4, random), Layout(labels)}) {
      for (const Kind kind : {Kind::kReduce, Kind::kReduceScatter, Kind::kBroadcast,
                              Kind::kAllgather, Kind::kAllgatherv}) {
        const bool has_blocks = kind == Kind::kReduceScatter || kind == Kind::kAllgather;
        const protocol::Call call{1 + random() % (has_blocks ? 100 : 5000),
                                  static_cast<Rank>(random() % layout.rank_count()), kind};
        const Operation operation = operation_of(call, layout, 2 + random() % 9, 2 + random() % 4);
        EXPECT_EQ(find_fault(layout, scripts_of(layout, operation), operation), "")
            << describe(call) << " on " << nodes << " nodes";
      }
    }
  }
}

TEST(TreeScript, SendsAPieceToEachNodeOnceAtMost) {
  const Layout layout = layout_of(std::vector(16, 2U));
  const auto messages = [&](uint64_t count, Kind kind, uint16_t row_nodes) {
    return messages_of(layout, operation_of({count, 5, kind}, layout, row_nodes, 4));
  };
  EXPECT_EQ(messages(32 * 64, Kind::kBroadcast, 4), 32 * 15);
  EXPECT_EQ(messages(64, Kind::kAllgather, 4), 32 * 15);
  // All but two pieces then go on from their owners.
  EXPECT_EQ(messages(32 * 64, Kind::kReduce, 16), 32 * 15 + 30);
}

TEST(TreeScript, CheckFindsTheScriptsOfAnotherRoot) {
  const Layout layout = layout_of({1, 1, 1, 1});
  const auto rooted = [&](Kind kind, Rank root) {
    return operation_of({128, root, kind}, layout, 4, 2);
  };
  const auto fault = [&](Kind kind) {
    return find_fault(layout, scripts_of(layout, rooted(kind, 2)), rooted(kind, 3));
  };
  EXPECT_THAT(fault(Kind::kBroadcast), testing::HasSubstr("lacks the result"));
  EXPECT_THAT(fault(Kind::kReduce), testing::HasSubstr("lacks piece"));
}

}  // namespace
}  // namespace lc::script
