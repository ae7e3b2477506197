// Recovery among more nodes than the committee has seats.

#include "recovery/narrow_job.hpp"

namespace lc::protocol::recovery {
namespace {

// Their heartbeats alone come to 12 datagrams in a millisecond.
TEST(ManyNodes, ThatShareFewCoresHaveTheVerdictInTime) {
  NarrowJob job(200, 1);
  job.most_datagrams_in_a_ms = 30;
  job.stopped = {100};
  job.run(2s);
  size_t verdicts = 0;
  for (JobRank rank = 0; rank < 200; ++rank) verdicts += job.verdicts_at(rank, 100);
  EXPECT_EQ(verdicts, 199);
}

TEST(ManyNodes, SayLittleWhileTheRollCallWaits) {
  NarrowJob job(64, 1);
  job.stopped = {10, 11};
  job.at(0).raise(mix(0), {LC_CAUSE_LOST, {10}}, 300ms);
  job.run(400ms);
  job.datagrams = 0;
  job.run(250ms);
  EXPECT_LE(job.datagrams, 64 * 100);
}

}  // namespace
}  // namespace lc::protocol::recovery
