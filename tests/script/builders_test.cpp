#include <gmock/gmock.h>

#include <map>
#include <set>

#include "script/agreement_script.hpp"
#include "script/butterfly_script.hpp"
#include "script/cache.hpp"
#include "script/check.hpp"
#include "script/grid_script.hpp"
#include "script/layouts.hpp"
#include "script/writer.hpp"

namespace lc::script {
namespace {

using protocol::Layout;
using testing::HasSubstr;

template <typename Build>
std::string fault_of(const Layout& layout, Build build) {
  std::vector<Script> scripts;
  for (NodeId node = 0; node < layout.node_count(); ++node) scripts.push_back(build(node));
  return find_fault(layout, scripts);
}

TEST(AgreementScript, IsSoundForAnyNodes) {
  std::mt19937 random(1);
  for (uint32_t nodes = 2; nodes <= 70; ++nodes) {
    const Layout layout = ragged_layout(nodes, 1 + nodes % 9, random);
    for (const uint16_t radix : {2, 3, 6, 1024}) {
      for (const bool has_poster : {false, true}) {
        const protocol::Plan plan{.tree_radix = radix, .has_poster = has_poster};
        const auto build = [&](NodeId node) { return agreement_script(layout, node, plan); };
        EXPECT_EQ(fault_of(layout, build), "") << nodes << " nodes, radix " << radix;
        for (const NodeId node : {0U, 1U, nodes - 1})
          EXPECT_LE(build(node).rows().size(), most_agreement_rows(layout, node));
      }
    }
  }
}

struct Cost {
  uint32_t hops = 0;  // From the last node's entry to the last commit.
  size_t most_sends_of_row = 0;
  size_t most_reads_of_node = 0;

  bool operator==(const Cost&) const = default;
};

Cost cost_of_agreement(uint32_t nodes, uint32_t ranks, uint16_t radix) {
  const Layout layout = layout_of(std::vector(nodes, ranks));
  std::vector<Script> scripts;
  for (NodeId node = 0; node < nodes; ++node)
    scripts.push_back(agreement_script(layout, node, {.tree_radix = radix}));
  EXPECT_EQ(find_fault(layout, scripts), "");

  Cost cost;
  uint32_t most_hops_told = 0;
  std::map<Label, uint32_t> hops;  // Until that outcome is made.
  const auto hops_of = [&](const Row& row) { return hops[row.label] + (row.is_message() ? 1 : 0); };
  for (int pass = 0; pass < 8; ++pass) {
    for (const Script& script : scripts) {
      cost.most_reads_of_node = std::max(cost.most_reads_of_node, script.messages().size());
      for (const Row& row : script.rows()) {
        for (const RowId need : row.needs)
          hops[row.label] = std::max(hops[row.label], hops_of(script.rows()[need]));
        cost.hops = std::max(cost.hops, hops[row.label]);
        EXPECT_LE(row.reduces() ? row.needs.size() : 0, kMostReports);
        most_hops_told = std::max<uint32_t>(most_hops_told, row.hops);
        cost.most_sends_of_row = std::max(cost.most_sends_of_row, row.sends.size());
      }
    }
  }
  EXPECT_EQ(most_hops_told, cost.hops);
  return cost;
}

TEST(AgreementScript, TradesHopsForSends) {
  EXPECT_EQ(cost_of_agreement(8, 4, 2), (Cost{2, 2, 9}));      // Flat.
  EXPECT_EQ(cost_of_agreement(8, 1, 2), (Cost{3, 3, 9}));      // Thirds.
  EXPECT_EQ(cost_of_agreement(8, 1, 7), (Cost{2, 7, 9}));      // Flat, on a long wire.
  EXPECT_EQ(cost_of_agreement(99, 8, 6), (Cost{3, 4, 100}));   // The most in thirds.
  EXPECT_EQ(cost_of_agreement(1024, 8, 6), (Cost{4, 5, 36}));  // A tree.
}

// In sends, from the votes to the last node that learns of them.
size_t time_to_tell(std::span<const Script> scripts, NodeId node, size_t hop) {
  size_t last = 0;
  for (const Row& row : scripts[node].rows()) {
    for (size_t turn = 0; row.votes != 0 && turn < row.sends.size(); ++turn) {
      const NodeId to = row.sends[turn].to;
      last =
          std::max(last, turn + hop + (scripts[to].votes() ? 0 : time_to_tell(scripts, to, hop)));
    }
  }
  return last;
}

// Even trees of 32 would take 2 * (31 + 8).
TEST(AgreementScript, TellsAllAsSoonAsPostersCan) {
  const Layout layout = layout_of(std::vector(1024, 8U));
  std::vector<Script> scripts;
  for (NodeId node = 0; node < layout.node_count(); ++node)
    scripts.push_back(agreement_script(layout, node, {.tree_radix = 8, .has_poster = true}));
  EXPECT_EQ(find_fault(layout, scripts), "");
  for (const NodeId witness : layout.witnesses()) EXPECT_LE(time_to_tell(scripts, witness, 8), 38);
}

TEST(GridScript, IsSoundForAnyNodesAndPlans) {
  std::mt19937 random(2);
  for (uint32_t nodes = 1; nodes <= 70; ++nodes) {
    const Layout layout = ragged_layout(nodes, 5, random);
    const auto operation = sum_of(64 * (1 + random() % 90), 64, 2 + random() % 9, 2 + random() % 4);
    EXPECT_EQ(fault_of(layout, [&](NodeId node) { return grid_script(layout, node, operation); }),
              "")
        << nodes << " nodes";
  }
}

TEST(GridScript, IsSoundWhoeverIsOut) {
  std::mt19937 random(3);
  size_t out_count = 0;
  for (uint32_t nodes = 1; nodes <= 70; ++nodes) {
    const Layout layout = ragged_layout(nodes, 5, random);
    auto operation = sum_of(64 * (1 + random() % 50), 64, 2 + random() % 7, 2 + random() % 4);
    operation.plan.straggler = protocol::Plan::kAnyStraggler;
    std::vector<Script> scripts;
    for (NodeId node = 0; node < nodes; ++node)
      scripts.push_back(grid_script(layout, node, operation));
    for (uint32_t share = 0; share <= 4; ++share) {
      std::vector<NodeId> outs;
      for (NodeId node = 0; node < nodes; ++node) {
        const std::optional<RowId> summons = scripts[node].summons();
        if (!summons) continue;
        const Row& notice = scripts[node].rows()[*summons];
        if (notice.from == node && random() % 4 < share)
          outs.push_back(node + random() % notice.senders);
      }
      out_count += outs.size();
      EXPECT_EQ(find_fault(layout, scripts, outs), "") << nodes << " nodes, share " << share;
    }
  }
  EXPECT_GT(out_count, 1000);
}

TEST(ButterflyScript, IsSoundForAnyNodesAndSlices) {
  std::mt19937 random(3);
  for (uint32_t nodes = 2; nodes <= 72; ++nodes) {
    const Layout layout = ragged_layout(nodes, 5, random);
    for (const uint8_t slices : {1, 2, 3, 4, 6, 8, 9, 12, 18, 32}) {
      if (nodes % slices != 0) continue;
      auto operation = sum_of(64 * (1 + random() % 40), 64);
      operation.plan.butterfly = slices;
      const auto build = [&](NodeId node) { return butterfly_script(layout, node, operation); };
      EXPECT_EQ(fault_of(layout, build), "") << nodes << " nodes, " << +slices << " slices";
    }
  }
}

TEST(GridScript, GivesAnOwnerAPieceInEachRanksQueue) {
  const Layout layout = layout_of(std::vector(4, 8U));
  const Script script = grid_script(layout, 1, sum_of(64 * 32, 64, 4));
  std::set<QueueId> queues;
  for (const Row& row : script.rows()) {
    if (row.action != Action::kRound) continue;
    EXPECT_EQ(row.queue, script.rows()[row.needs.front()].queue);
    queues.insert(row.queue);
  }
  EXPECT_EQ(queues.size(), 8);
}

TEST(GridScript, HasNoTwoOwnersWriteToOneNodeAtOnce) {
  const Layout layout = layout_of(std::vector(8, 2U));
  std::set<std::pair<size_t, NodeId>> turns;
  for (NodeId node = 0; node < 8; ++node) {
    const Script script = grid_script(layout, node, sum_of(64 * 8, 64, 8));
    const Row& round = *std::ranges::find(script.rows(), Action::kRound, &Row::action);
    for (size_t turn = 0; turn < round.sends.size(); ++turn)
      turns.emplace(turn, round.sends[turn].to);
  }
  EXPECT_EQ(turns.size(), 8 * 7);
}

TEST(GridScript, IsSoundForTheLabsMachine) {
  const Layout layout = layout_of(std::vector(1024, 8U));
  const auto operation = sum_of(512 * 1024, 2048, 16, 8);
  EXPECT_EQ(fault_of(layout, [&](NodeId node) { return grid_script(layout, node, operation); }),
            "");
}

// Three nodes of one rank. Nodes 1 and 2 fold, and node 0 rounds what it `expects`.
struct Star {
  Script build(NodeId node) const {
    Writer writer(layout, node, Topic::kPieces);
    std::vector<RowId> addends{writer.add(Action::kFold, {0}, {})};
    if (node == 0) {
      for (const Writer::Expected& message : expects)
        addends.push_back(writer.expect(Action::kTake, {0}, message));
      const RowId result = writer.add(Action::kRound, {1}, addends);
      for (const NodeId to : told) writer.send(result, to, Urgency::kFanOut);
    } else {
      if (node == 1 || two_sends) writer.send(addends[0], 0, Urgency::kContribution);
      writer.expect(Action::kKeep, {1}, {0, 0, 3});
    }
    writer.add(Action::kSignal, {2}, writer.loose_ends());
    return std::move(writer).finish();
  }
  std::string fault() const {
    return fault_of(layout, [&](NodeId node) { return build(node); });
  }

  std::vector<Writer::Expected> expects{{1, 1, 1}, {2, 2, 1}};
  std::vector<NodeId> told{1, 2};
  bool two_sends = true;
  Layout layout = layout_of({1, 1, 1});
};

TEST(Check, FindsPlantedFaults) {
  EXPECT_EQ(Star{}.fault(), "");
  EXPECT_THAT(Star{.told = {1}}.fault(), HasSubstr("is never done"));
  EXPECT_THAT((Star{.told = {1, 2, 1}}.fault()), HasSubstr("has come before"));
  EXPECT_THAT((Star{.expects = {{1, 1, 2}}, .two_sends = false}.fault()),
              HasSubstr("other than is expected"));
  EXPECT_THAT((Star{.expects = {{1, 1, 1}, {1, 0, 1}}}.fault()), HasSubstr("nobody expects"));
}

TEST(WriterDeathTest, RefusesAResultThatLacksARank) {
  EXPECT_DEATH((Star{.expects = {{1, 1, 1}}}.build(0)), "rank_count");
}

TEST(WriterDeathTest, RefusesACommitThatAQuorumCouldMiss) {
  const Layout layout = layout_of({1, 1, 1, 1, 1});
  Writer writer(layout, 4, Topic::kAgreement);
  const RowId report = writer.add(Action::kReport, {0}, {});
  writer.add(Action::kCommit, {2}, {writer.expect(Action::kTake, {1}, {0, 0, 5, 0b011}), report});
  EXPECT_DEATH(std::move(writer).finish(), "all_votes");
}

TEST(Cache, KeepsTheLatestScripts) {
  const Layout layout = layout_of({1, 1});
  Cache<size_t> cache;
  size_t builds = 0;
  const auto get = [&](size_t key) {
    return cache.get(key, [&] { return ++builds, agreement_script(layout, 0); });
  };
  const auto first = get(0);
  for (size_t key = 1; key <= cache.kMostScripts; ++key) {
    get(key);
    EXPECT_EQ(get(0), first);
  }
  EXPECT_EQ(builds, cache.kMostScripts + 1);
  get(1);
  EXPECT_EQ(builds, cache.kMostScripts + 2);
}

}  // namespace
}  // namespace lc::script
