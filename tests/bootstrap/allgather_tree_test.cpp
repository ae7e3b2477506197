#include "bootstrap/allgather_tree.hpp"

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/socket.h>

#include <memory>
#include <thread>

#include "base/clock.hpp"
#include "bootstrap/rank_list.hpp"

namespace lc::bootstrap {
namespace {

using ::testing::HasSubstr;

// Seven hubs in a binary tree, each of which speaks for the rank with its number.
class AllgatherTrees : public ::testing::Test {
 protected:
  static constexpr JobRank kCount = 7;

  AllgatherTrees() {
    std::vector<Tree> trees(kCount);
    for (JobRank child = 1; child < kCount; ++child) {
      int fds[2];
      ::socketpair(AF_UNIX, SOCK_STREAM, 0, fds);
      trees[child].parent.emplace(Fd(fds[0]));
      trees[(child - 1) / 2].children.emplace_back(Fd(fds[1]));
    }
    for (Tree& tree : trees)
      trees_.push_back(std::make_unique<AllgatherTree>(std::move(tree), kCount, "hub"));
  }

  static Bytes record(JobRank rank, size_t bytes) { return Bytes(bytes, std::byte(rank)); }

  void contribute(std::initializer_list<JobRank> ranks, size_t bytes = 1) {
    for (const JobRank rank : ranks) trees_[rank]->contribute({rank, record(rank, bytes)});
  }

  void settle() {
    for (int i = 0; i < 1000; ++i) {
      for (const auto& allgather : trees_) allgather ? allgather->service() : void();
    }
  }

  void expect_failure(const std::string& reason) {
    settle();
    for (const auto& allgather : trees_) {
      if (!allgather) continue;
      EXPECT_FALSE(allgather->take_table());
      EXPECT_THAT(allgather->failure().value_or(Failure{}).reason, HasSubstr(reason));
    }
  }

  std::vector<std::unique_ptr<AllgatherTree>> trees_;
};

TEST_F(AllgatherTrees, GatherRoundAfterRoundWhateverTheSize) {
  for (const size_t bytes : {size_t{0}, kMiB, size_t{3}}) {
    contribute({6, 0, 3, 1, 5, 2, 4}, bytes);
    settle();
    std::vector<Bytes> expected(kCount);
    for (JobRank rank = 0; rank < kCount; ++rank) expected[rank] = record(rank, bytes);
    for (const auto& allgather : trees_) {
      std::vector<Bytes> got;
      allgather->take_table().value_or(Table{}).for_each(
          [&](JobRank, ByteView each) { got.emplace_back(each.begin(), each.end()); });
      EXPECT_TRUE(got == expected);
    }
  }
}

TEST_F(AllgatherTrees, MayHangUpAsSoonAsTheyHaveTheTable) {
  contribute({0, 1, 2, 3, 4, 5, 6});
  // The last one is served first, so that hanging up has every chance to overtake.
  for (int i = 0; i < 100; ++i) {
    for (JobRank rank = kCount; rank-- > 0;) {
      if (trees_[rank]) trees_[rank]->service();
      if (trees_[rank] && trees_[rank]->take_table()) trees_[rank].reset();
    }
  }
  EXPECT_THAT(trees_, ::testing::Each(::testing::IsNull()));
}

TEST(LastTable, IsNotHeldUpByALeafThatDoesNotRead) {
  auto tree = std::make_unique<AllgatherTree>(Tree{}, 2, "hub");
  std::vector<Link> leaves;
  for (JobRank rank = 0; rank < 2; ++rank) {
    int fds[2];
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, fds), 0);
    tree->add_leaf(Link(Fd(fds[0])));
    leaves.emplace_back(Fd(fds[1])).send(Record{rank, Bytes(8 * kMiB, std::byte(rank + 1)), true});
  }
  for (; !tree->finished(); tree->service()) {
    for (Link& leaf : leaves) leaf.receive();
  }
  const std::jthread hub([&] { tree.reset(); });
  EXPECT_TRUE(leaves.back().await_message(monotonic_now() + std::chrono::seconds(15)));
  leaves.clear();
}

// A hub between a parent and three leaves, all of which the test plays.
class HeldRecords : public ::testing::Test {
 protected:
  HeldRecords() {
    hub_.emplace(Tree{.parent = connect()}, 100, "hub");
    for (int leaf = 0; leaf < 3; ++leaf) hub_->add_leaf(connect());
  }

  Link connect() {
    int fds[2];
    ::socketpair(AF_UNIX, SOCK_STREAM, 0, fds);
    ends_.emplace_back(Fd(fds[0]));
    return Link(Fd(fds[1]));
  }

  void speak(JobRank rank) {
    ends_[rank].send(Record{.rank = rank, .timeout_ms = 2000});
    hub_->service();
  }

  int records_at_parent() {
    int count = 0;
    while (ends_[0].receive()) ++count;
    return count;
  }

  std::vector<Link> ends_;  // The parent's first.
  std::optional<AllgatherTree> hub_;
};

TEST_F(HeldRecords, GoUpTogetherWithTheLast) {
  const Time began = monotonic_now();
  speak(1);
  speak(2);
  const int early = records_at_parent();
  EXPECT_TRUE(early == 0 || monotonic_now() - began >= Vigil::kPeriod);
  speak(3);
  EXPECT_EQ(early + records_at_parent(), 3);
}

TEST_F(HeldRecords, DoNotWaitLongForARankThatIsMissing) {
  speak(1);
  ASSERT_TRUE(await_events({hub_->fd()}, POLLIN, monotonic_now() + std::chrono::seconds(15)));
  std::this_thread::sleep_for(Vigil::kPeriod);
  hub_->service();
  EXPECT_EQ(records_at_parent(), 1);
}

TEST_F(AllgatherTrees, NameTheMissingToAllWhenOneGivesUp) {
  contribute({0, 3, 6});
  trees_[6]->give_up();
  expect_failure("ranks 1-2, 4-5 did not join");
}

TEST_F(AllgatherTrees, FailOnBothSidesOfALostHub) {
  contribute({0, 3, 4, 5});
  trees_[1].reset();
  expect_failure("has ended");
}

TEST_F(AllgatherTrees, FailOnARankThatComesTwice) {
  contribute({3});
  trees_[5]->contribute({3, {}});
  expect_failure("two processes claim to be rank 3");
}

TEST_F(AllgatherTrees, FailOnARankThatDoesNotExist) {
  trees_[5]->contribute({kCount, {}});
  expect_failure("there is no rank 7");
}

TEST_F(AllgatherTrees, PassOnAnAbortEvenAfterAFailure) {
  trees_[3]->fail("first");
  trees_[3]->abort({.exit_code = 9});
  settle();
  for (const auto& allgather : trees_)
    EXPECT_EQ(allgather->aborted().value_or(Abort{}).exit_code, 9);
}

TEST(RankList, ALongOneIsCutShort) {
  const std::string text = name_those("rank", 8192, [](JobRank rank) { return rank % 2 == 1; });
  EXPECT_THAT(text, ::testing::MatchesRegex("ranks 1, 3, 5, .{100,300} and 40[0-9]{2} more"));
}

}  // namespace
}  // namespace lc::bootstrap
