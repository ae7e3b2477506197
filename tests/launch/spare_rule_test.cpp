#include "hosts/spare_rule.hpp"

#include <gmock/gmock.h>

namespace lc::hosts {
namespace {

using namespace std::chrono_literals;
using bootstrap::Reach;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using enum SpareRule::Sign;

// Four nodes of two ranks.
class SpareRuleTest : public ::testing::Test {
 protected:
  // Returns who is needy at the end.
  std::vector<uint32_t> play(Duration length, std::initializer_list<uint32_t> reporters,
                             const launch::Rejoining& report) {
    std::vector<uint32_t> needy;
    for (const Time end = now_ + length; now_ < end; now_ += 100ms) {
      for (const uint32_t node : reporters) rule_.handle(node, report, now_);
      needy = rule_.poll_needy(signs_, now_);
    }
    return needy;
  }

  SpareRule rule_{{2, 2, 2, 2}, 2s};
  std::vector<SpareRule::Sign> signs_{4, kRuns};
  Time now_ = 1h;
};

TEST_F(SpareRuleTest, ABlamedNodeIsNeedyAtOnceAndOneThatIsOnlyAwayLater) {
  signs_[3] = kUnheard;
  const launch::Rejoining report{.vacant = {1, 3}, .blamed = {2, 6, 7}};
  EXPECT_THAT(play(1500ms, {0}, report), ElementsAre(3));
  EXPECT_THAT(play(500ms, {0}, report), ElementsAre(3, 1));
  signs_[1] = kFinished;
  EXPECT_THAT(play(100ms, {0}, report), ElementsAre(3));
}

TEST_F(SpareRuleTest, UntilANewNode0ReportsTheHeadGoesByWhatItHearsItself) {
  signs_[2] = kFailed;
  signs_[3] = kUnheard;
  rule_.forget_all();
  EXPECT_THAT(play(100ms, {1}, {}), ElementsAre(2));
  EXPECT_THAT(play(2s, {1}, {}), ElementsAre(2, 3));
  EXPECT_THAT(play(100ms, {0}, {}), IsEmpty());
}

TEST_F(SpareRuleTest, APlaceThatWasJustFilledIsNotVacantByALateReport) {
  rule_.handle_formed(3, now_);
  EXPECT_THAT(play(100ms, {0}, {.vacant = {3}, .blamed = {6, 7}}), IsEmpty());
  EXPECT_THAT(play(3s, {}, {}), IsEmpty());
}

TEST_F(SpareRuleTest, ASilentNode0IsLostOnlyIfItIsBlamedAndHasBeenTheOnlyOneAway) {
  signs_[0] = kUnheard;
  const launch::Rejoining blaming{.host = Reach::kSilent, .blamed = {0, 1}};
  EXPECT_THAT(play(60s, {1, 2, 3}, {.host = Reach::kSilent, .blamed = {0}}), IsEmpty());
  EXPECT_THAT(play(1s, {}, {}), IsEmpty());
  EXPECT_THAT(play(60s, {1, 2}, blaming), IsEmpty());
  EXPECT_THAT(play(1600ms, {1, 2, 3}, blaming), IsEmpty());
  EXPECT_THAT(play(400ms, {1, 2, 3}, blaming), ElementsAre(0));
}

TEST_F(SpareRuleTest, ASilentNode0IsNotLostWhileItMayHoldTheLastCopy) {
  signs_[0] = kUnheard;
  launch::Rejoining report{.host = Reach::kSilent, .blamed = {0, 1}};
  report.stock = {.ranks_without_state = 1};
  EXPECT_THAT(play(60s, {1, 2, 3}, report), IsEmpty());
  const bootstrap::CheckpointId saved{.number = 1, .part_count = 2};
  report.stock = {.parts = {{saved, 0}}, .marks = {{{1, saved, {{0, 1}}, {{0, 1}}, 2}}}};
  EXPECT_THAT(play(60s, {1, 2, 3}, report), IsEmpty());
  report.stock.parts.push_back({saved, 1});
  EXPECT_THAT(play(100ms, {1, 2, 3}, report), ElementsAre(0));
}

TEST_F(SpareRuleTest, ANode0WhoseKernelAnswersIsLostOnlyInAHurryAndNeverIfItsLauncherRuns) {
  launch::Rejoining report{.host = Reach::kKernelAnswers, .blamed = {0, 1}, .in_a_hurry = true};
  EXPECT_THAT(play(60s, {1, 2, 3}, report), IsEmpty());
  signs_[0] = kUnheard;
  EXPECT_THAT(play(100ms, {1, 2, 3}, report), ElementsAre(0));
  report.in_a_hurry = false;
  EXPECT_THAT(play(60s, {1, 2, 3}, report), IsEmpty());
}

TEST_F(SpareRuleTest, ADeadNode0IsLostOnceAMajorityMissesIt) {
  signs_[0] = kFailed;
  EXPECT_THAT(play(60s, {1, 2}, {.host = Reach::kKernelAnswers, .in_a_hurry = true}), IsEmpty());
  EXPECT_THAT(play(100ms, {1, 2, 3}, {.host = Reach::kKernelAnswers}), ElementsAre(0));
}

}  // namespace
}  // namespace lc::hosts
