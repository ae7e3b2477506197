#include "mpi/calls.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"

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

}  // namespace
}  // namespace lc::mpi
