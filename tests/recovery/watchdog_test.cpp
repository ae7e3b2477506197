// Real threads, sockets and clocks, with each "process" a Watchdog in this one.

#include "runtime/watchdog.hpp"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <deque>
#include <future>
#include <numeric>

#include "base/clock.hpp"
#include "recovery/node_memory.hpp"

namespace lc::runtime {
namespace {

using namespace std::chrono_literals;
using protocol::Outcome;
using protocol::recovery::NodeMemory;
using testing::ElementsAre;

class Job {
 public:
  struct Comm {
    CommId id;
    std::deque<NodeMemory> nodes;
    std::deque<std::promise<Outcome>> promises;
    std::vector<std::shared_future<Outcome>> outcomes;
  };

  explicit Job(const std::vector<uint32_t>& node_of, const Settings& settings = {})
      : layout_(std::make_shared<protocol::Layout>(node_of)), members_(node_of.size()) {
    std::iota(members_.begin(), members_.end(), 0);
    bootstrap::Roster roster;
    roster.node_of = node_of;
    for (size_t i = 0; i < node_of.size(); ++i) {
      roster.cards.push_back(
          {.control = sockets_.emplace_back(Settings{}, INADDR_LOOPBACK).endpoint()});
    }
    for (const JobRank rank : members_) {
      roster.self = rank;
      dogs_.push_back(
          std::make_unique<Watchdog>(rosters_.emplace_back(roster), sockets_[rank], settings));
    }
  }

  Comm& make_comm() {
    Comm& comm = comms_.emplace_back();
    comm.id = comms_.size();
    for (NodeId node = 0; node < layout_->node_count(); ++node) {
      comm.nodes.emplace_back(*layout_, node);
    }
    for (size_t i = 0; i < members_.size(); ++i) {
      comm.outcomes.emplace_back(comm.promises.emplace_back().get_future());
    }
    return comm;
  }

  // `attached` lives as long as the watch.
  bool watch(Comm& comm, Rank rank, std::shared_ptr<void> attached = nullptr) {
    NodeMemory& node = comm.nodes[layout_->node_of(rank)];
    return dogs_[rank]->watch({comm.id, rank, layout_, members_, &node.ledger(), node.board(),
                               false,
                               [&comm, rank, attached = std::move(attached)](Outcome outcome) {
                                 comm.promises[rank].set_value(std::move(outcome));
                               }});
  }

  Comm& watch_new_comm() {
    Comm& comm = make_comm();
    for (const Rank rank : members_) watch(comm, rank);
    return comm;
  }

  // Takes the first operation as far as the witnesses' votes.
  void vote(Comm& comm, ByteView result) {
    for (NodeId node = 0; node < layout_->node_count(); ++node) {
      protocol::Ledger& ledger = comm.nodes[node].ledger();
      ledger.record_result(1, result);
      ASSERT_TRUE(ledger.acknowledge(1));
      ASSERT_TRUE(!layout_->is_witness(node) || ledger.vote(1));
    }
  }

  Watchdog& dog(Rank rank) { return *dogs_[rank]; }
  void exit(Rank rank) { dogs_[rank].reset(); }

 private:
  std::shared_ptr<const protocol::Layout> layout_;
  std::vector<JobRank> members_;
  std::deque<Comm> comms_;
  std::deque<net::DatagramSocket> sockets_;
  std::deque<bootstrap::Roster> rosters_;
  std::vector<std::unique_ptr<Watchdog>> dogs_;
};

const Bytes kResult{std::byte{4}, std::byte{2}};

TEST(Watchdog, BlamesAWholeLostNodeInTimeAndKeepsWhatWasVoted) {
  Job job({0, 0, 1, 1, 2, 2, 3, 3});
  Job::Comm& comm = job.watch_new_comm();
  job.vote(comm, kResult);
  job.exit(0);
  job.exit(1);
  const auto deadline = std::chrono::steady_clock::now() + 2s;
  for (Rank rank = 2; rank < 8; ++rank) {
    ASSERT_EQ(comm.outcomes[rank].wait_until(deadline), std::future_status::ready);
    const Outcome& outcome = comm.outcomes[rank].get();
    EXPECT_TRUE(outcome.agreed);
    EXPECT_EQ(outcome.last_success, 1);
    EXPECT_THAT(outcome.results, ElementsAre(kResult));
    EXPECT_THAT(outcome.complaint.blamed, ElementsAre(0, 1));
  }
}

TEST(Watchdog, RefusesAnIdThatIsInUseOrRemembered) {
  Job job({0});
  Job::Comm& older = job.watch_new_comm();
  Job::Comm& twin = job.make_comm();
  twin.id = older.id;
  EXPECT_TRUE(job.watch(older, 0));
  EXPECT_FALSE(job.watch(twin, 0));
  job.dog(0).leave(older.id);
  EXPECT_FALSE(job.watch(twin, 0));
}

TEST(Watchdog, AVerdictGivesNoSuccessWithoutItsResult) {
  Job job({0, 1, 2});
  Job::Comm& comm = job.watch_new_comm();
  job.vote(comm, kResult);
  job.dog(0).raise(comm.id, {LC_CAUSE_ABORTED, {0}});
  const Outcome& outcome = comm.outcomes[2].get();
  EXPECT_TRUE(outcome.lets_succeed(1, comm.nodes[2].ledger().promises().acked));
  EXPECT_THAT(outcome.small_result(1, kResult.size()), testing::Optional(testing::SizeIs(2)));

  // As if it had reached another communicator, which lags or has made another call.
  EXPECT_FALSE(outcome.lets_succeed(1, 0));
  EXPECT_FALSE(outcome.small_result(1, kResult.size() + 1));
  EXPECT_FALSE(Outcome{.last_success = 1}.small_result(1, kResult.size()));
}

TEST(Watchdog, ARankWithoutAQuorumIsInDoubt) {
  Job job({0, 1, 2});
  Job::Comm& comm = job.watch_new_comm();
  job.vote(comm, kResult);
  job.exit(0);
  job.exit(1);
  ASSERT_EQ(comm.outcomes[2].wait_for(2s), std::future_status::ready);
  EXPECT_FALSE(comm.outcomes[2].get().agreed);
  EXPECT_EQ(comm.outcomes[2].get().last_success, 0);
  EXPECT_EQ(comm.outcomes[2].get().last_in_doubt, 1);
}

TEST(Watchdog, ARaisedComplaintFailsOnlyItsCommunicator) {
  Job job({0, 0, 1});
  Job::Comm& failing = job.watch_new_comm();
  Job::Comm& healthy = job.watch_new_comm();
  job.dog(2).raise(failing.id, {LC_CAUSE_ABORTED, {2}, "out of coffee"});
  EXPECT_TRUE(failing.nodes[1].ledger().frozen());
  for (const auto& outcome : failing.outcomes) {
    EXPECT_EQ(outcome.get().complaint.cause, LC_CAUSE_ABORTED);
    EXPECT_EQ(outcome.get().complaint.detail, "out of coffee");
  }
  EXPECT_EQ(healthy.outcomes[0].wait_for(1500ms), std::future_status::timeout);
  for (NodeMemory& node : healthy.nodes) EXPECT_FALSE(node.ledger().frozen());
}

TEST(Watchdog, AThreadThatIsHeldUpWithItsLockRaisesNoAlarm) {
  Job job({0, 1, 2});
  Job::Comm& healthy = job.watch_new_comm();
  Job::Comm& brief = job.make_comm();
  std::this_thread::sleep_for(300ms);
  job.watch(brief, 2, {nullptr, [](void*) { std::this_thread::sleep_for(1500ms); }});
  job.dog(2).leave(brief.id);
  EXPECT_EQ(healthy.outcomes[0].wait_for(300ms), std::future_status::timeout);
  for (NodeMemory& node : healthy.nodes) EXPECT_FALSE(node.ledger().frozen());
}

// As between a verdict and the shrink.
TEST(Watchdog, NorIfItsProcessWatchesNobodyAsOthersBeginToWatchIt) {
  Job job({0, 1, 2});
  Job::Comm& failed = job.make_comm();
  Job::Comm& next = job.make_comm();
  const auto hold_up = [&](void*) {
    for (const Rank rank : {0, 1}) job.watch(next, rank);
    std::this_thread::sleep_for(1500ms);
  };
  for (const Rank rank : {0, 1}) job.watch(failed, rank);
  job.watch(failed, 2, {nullptr, hold_up});
  job.dog(0).raise(failed.id, {LC_CAUSE_ABORTED, {0}});
  for (const auto& outcome : failed.outcomes) outcome.wait();
  std::this_thread::sleep_for(300ms);
  job.dog(2).leave(failed.id);
  for (NodeMemory& node : next.nodes) EXPECT_FALSE(node.ledger().frozen());
}

struct CopyThatAwaitsAVerdict final : shm::CopiedAtFork {
  void before_fork() noexcept override {
    job.dog(0).raise(comm.id, {LC_CAUSE_ABORTED, {0}});
    has_verdict = comm.outcomes[0].wait_for(20s) == std::future_status::ready;
  }
  void after_fork(bool /*in_child*/) noexcept override {}

  ForkGuard guard;
  Job job{{0}};
  Job::Comm& comm = job.watch_new_comm();
  ForkFollower follower{*this};
  bool has_verdict = false;
};

TEST(Watchdog, WorksOnWhileALargeProcessCopiesItsBuffersForAFork) {
  constexpr size_t kBytes = 6 * kKiB * kMiB;
  void* large = mmap(nullptr, kBytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(large, MAP_FAILED);
  madvise(large, kBytes, MADV_NOHUGEPAGE);
  for (size_t at = 0; at < kBytes; at += 2 * kMiB) ASSERT_EQ(static_cast<char*>(large)[at], 0);
  CopyThatAwaitsAVerdict copy;
  const pid_t child = fork();
  if (child == 0) raise(SIGKILL);
  waitpid(child, nullptr, 0);
  munmap(large, kBytes);
  EXPECT_TRUE(copy.has_verdict);
}

TEST(Watchdog, ARankThatIsLateInJoiningIsNotBlamedAndLearnsTheVerdict) {
  Job job({0, 1, 2, 3, 3, 4});
  Job::Comm& comm = job.make_comm();
  for (const Rank rank : {0, 1, 2, 5}) job.watch(comm, rank);
  job.exit(5);
  EXPECT_THAT(comm.outcomes[0].get().complaint.blamed, ElementsAre(5));
  std::this_thread::sleep_for(1200ms);  // Until nobody announces the verdict any more.
  for (const Rank rank : {3, 4}) {
    job.watch(comm, rank);
    EXPECT_TRUE(comm.outcomes[rank].get().agreed);
    EXPECT_THAT(comm.outcomes[rank].get().complaint.blamed, ElementsAre(5));
  }
}

TEST(Watchdog, ARankThatLeavesAndExitsPassesOnTheLastCommit) {
  Job job({0, 1, 2});
  Job::Comm& comm = job.watch_new_comm();
  job.vote(comm, kResult);
  comm.nodes[0].ledger().commit(1);
  job.dog(0).leave(comm.id);
  job.exit(0);
  for (const Rank rank : {1, 2}) {
    job.dog(rank).report_lost(0, "closed");
    EXPECT_EQ(comm.outcomes[rank].get().last_success, 1);
    EXPECT_THAT(comm.outcomes[rank].get().results, ElementsAre(kResult));
  }
}

TEST(Watchdog, RoundsFallIntoStepThoughTheyBeganApart) {
  Job job({0, 1});
  Job other({0, 1});
  const auto pulse_of = [](Job::Comm& comm) {
    return protocol::recovery::RecoveryBoard(comm.nodes[0].board(), 1, 2, 0).pulse(0);
  };
  Job::Comm& first = job.watch_new_comm();
  std::this_thread::sleep_for(50ms);
  Job::Comm& second = other.watch_new_comm();
  const auto apart = [&] { return std::chrono::abs(pulse_of(first) - pulse_of(second)); };
  Duration closest = kNever;
  for (int look = 0; look < 50 && closest > 5ms; ++look) {
    std::this_thread::sleep_for(130ms);
    closest = apart();
  }
  EXPECT_LE(closest, 5ms);
}

TEST(Watchdog, ReportsALossUnderTheShortestTimeout) {
  Job job({0, 1}, {.timeout = 1ns});
  job.exit(1);
  Job::Comm& comm = job.make_comm();
  job.watch(comm, 0);
  ASSERT_EQ(comm.outcomes[0].wait_for(30s), std::future_status::ready);
  EXPECT_EQ(comm.outcomes[0].get().last_success, 0);
}

}  // namespace
}  // namespace lc::runtime
