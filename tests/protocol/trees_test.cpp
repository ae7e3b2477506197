#include <gtest/gtest.h>

#include <numeric>

#include "protocol/commit/agreement_tree.hpp"

namespace lc::protocol {
namespace {

Layout one_rank_each(uint32_t nodes) {
  std::vector<uint32_t> labels(nodes);
  std::iota(labels.begin(), labels.end(), 0);
  return Layout(labels);
}

class Trees : public testing::TestWithParam<uint32_t> {
 protected:
  Layout layout_ = one_rank_each(GetParam());
};

// When each node has the commit, in units of one send. Checks that each child knows its place.
std::vector<uint32_t> commit_times(const Layout& layout, uint32_t hop) {
  std::vector<uint32_t> times(layout.node_count());
  std::vector<NodeId> reached;
  const auto send = [&](const std::vector<NodeId>& receivers, std::optional<NodeId> from) {
    uint32_t now = from ? times[*from] : 0;
    for (const NodeId receiver : receivers) {
      const AgreementTree below(layout, receiver, hop);
      EXPECT_EQ(times[receiver], 0) << "node " << receiver << " is told twice";
      EXPECT_EQ(below.parent, from);
      EXPECT_EQ(below.root, from ? AgreementTree(layout, *from, hop).root : receiver);
      EXPECT_EQ(below.hops, from ? AgreementTree(layout, *from, hop).hops + 1 : 1);
      times[receiver] = hop + now++;
      reached.push_back(receiver);
    }
  };
  send(AgreementTree(layout, 0, hop).roots, std::nullopt);
  for (size_t i = 0; i < reached.size() && i < layout.node_count(); ++i)
    send(AgreementTree(layout, reached[i], hop).children, reached[i]);
  return times;
}

// By time t, the best tree has told as many as by t - 1, and as many again as by t - hop.
uint32_t least_time(uint32_t nodes, uint32_t hop) {
  std::vector<uint64_t> told(hop, 1);
  while (told.back() < nodes + 1) told.push_back(told.back() + told[told.size() - hop]);
  return told.size() - 1;
}

TEST_P(Trees, TheCommitReachesEveryNodeOnceAndNearlyAsSoonAsItCan) {
  for (const uint32_t hop : {2, 4, 8, 16}) {
    const std::vector<uint32_t> times = commit_times(layout_, hop);
    EXPECT_GT(std::ranges::min(times), 0);
    // The witnesses come last.
    EXPECT_LE(std::ranges::max(times), least_time(GetParam(), hop) + 3) << "hops of " << hop;
  }
}

TEST_P(Trees, AWitnessHasNothingElseToPassOn) {
  for (const NodeId witness : layout_.witnesses()) {
    const AgreementTree tree(layout_, witness, 4);
    EXPECT_FALSE(tree.parent);
    EXPECT_TRUE(tree.children.empty());
  }
}

INSTANTIATE_TEST_SUITE_P(Sizes, Trees, testing::Values(2, 3, 7, 33, 67, 256, 997, 1000, 1024));

}  // namespace
}  // namespace lc::protocol
