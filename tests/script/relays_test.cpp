#include "script/relays.hpp"

#include <gtest/gtest.h>

#include <set>

namespace lc::script {
namespace {

TEST(Relays, LeadEverywhereInAHopForEachDigitOverFewNeighbours) {
  for (const auto& [nodes, digits] :
       {std::pair{2U, 1U}, {16, 1}, {17, 2}, {250, 2}, {256, 2}, {257, 3}, {1000, 3}}) {
    for (NodeId from = 0; from < nodes; ++from) {
      std::set<NodeId> neighbours;
      for (NodeId goal = 0; goal < nodes; ++goal) {
        if (goal != from) neighbours.insert(next_relay(from, goal, nodes));
        uint32_t hops = 0;
        for (NodeId at = from; at != goal; at = next_relay(at, goal, nodes))
          ASSERT_LT(hops++, digits);
      }
      ASSERT_LE(neighbours.size(), digits * (kRelayRadix - 1));
      ASSERT_LT(*neighbours.rbegin(), nodes);
    }
  }
}

}  // namespace
}  // namespace lc::script
