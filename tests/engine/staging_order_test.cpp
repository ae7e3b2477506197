#include "engine/staging_order.hpp"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "protocol/plan/planner.hpp"

namespace lc::engine {
namespace {

using protocol::FoldBoard;
using protocol::Layout;
using protocol::Operation;
using ::testing::Each;

constexpr uint32_t kPieces = 32;

Layout two_nodes_of(uint32_t ranks) {
  std::vector<uint32_t> labels(ranks, 0);
  labels.resize(2 * ranks, 1);
  return Layout(labels);
}

Operation allreduce_on(const Layout& layout) {
  const protocol::Call call{
      .count = kMiB / 8, .kind = protocol::Kind::kAllreduce, .type = LC_FLOAT64, .op = LC_SUM};
  return plan_operation(call, 0, layout, {.piece_bytes = kMiB / kPieces});
}

struct Storage {
  Layout layout;
  FoldBoard::Counters counters{};
  std::array<FoldBoard::Cell, kPieces> cells{};
  protocol::Mechanisms switches{};
};

// The first node, whose ranks have all entered, in order. Each step checks what it reads.
class Node final : Storage, public OpView {
 public:
  explicit Node(uint32_t ranks)
      : Storage{two_nodes_of(ranks)},
        OpView(layout, 0, protocol::Algorithm::kLatecomer, switches, 1, allreduce_on(layout),
               FoldBoard(counters, cells, ranks)),
        copied_(ranks) {
    for (Rank rank = 0; rank < ranks; ++rank)
      orders_.emplace_back(layout, rank, rank, operation(), /*may_keep=*/true);
  }

  uint32_t count_entries() override { return local_ranks(); }
  uint32_t ready_pieces(uint32_t ticket) const override { return orders_[ticket].ready(); }
  uint32_t passed_pieces(uint32_t ticket) const override { return orders_[ticket].passed(); }
  bool is_staged(uint32_t /*ticket*/) const override { return true; }

  // A rank that has staged its input makes other folds. Returns whether it did anything.
  bool step(Rank rank) {
    if (orders_[rank].done()) {
      std::optional<protocol::Fold> fold = claim_final();
      if (!fold) fold = claim_early(Time{0}, Duration{0});
      if (fold) run(*fold, rank);
      return fold.has_value();
    }
    const auto [position, fold] = orders_[rank].next(this);
    if (fold) {
      run(*fold, rank);
    } else {
      EXPECT_FALSE(std::exchange(copied_[rank].at(position), true));
    }
    return true;
  }
  void finish_in_lockstep() {
    for (bool any = true; std::exchange(any, false);) {
      for (Rank rank = 0; rank < local_ranks(); ++rank) any |= step(rank);
    }
    EXPECT_THAT(final_folds_, Each(1));
    EXPECT_EQ(board().claimed(), kPieces);
  }
  uint32_t copies_by(Rank rank) const { return std::ranges::count(copied_[rank], true); }

 private:
  void run(const protocol::Fold& fold, Rank by) {
    for (Rank rank = fold.before.inputs; rank < fold.inputs; ++rank)
      EXPECT_NE(copied_[rank][fold.position], fold.direct && rank == by);
    final_folds_[fold.position] += fold.final;
    EXPECT_FALSE(board().publish(fold, 1));
  }

  std::vector<StagingOrder> orders_;
  std::vector<std::array<bool, kPieces>> copied_;
  std::array<int, kPieces> final_folds_{};
};

TEST(StagingOrder, RanksThatComeTogetherEachSaveTheirShareOfCopies) {
  Node node(4);
  node.finish_in_lockstep();
  for (Rank rank = 0; rank < 4; ++rank) EXPECT_LE(node.copies_by(rank), kPieces * 3 / 4 + 1);
}

TEST(StagingOrder, ALateRankOnlyCopiesAndNobodyWaitsForIt) {
  Node node(4);
  for (Rank rank = 0; rank < 3; ++rank) {
    while (node.step(rank)) {
    }
    EXPECT_EQ(node.ready_pieces(rank), kPieces);
  }
  node.finish_in_lockstep();
  EXPECT_EQ(node.copies_by(3), kPieces);
}

TEST(StagingOrder, AtAnySpeedsEachPieceIsFoldedOnceFromInputsThatAreThere) {
  for (uint32_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    std::minstd_rand random(seed + 1);
    Node node(2 + random() % 7);
    for (int turn = random() % 200; turn > 0; --turn) {
      const Rank rank = random() % node.local_ranks();
      for (int steps = random() % (1 + seed % 12); steps >= 0; --steps) node.step(rank);
    }
    node.finish_in_lockstep();
  }
}

}  // namespace
}  // namespace lc::engine
