#include "engine/domain_board.hpp"

#include <gmock/gmock.h>

#include <thread>

namespace lc::engine {
namespace {

using namespace std::chrono_literals;
using protocol::Fold;

Fold fold_at(uint32_t position) { return {position, {}, 64, true}; }

TEST(DomainBoard, GivesTheFoldToTheLastDomainThatFinishes) {
  DomainBoard board{};
  ASSERT_TRUE(board.open(fold_at(5), 0b101));
  EXPECT_FALSE(board.claim_own(1));
  const Fold first = board.claim_own(0).value();
  EXPECT_FALSE(board.claim_own(0));
  EXPECT_FALSE(board.finish(board.claim_own(2).value(), 200));
  const Fold whole = board.finish(first, 100).value();
  EXPECT_TRUE(whole.divided && !whole.is_domain_sum() && whole.position == 5);
  EXPECT_EQ(board.bytes_of(whole, 2), 200);

  EXPECT_FALSE(board.open(fold_at(5 + DomainBoard::kPlaces), 0b11));
  board.close(whole);
  EXPECT_TRUE(board.open(fold_at(5 + DomainBoard::kPlaces), 0b11));
  EXPECT_EQ(board.bytes_of(whole, 2), 0);
}

TEST(DomainBoard, LeavesADomainItsSumsWhileItsRanksClaim) {
  DomainBoard board{};
  for (uint32_t position = 0; position < 3; ++position) board.open(fold_at(position), 0b10);
  EXPECT_FALSE(board.claim_neglected(1ms, 100us));
  EXPECT_EQ(board.claim_own(1).value().position, 0);
  EXPECT_FALSE(board.claim_neglected(2ms, 100us));
  EXPECT_EQ(board.neglected_at(100us), 2100us);
  EXPECT_EQ(board.claim_neglected(2100us, 100us).value().position, 1);
  EXPECT_EQ(board.claim_neglected(2100us, 100us).value().position, 2);
  EXPECT_EQ(board.neglected_at(100us), kNever);
}

TEST(DomainBoard, FinishesEachFoldOnceAmongThreads) {
  constexpr uint32_t kFolds = 2000;
  DomainBoard board{};
  std::atomic<uint32_t> opened = 0;
  std::vector<int> made(kFolds);
  const auto work = [&] {
    for (uint32_t position = 0; (position = opened++) < kFolds;) {
      if (!board.open(fold_at(position), 0b111)) ++made[position];
      while (const std::optional<Fold> sum = board.claim_any()) {
        const std::optional<Fold> whole = board.finish(*sum, sum->position + 1);
        if (!whole) continue;
        for (uint32_t domain = 0; domain < 3; ++domain)
          EXPECT_EQ(board.bytes_of(*whole, domain), whole->position + 1);
        ++made[whole->position];
        board.close(*whole);
      }
    }
  };
  {
    const std::array<std::jthread, 3> ranks{std::jthread(work), std::jthread(work),
                                            std::jthread(work)};
  }
  EXPECT_THAT(made, testing::Each(1));
}

}  // namespace
}  // namespace lc::engine
