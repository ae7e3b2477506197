// Runs as a job, under `latecomer run`. The library tries again after a try that fails, which would
// hide a launcher that spoils most of them.

#include "bootstrap/rejoin_request.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "base/clock.hpp"
#include "bootstrap/variables.hpp"

namespace lc::bootstrap {
namespace {

using namespace std::chrono_literals;

TEST(RejoinRequests, ThatComeOneByOneNeedOnlyOneTry) {
  const JobRank rank = number_variable("RANK", 0, kMaxRanks);
  for (const std::vector<JobRank>& blamed : {std::vector<JobRank>{}, {0}, {1, 2}}) {
    std::this_thread::sleep_for(rank * 50ms);
    const RejoinTry attempt =
        await_all_ranks(/*slow_tries=*/5, monotonic_now() + 60s, {}, {blamed});
    const Bytes record{std::byte{1}};
    std::vector<Bytes> records;
    attempt.exchange->last_allgather(record).for_each(
        [&](JobRank, ByteView each) { records.emplace_back(each.begin(), each.end()); });
    EXPECT_EQ(records, std::vector(attempt.exchange->place().size, record));
  }
}

}  // namespace
}  // namespace lc::bootstrap
