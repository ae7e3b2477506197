#include "mpi/calls.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "mpi/tally.hpp"

namespace lc::mpi {
namespace {

TEST(Choice, TakesOnlyWhatIsListed) {
  const Choice choice = Choice::parse("allreduce,bcast:4096");
  EXPECT_TRUE(choice.takes(Call::kAllreduce, 1));
  EXPECT_TRUE(choice.takes(Call::kBcast, 4096));
  EXPECT_FALSE(choice.takes(Call::kBcast, 4095));
  EXPECT_FALSE(choice.takes(Call::kReduce, 1LL << 40));
}

TEST(Choice, StartsFromEverythingIfItStartsWithAnExclusion) {
  const Choice choice = Choice::parse("^reduce,bcast:64");
  EXPECT_TRUE(choice.takes(Call::kBarrier, 0));
  EXPECT_FALSE(choice.takes(Call::kReduce, 8));
  EXPECT_FALSE(choice.takes(Call::kBcast, 8));
  EXPECT_FALSE(Choice::parse("^all").takes(Call::kAllreduce, 8));
}

TEST(Choice, RejectsWhatItCannotHonour) {
  for (const char* text : {"alreduce", "bcast,", "bcast:", "bcast:-1", "bcast:4k", "^bcast:8",
                           "all:8", "neighbor_alltoall:8"}) {
    EXPECT_THROW(Choice::parse(text), Error) << text;
  }
}

TEST(Tally, AddsUpRanksThatSawDifferentCalls) {
  Tally first;
  first.count(Call::kBcast, true, Fate::kTaken, "");
  first.count(Call::kAllreduce, false, Fate::kOperation, "MPI_PROD of MPI_INT");
  Tally second;
  second.count(Call::kAllreduce, false, Fate::kOperation, "MPI_PROD of MPI_INT", 2);
  second.count(Call::kAllreduce, false, Fate::kOperation, "MPI_PROD of MPI_LONG");
  Tally total;
  total.add(first.serialise() + Tally().serialise() + second.serialise());
  EXPECT_THAT(
      total.describe(),
      testing::MatchesRegex("latecomer: allreduce +3 passed on: [^(]+.MPI_PROD of MPI_INT.\n"
                            "latecomer: allreduce +1 passed on: [^(]+.MPI_PROD of MPI_LONG.\n"
                            "latecomer: ibcast +1 taken\n"));
}

}  // namespace
}  // namespace lc::mpi
