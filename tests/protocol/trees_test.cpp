#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "protocol/commit/commit_tree.hpp"
#include "protocol/commit/report_tree.hpp"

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

TEST_P(Trees, EveryReportHasOneWayToTheWitnesses) {
  std::vector<NodeId> reached;
  for (NodeId node = 0; node < GetParam(); ++node) {
    const ReportTree tree(layout_, node, 11);
    EXPECT_EQ(tree.hops == 1, !tree.leader);
    if (!tree.leader) reached.push_back(node);
    for (const NodeId follower : tree.followers) {
      const ReportTree below(layout_, follower, 11);
      EXPECT_EQ(below.leader, node);
      EXPECT_GT(follower, node) << "or there might be a cycle";
      reached.push_back(follower);
    }
  }
  EXPECT_EQ(reached.size(), GetParam());
  EXPECT_EQ(std::set(reached.begin(), reached.end()).size(), GetParam());
}

// When each node has the commit, in units of one send.
std::vector<uint32_t> commit_times(const Layout& layout, uint32_t hop) {
  std::vector<uint32_t> times(layout.node_count());
  std::vector<NodeId> reached;
  const auto send = [&](const std::vector<NodeId>& receivers, uint32_t now, uint32_t hops) {
    for (const NodeId receiver : receivers) {
      EXPECT_EQ(times[receiver], 0) << "node " << receiver << " is told twice";
      EXPECT_EQ(CommitTree(layout, receiver).hops, hops);
      times[receiver] = hop + now++;
      reached.push_back(receiver);
    }
  };
  send(CommitTree(layout, 0).roots, 0, 1);
  for (size_t i = 0; i < reached.size() && i < layout.node_count(); ++i) {
    const CommitTree tree(layout, reached[i]);
    send(tree.children, times[reached[i]], tree.hops + 1);
  }
  return times;
}

// By time t, the best tree has told as many as by t - 1, and as many again as by t - hop.
uint32_t least_time(uint32_t nodes, uint32_t hop) {
  std::vector<uint64_t> told(hop, 1);
  while (told.back() < nodes + 1) told.push_back(told.back() + told[told.size() - hop]);
  return told.size() - 1;
}

TEST_P(Trees, TheCommitReachesEveryNodeOnceAndNearlyAsSoonAsItCan) {
  for (const uint32_t hop : {4, 5, 6}) {
    const std::vector<uint32_t> times = commit_times(layout_, hop);
    EXPECT_GT(std::ranges::min(times), 0);
    EXPECT_LE(std::ranges::max(times), 1.2 * least_time(GetParam(), hop)) << "hops of " << hop;
  }
}

INSTANTIATE_TEST_SUITE_P(Sizes, Trees, testing::Values(2, 3, 7, 33, 67, 256, 997, 1000, 1024));

}  // namespace
}  // namespace lc::protocol
