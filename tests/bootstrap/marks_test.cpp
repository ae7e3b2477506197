#include "bootstrap/marks.hpp"

#include <gmock/gmock.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <random>
#include <thread>

#include "base/codec.hpp"
#include "bootstrap/marks_file.hpp"
#include "bootstrap/stage.hpp"

namespace lc::bootstrap {
namespace {

using testing::ElementsAre;

const RankSet kAll{{0, 1, 2, 3}};
const RankSet kEven{{0, 2}};
const RankSet kOdd{{1, 3}};
const uint64_t kAfterARejoin = Marks().end_of_epoch() + 1;

Mark save(uint64_t number, const RankSet& members, const RankSet& places = {}) {
  return {number, {number, members[0], 2}, members, places.empty() ? members : places};
}

Mark restore(uint64_t number, const RankSet& members, const Mark& saved) {
  return {number, saved.checkpoint, members, members};
}

// Zero for none, and for an error.
uint64_t newest_among(std::initializer_list<Mark> marks) {
  Marks pool;
  for (const Mark& mark : marks) pool.add(mark);
  const Newest newest = newest_of(pool);
  if (newest.has_a_rival || newest.is_in_doubt) return 0;
  return newest.checkpoint.value_or(CheckpointId()).number;
}

TEST(Marks, AreComparedByTheirNumbersOnlyIfARankHasMadeBoth) {
  EXPECT_EQ(newest_among({save(1, kAll), save(2, kEven)}), 2);
  EXPECT_EQ(newest_among({save(1, kAll), save(2, kEven), save(9, kOdd)}), 0);
  EXPECT_EQ(newest_among({save(9, kEven, kAll), save(2, kOdd)}), 0);
}

TEST(Marks, OrIfARejoinLiesBetweenThem) {
  EXPECT_EQ(newest_among({save(170, kEven, kAll), save(kAfterARejoin, kOdd, kAll)}), kAfterARejoin);
  EXPECT_EQ(newest_among({save(170, kEven), save(kAfterARejoin, kOdd)}), 0);
}

TEST(Marks, ARestoreOutranksAFailedSaveOfItsRanksButNoOtherRanksSave) {
  const Mark first = save(1, kAll);
  EXPECT_EQ(newest_among({first, save(2, kAll), restore(3, kOdd, first)}), 1);
  EXPECT_EQ(newest_among({first, save(2, kEven), restore(9, kOdd, first)}), 0);
  EXPECT_EQ(newest_among({first, save(2, kEven), save(3, kAll), restore(4, kOdd, first)}), 0);
  EXPECT_EQ(newest_among({first, restore(2, kEven, first), restore(2, kOdd, first)}), 1);
}

TEST(Marks, ADoubtLastsUntilTheNextSave) {
  const Mark doubt{kAfterARejoin - 1, {}, kOdd, kOdd};
  EXPECT_EQ(newest_among({save(1, kAll), doubt}), 0);
  EXPECT_EQ(newest_among({save(1, kAll), doubt, save(kAfterARejoin, kAll)}), kAfterARejoin);
  EXPECT_TRUE(newest_of({{doubt}}).is_in_doubt);
}

TEST(Marks, AreKeptForThePlacesThatHaveNotMovedOn) {
  Marks marks{{save(1, kAll), save(2, kEven)}};
  marks.confirm(save(2, kEven), true);
  EXPECT_EQ(marks.all.at(0).places, kOdd);
  marks.add(save(1, kAll));
  marks.keep_those_for(kEven);
  EXPECT_THAT(marks.all, ElementsAre(save(2, kEven)));
  marks.confirm(save(3, kAll), true);
  EXPECT_THAT(marks.all, ElementsAre());
}

TEST(Marks, AreNeverLeftToOneMachine) {
  const Mark saved = save(1, kAll);
  Marks marks{{saved}};
  for (const uint64_t number : {2, 3}) {
    marks.add(restore(number, kOdd, saved));
    marks.confirm(restore(number, kOdd, saved), /*outlasts_a_loss=*/false);
  }
  EXPECT_THAT(marks.all, ElementsAre(saved, restore(3, kOdd, saved)));
  marks.confirm(save(4, kEven), true);
  marks.keep_share_of(0);
  ASSERT_EQ(marks.all.size(), 1);
  EXPECT_EQ(marks.all[0].places, kOdd);
}

TEST(Marks, OfManySubgroupsOnlyTheSizeIsKept) {
  Marks marks;
  for (JobRank first = 0; first < 300; first += 3)
    marks.add(Subgroup{3, {{first, first + 1, first + 2}}});
  EXPECT_LT(marks.subgroups.size(), 20);
  RankSet left;
  for (JobRank rank = 0; rank < 297; ++rank) left.push_back(rank);
  EXPECT_TRUE(marks.may_miss_a_subgroup(left, 3));
  left.push_back(297);
  EXPECT_FALSE(marks.may_miss_a_subgroup(left, 2));
}

TEST(Marks, SetsOfRanksComeThroughTheWireAndStridesAreShort) {
  std::minstd_rand random(1);
  for (uint32_t turn = 0; turn < 200; ++turn) {
    RankSet ranks;
    for (JobRank rank = 0; rank < turn; ++rank) {
      if (random() % (1 + turn % 4) == 0) ranks.push_back(rank);
    }
    ASSERT_EQ(from_bytes<RankSet>(to_bytes(ranks)), ranks);
  }
  RankSet strided;
  for (JobRank rank = 3; rank < 8192; rank += 5) strided.push_back(rank);
  EXPECT_EQ(to_bytes(strided).size(), 24);
}

TEST(MarksFile, KeepsStagesApartAndOutlastsAKillAtAnyTime) {
  const Fd file = create_stages_file();
  ::setenv(kStagesFdVariable, std::to_string(file.get()).c_str(), 1);  // NOLINT(concurrency-mt-*)
  const auto marks_of = [](uint64_t number) {
    return Marks{std::vector(1 + number * 7919 % 300, save(number, kAll)), number};
  };
  const MarksFile first({.name = 1});
  const MarksFile second({.name = 2});
  ::unsetenv(kStagesFdVariable);  // NOLINT(concurrency-mt-unsafe)
  first.write(marks_of(5));
  EXPECT_EQ(second.read(), std::nullopt);
  second.write(marks_of(0));
  for (int turn = 0; turn < 50; ++turn) {
    const pid_t writer = ::fork();
    ASSERT_GE(writer, 0);
    if (writer == 0) {
      for (uint64_t number = 1;; ++number) second.write(marks_of(number));
    }
    std::this_thread::sleep_for(std::chrono::microseconds(500 + 37 * turn));
    ::kill(writer, SIGKILL);
    ::waitpid(writer, nullptr, 0);
    const Marks left = second.read().value_or(Marks());
    ASSERT_EQ(left, marks_of(left.latest));
    ASSERT_EQ(first.read(), marks_of(5));
  }
}

}  // namespace
}  // namespace lc::bootstrap
