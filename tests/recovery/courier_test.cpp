// Verdicts get through narrow paths, and into the sockets of paused processes.

#include "protocol/recovery/bundle.hpp"
#include "recovery/narrow_job.hpp"

namespace lc::protocol::recovery {
namespace {

// The last process is paused until the others have had their verdicts, and have gone.
void expect_verdicts_everywhere(NarrowJob& job, JobRank nodes, size_t comms) {
  const JobRank paused = nodes - 1;
  job.stopped = {paused};
  job.run(1500ms);
  for (JobRank rank = 0; rank < paused; ++rank)
    ASSERT_EQ(job.verdicts_at(rank, paused), comms) << "on rank " << rank;
  // No verdict may come before 1.3 s, and an exit waits for the last try, 0.2 s after it.
  job.run(70ms);
  for (JobRank rank = 0; rank < paused; ++rank) job.stopped.insert(rank);
  job.stopped.erase(paused);
  job.run(20ms);
  EXPECT_EQ(job.verdicts_at(paused, paused), comms);
}

TEST(Courier, VerdictsWithLongResultsPassASmallMtu) {
  for (const size_t mtu_bytes : {576, 1500}) {
    for (const int ways : {1, 2, 3}) {
      SCOPED_TRACE(testing::Message() << "MTU " << mtu_bytes << ", ways " << ways);
      NarrowJob job(4, 2, 2000);
      job.drops = [&](JobRank from, JobRank to, size_t packet_bytes) {
        return packet_bytes > mtu_bytes && (ways & (from < to ? 1 : 2)) != 0;
      };
      expect_verdicts_everywhere(job, 4, 2);
    }
  }
}

TEST(Courier, PartsGetThroughALossyPath) {
  std::minstd_rand random;
  for (int trial = 0; trial < 20; ++trial) {
    NarrowJob job(4, 1, kLongestSmallBytes);
    job.drops = [&](JobRank from, JobRank to, size_t packet_bytes) {
      return (from == 1 || to == 1) && (packet_bytes > 1500 || random() % 10 == 0);
    };
    job.stopped = {3};
    job.run(2s);
    for (const JobRank rank : {0, 1, 2}) EXPECT_EQ(job.verdicts_at(rank, 3), 1) << trial;
  }
}

TEST(Courier, HeartbeatsOfManyCommunicatorsAreShort) {
  NarrowJob job(3, 200);
  job.drops = [](JobRank, JobRank, size_t packet_bytes) { return packet_bytes > 576; };
  job.run(2s);
  EXPECT_FALSE(job.ledger_of(0).frozen());
}

// Their verdicts take about half a second of a real core, which must be left before the deadline.
TEST(Courier, ThousandsOfCommunicatorsBeginTheirVerdictsSooner) {
  for (const size_t comms : {1, 1000, 3000}) {
    NarrowJob job(3, comms);
    job.stopped = {2};
    job.run(comms > 1000 ? 1000ms : 1200ms);
    EXPECT_EQ(job.ledger_of(0).frozen(), comms > 1000);
  }
}

// Most of the relays have had nothing to say to either end.
TEST(Courier, AllCommunicatorsAreVouchedForRoundADeadLink) {
  NarrowJob job(27, 100);
  job.drops = [](JobRank from, JobRank to, size_t) { return from + to == 1; };
  job.run(2s);
  for (size_t comm = 0; comm < 100; ++comm) ASSERT_FALSE(job.ledger_of(0, comm).frozen());
}

// To that node all peers are silent, and none will ever answer.
TEST(Courier, EveryAlarmOfANodeThatCanOnlySendGetsOut) {
  using Size = std::tuple<JobRank, size_t, size_t>;
  for (const auto& [nodes, comms, result_bytes] :
       {Size(4, 2, 8), Size(5, 12, 1000), Size(4, 300, 0), Size(16, 8, 8)}) {
    SCOPED_TRACE(testing::Message() << nodes << " nodes, " << comms << " communicators");
    NarrowJob job(nodes, comms, result_bytes, 0);
    job.drops = [](JobRank, JobRank to, size_t bytes) { return to == 2 || bytes > 576; };
    job.run(1600ms);
    for (const JobRank rank : {0, 1, 3}) EXPECT_EQ(job.verdicts_at(rank, 2), comms);
  }
}

TEST(Courier, APausedProcessHasRoomForEveryVerdict) {
  using Size = std::tuple<JobRank, size_t, size_t>;
  for (const auto& [nodes, comms, result_bytes] :
       {Size(4, 1000, 0), Size(8, 100, 64), Size(16, 16, 1000), Size(28, 16, 700),
        Size(64, 8, 8)}) {
    SCOPED_TRACE(testing::Message() << nodes << " nodes, " << comms << " communicators");
    NarrowJob job(nodes, comms, result_bytes);
    expect_verdicts_everywhere(job, nodes, comms);
  }
}

TEST(Courier, OldResultsTakeNoRoom) {
  NarrowJob job(4, 1000, 1000, 0);
  job.run(2s);
  expect_verdicts_everywhere(job, 4, 1000);
}

TEST(Courier, ButReachANodeThatLacksThem) {
  NarrowJob paused(4, 3, 1000);
  paused.run(2s);
  expect_verdicts_everywhere(paused, 4, 3);

  NarrowJob running(5, 3, 1000);
  running.run(2s);
  running.stopped = {2};
  running.run(1500ms);
  for (const JobRank rank : {0, 1, 3, 4}) EXPECT_EQ(running.verdicts_at(rank, 2), 3);
}

TEST(Bundle, GivesBackItsMessagesAndRefusesDamage) {
  std::minstd_rand random;
  std::vector<Bytes> messages{Bytes(600)};
  while (messages.size() < 200) {
    Bytes next = messages.back();
    next.resize(1 + random() % 700);
    for (uint32_t left = random() % 400; left-- > 0;)
      next[random() % next.size()] = std::byte(random());
    messages.push_back(next);
  }
  const std::vector<ByteView> views(messages.begin(), messages.end());
  std::vector<Bytes> found;
  for (std::span<const ByteView> rest = views; !rest.empty();) {
    const Bytes bundle = pack_bundle(rest, 1300);
    ASSERT_LE(bundle.size(), 1300);
    EXPECT_TRUE(unpack_bundle(ByteView(bundle).first(bundle.size() - 1)).empty());
    std::ranges::move(unpack_bundle(bundle), std::back_inserter(found));
  }
  EXPECT_EQ(found, messages);
}

}  // namespace
}  // namespace lc::protocol::recovery
