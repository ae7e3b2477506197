#include "runtime/scripts/readers.hpp"

#include <gtest/gtest.h>

#include <set>

#include "script/agreement_script.hpp"

namespace lc::runtime {
namespace {

protocol::Layout layout_of(uint32_t nodes, uint32_t ranks_each, uint32_t more_on_last = 0) {
  std::vector<uint32_t> labels;
  for (uint32_t node = 0; node < nodes; ++node) labels.insert(labels.end(), ranks_each, node);
  labels.insert(labels.end(), more_on_last, nodes - 1);
  return protocol::Layout(labels);
}

// Of the node's votes, or of its reports.
std::vector<Rank> readers_on(const protocol::Layout& layout, NodeId node, bool of_votes) {
  const script::Script agreement = script::agreement_script(layout, node);
  std::vector<Rank> readers;
  for (const script::RowId id : agreement.messages()) {
    const script::Row& row = agreement.rows()[id];
    if ((row.votes != 0) == of_votes)
      readers.push_back(reader_of(layout, {.label = row.label, .votes = row.votes}, node));
  }
  return readers;
}

TEST(Readers, KnowThatTheyAreAddressed) {
  for (const uint32_t nodes : {2, 3, 4, 9, 40}) {
    for (const uint32_t ranks : {1, 2, 3, 16}) {
      const protocol::Layout layout = layout_of(nodes, ranks, 1);
      for (NodeId node = 0; node < nodes; ++node) {
        EXPECT_TRUE(is_reader(layout, layout.ranks_on(node).front()));
        for (const bool of_votes : {false, true}) {
          for (const Rank reader : readers_on(layout, node, of_votes))
            EXPECT_TRUE(layout.node_of(reader) == node && is_reader(layout, reader));
        }
      }
    }
  }
}

TEST(Readers, HaveOneMessageOfEachHopIfThereAreEnough) {
  for (const uint32_t nodes : {3, 4, 8}) {
    const protocol::Layout layout = layout_of(nodes, 8);
    for (NodeId node = 0; node < nodes; ++node) {
      for (const bool of_votes : {false, true}) {
        const std::vector<Rank> readers = readers_on(layout, node, of_votes);
        EXPECT_EQ(std::set(readers.begin(), readers.end()).size(), readers.size());
      }
    }
  }
}

}  // namespace
}  // namespace lc::runtime
