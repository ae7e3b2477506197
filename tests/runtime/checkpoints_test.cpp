// Without losses. tests/checkpoints has those.

#include "runtime/job.hpp"

namespace lc::test {
namespace {

using testing::HasSubstr;

class Checkpoints : public Job {
 protected:
  static std::vector<double> values_of(const lc_part& part) {
    const std::span values = latecomer::elements_of<double>(part);
    return {values.begin(), values.end()};
  }

  static void expect_own(latecomer::Communicator& ranks, const std::vector<double>& own) {
    const latecomer::Checkpoint checkpoint = ranks.restore();
    EXPECT_EQ(checkpoint.ranks, ranks.size());
    EXPECT_EQ(checkpoint.parts.size(), 1);
    for (const lc_part& part : checkpoint.parts)
      EXPECT_TRUE(part.rank == ranks.rank() && values_of(part) == own);
  }
};

// It is the first, since all tests of a process share its checkpoint.
TEST_F(Checkpoints, ThereIsNoneAtFirst) {
  EXPECT_THROW(std::ignore = comm.restored(), latecomer::Error);
  const latecomer::Checkpoint checkpoint = comm.restore();
  EXPECT_TRUE(checkpoint.ranks == 0 && checkpoint.parts.empty());
}

TEST_F(Checkpoints, PartsOfRandomSizesComeBack) {
  std::minstd_rand random(rank + 1);
  for (int turn = 0; turn < 30; ++turn) {
    const size_t count = turn % 10 == rank ? 524'287 + random() % 3 : random() % 3 * 4000 * turn;
    std::vector<double> own = input_of(rank + turn, count);
    dawdle();
    latecomer::Request request = comm.isave(own);
    std::ranges::fill(own, 0);  // It has been copied.
    if (random() % 2 == 0) request.wait_local();
    EXPECT_EQ(comm.allreduce(1), size);
    request.wait();
    if (turn % 3 != 1) expect_own(comm, input_of(rank + turn, count));
  }
}

TEST_F(Checkpoints, ARestoredPartMayBeSaved) {
  comm.save(input_of(rank, 100'000));
  comm.save(latecomer::elements_of<double>(comm.restore().parts[0]));
  expect_own(comm, input_of(rank, 100'000));
}

TEST_F(Checkpoints, SaveWhatAnEarlierRequestWrites) {
  std::vector<double> data = input_of(rank, 50'000);
  dawdle();
  std::array requests{comm.iallreduce(data, data), comm.isave(data), comm.iallreduce(data, data)};
  for (latecomer::Request& request : requests) request.wait();
  expect_own(comm, total_of(size, 50'000));
}

TEST_F(Checkpoints, FewerRanksGetThePartsOfAll) {
  comm.save(input_of(rank, 1000));
  std::optional<latecomer::Communicator> rest = comm.split(rank == 1 ? -1 : 0, -rank);
  if (!rest) return;
  std::vector<int> times_given(size);
  for (const lc_part& part : rest->restore().parts) {
    EXPECT_EQ(values_of(part), input_of(part.rank, 1000));
    EXPECT_TRUE(part.rank == rank || part.rank == 1);
    ++times_given[part.rank];
  }
  rest->allreduce(times_given, times_given);
  EXPECT_EQ(times_given, std::vector(size, 1));
}

TEST_F(Checkpoints, AMissingPartIsAnErrorThatLosesNothing) {
  comm.save(input_of(rank, 10));
  latecomer::Communicator alone = *comm.split(rank, 0);
  EXPECT_EQ(lc_restore(alone.get()), LC_ERR_CHECKPOINT_LOST);
  EXPECT_THAT(lc_last_error(), HasSubstr("no rank here has a copy"));
  lc_request* request = nullptr;
  ASSERT_EQ(lc_irestore(alone.get(), &request), LC_OK);
  EXPECT_EQ(lc_comm_agree(alone.get()), LC_ERR_CHECKPOINT_LOST);
  EXPECT_EQ(lc_wait(&request), LC_ERR_CHECKPOINT_LOST);
  EXPECT_EQ(lc_comm_agree(alone.get()), LC_OK);
  EXPECT_THROW(std::ignore = alone.restored(), latecomer::Error);
  EXPECT_EQ(lc_save(alone.get(), &rank, sizeof rank), LC_ERR_ARGUMENT);
  EXPECT_THAT(lc_last_error(), HasSubstr("only one of the job's nodes"));
  alone.barrier();
  expect_own(comm, input_of(rank, 10));
}

TEST_F(Checkpoints, ThoseOfTwoHalvesAreNotComparedByTheirCounts) {
  comm.save(input_of(rank, 10));
  latecomer::Communicator half = *comm.split(rank % 2, 0);
  for (int times = 0; times <= rank % 2; ++times) half.save(input_of(rank, 20));
  EXPECT_EQ(lc_restore(comm.get()), LC_ERR_CHECKPOINT_LOST);
  EXPECT_THAT(lc_last_error(), HasSubstr("saved apart"));
  expect_own(half, input_of(rank, 20));
}

// As the same split does after one shrink, and after another.
TEST_F(Checkpoints, FewerRanksThatHaveRestoredOneTakeOverFromIt) {
  if (size < 6) return;
  comm.save(input_of(rank, 10));
  std::ignore = comm.restore();
  for (int left_out = 1; left_out <= 3; ++left_out) {
    std::optional<latecomer::Communicator> rest = comm.split(rank < left_out ? -1 : 0, 0);
    if (!rest) continue;
    std::ignore = rest->restore();
    rest->save(input_of(rank, 10 + left_out));
  }
  for (int times = 0; times < 2; ++times) {
    const latecomer::Checkpoint checkpoint = comm.restore();
    ASSERT_EQ(checkpoint.parts.size(), rank < 3 ? 0 : 1);
    for (const lc_part& part : checkpoint.parts) EXPECT_EQ(values_of(part), input_of(rank, 13));
  }
}

TEST_F(Checkpoints, BadCallsLoseNothing) {
  const std::vector<double> own = input_of(rank, 10);
  comm.save(own);
  EXPECT_EQ(lc_save(comm.get(), nullptr, 1), LC_ERR_ARGUMENT);
  EXPECT_THAT(lc_last_error(), HasSubstr("the part to save is null"));
  EXPECT_EQ(lc_save(comm.get(), own.data(), -1), LC_ERR_ARGUMENT);

  latecomer::Communicator other = comm.dup();
  latecomer::Communicator side = comm.dup();
  if (rank == 0) side.barrier();
  latecomer::Request open = comm.isave(own);
  if (rank != 0) {
    EXPECT_EQ(lc_restore(other.get()), LC_ERR_ARGUMENT);
    EXPECT_THAT(lc_last_error(), HasSubstr("is still open"));
    side.barrier();
  }
  open.wait();
  if (rank == 0) {
    EXPECT_EQ(lc_barrier(other.get()), LC_ERR_FAILED);
  }

  const latecomer::Failed failed =
      failure_of([&] { rank == 0 ? comm.save(input_of(9, 9)) : void(comm.restore()); });
  EXPECT_THAT(failed.what(), testing::AllOf(HasSubstr("called save"), HasSubstr("called restore")));
  expect_own(side, own);
  EXPECT_EQ(lc_barrier(other.get()), LC_ERR_FAILED);
}

}  // namespace
}  // namespace lc::test
