#include "mpi/calls.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "mpi/call_counts.hpp"

namespace lc::mpi {
namespace {

// For a choice by name, which holds in every case.
bool takes(const Choice& choice, Call call, int64_t bytes) {
  const Disposition disposition = choice.disposition(call, Case::kExactSum, bytes);
  EXPECT_EQ(choice.disposition(call, Case::kOneNode, bytes), disposition);
  EXPECT_EQ(choice.disposition(call, Case::kSeveralNodes, bytes), disposition);
  return disposition == Disposition::kTaken;
}

TEST(Choice, AutoTakesEverySumButNoShortBroadcastBetweenNodes) {
  const Choice choice = Choice::parse("auto");
  for (const Call call :
       {Call::kAllreduce, Call::kReduce, Call::kReduceScatter, Call::kReduceScatterBlock})
    EXPECT_EQ(choice.disposition(call, Case::kExactSum, 0), Disposition::kTaken);
  EXPECT_EQ(choice.disposition(Call::kBcast, Case::kSeveralNodes, 792), Disposition::kSlower);
}

TEST(Choice, AutoCanBeAmended) {
  const Choice choice = Choice::parse("auto,bcast,^reduce");
  EXPECT_EQ(choice.disposition(Call::kBcast, Case::kSeveralNodes, 792), Disposition::kTaken);
  EXPECT_EQ(choice.disposition(Call::kReduce, Case::kExactSum, 8), Disposition::kNotChosen);
  EXPECT_EQ(choice.disposition(Call::kBarrier, Case::kSeveralNodes, 0), Disposition::kSlower);
}

TEST(Choice, TakesOnlyWhatIsListed) {
  const Choice choice = Choice::parse("allreduce,bcast:4096");
  EXPECT_TRUE(takes(choice, Call::kAllreduce, 1));
  EXPECT_TRUE(takes(choice, Call::kBcast, 4096));
  EXPECT_FALSE(takes(choice, Call::kBcast, 4095));
  EXPECT_FALSE(takes(choice, Call::kReduce, 1LL << 40));
}

TEST(Choice, StartsFromEverythingIfItStartsWithAnExclusion) {
  const Choice choice = Choice::parse("^reduce,bcast:64");
  EXPECT_TRUE(takes(choice, Call::kBarrier, 0));
  EXPECT_FALSE(takes(choice, Call::kReduce, 8));
  EXPECT_FALSE(takes(choice, Call::kBcast, 8));
  EXPECT_FALSE(takes(Choice::parse("^all"), Call::kAllreduce, 8));
}

TEST(Choice, RejectsWhatItCannotHonour) {
  for (const char* text : {"alreduce", "bcast,", "bcast:", "bcast:-1", "bcast:4k", "^bcast:8",
                           "all:8", "auto:8", "^auto", "neighbor_alltoall:8"}) {
    EXPECT_THROW(Choice::parse(text), Error) << text;
  }
}

TEST(CallCounts, AddsUpRanksThatSawDifferentCalls) {
  CallCounts first;
  first.count(Call::kBcast, true, Disposition::kTaken, "");
  first.count(Call::kAllreduce, false, Disposition::kOperation, "MPI_PROD of MPI_INT");
  CallCounts second;
  second.count(Call::kAllreduce, false, Disposition::kOperation, "MPI_PROD of MPI_INT", 2);
  second.count(Call::kAllreduce, false, Disposition::kOperation, "MPI_PROD of MPI_LONG");
  CallCounts total;
  total.add(first.serialise() + CallCounts().serialise() + second.serialise());
  EXPECT_THAT(
      total.describe(),
      testing::MatchesRegex("latecomer: allreduce +3 passed on: [^(]+.MPI_PROD of MPI_INT.\n"
                            "latecomer: allreduce +1 passed on: [^(]+.MPI_PROD of MPI_LONG.\n"
                            "latecomer: ibcast +1 taken\n"));
}

}  // namespace
}  // namespace lc::mpi
