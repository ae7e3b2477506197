// Launchers inside launchers, and variables that one has left behind for another.

#include "launch/jobs.hpp"

namespace lc::testing {
namespace {

using namespace ::testing;

const std::string kLeftOver = "RANK=0 WORLD_SIZE=1 MASTER_ADDR=localhost MASTER_PORT=29500 ";
// As torchrun starts a worker. `true` keeps the shell from becoming it.
const std::string kTorchrun =
    R"(sh -c 'TORCHELASTIC_RUN_ID=none )" + kLeftOver + R"("$@"; true' sh )";

void expect_refusal(const std::string& line) {
  Command job(line);
  job.wait();
  EXPECT_THAT(Views().add(job).places, IsEmpty()) << line;
  EXPECT_THAT(job.err(), HasSubstr("says that this process is not alone")) << line;
}

void expect_jobs_of_one(const std::string& line, int jobs) {
  Command job(line);
  EXPECT_EQ(job.wait(), 0) << line << job.err();
  EXPECT_EQ(Views().add(job).places, places_of({0}, jobs)) << line;
}

TEST(JobOfOne, IsRefusedIfAnyOtherLauncherSaysMore) {
  for (const std::string one : {kLeftOver.c_str(), "RANK=0 WORLD_SIZE=1 ", "WORLD_SIZE=1 "}) {
    for (const char* more : {"PMI_SIZE=3 ", "OMPI_COMM_WORLD_SIZE=3 ", "MV2_COMM_WORLD_SIZE=3 ",
                             "SLURM_STEP_NUM_TASKS=3 "}) {
      expect_refusal(one + more + kMeet);
    }
  }
  expect_refusal(kLeftOver + "PMIX_RANK=1 " + kMeet);
  expect_refusal("PMI_SIZE=1 SLURM_STEP_NUM_TASKS=3 " + kMeet);
  expect_refusal("MASTER_ADDR=localhost SLURM_PROCID=0 SLURM_STEP_NUM_TASKS=1 PMI_SIZE=3 " + kMeet);
}

TEST(JobOfOne, NeedsNoMoreThanAnAllocationThatIsLarger) {
  expect_jobs_of_one(kLeftOver + "SLURM_NTASKS=4 " + kMeet, 1);
  expect_jobs_of_one("SLURM_NTASKS=4 SLURM_STEP_NUM_TASKS=1 " + kMeet, 1);
  expect_jobs_of_one("SLURM_STEP_NUM_TASKS=4 " + kRun + "-n 1 " + kMeet, 1);
}

TEST(JobOfOne, MayBeAskedForByAScriptThatAnotherLauncherStarted) {
  expect_jobs_of_one("SLURM_STEP_NUM_TASKS=4 sh -c 'WORLD_SIZE=1 " + kMeet + "; true'", 1);
}

TEST(JobOfOne, IsRefusedIfOurRanksEnvironmentWasCleared) {
  expect_refusal(kRun + "-n 2 env -i " + kMeet);
  expect_refusal(kRun + "-n 2 env -i MEET_ALONE=1 " + kMeet);
  expect_jobs_of_one(kRun + "-n 1 env -i " + kMeet, 1);
  expect_jobs_of_one(kRun + "-n 2 " + kRun + "-n 1 env -i " + kMeet, 2);
}

TEST(JobOfOne, NeedNotSeeOurLauncher) {
  const std::string container = "unshare --pid --fork --mount-proc ";
  if (Command(container + "true").wait() != 0) GTEST_SKIP() << "needs root";
  expect_jobs_of_one("SLURM_STEP_NUM_TASKS=4 OMPI_COMM_WORLD_SIZE=4 PMI_PORT=elsewhere:1 " + kRun +
                         "-n 1 " + container + kMeet,
                     1);
}

class OtherLauncher : public TestWithParam<std::pair<const char*, const char*>> {
 protected:
  void SetUp() override {
    // MPICH's launcher can die of SIGPIPE if a rank ends before its input does.
    if (Command(launcher_ + " -n 1 cat").wait() != 0) GTEST_SKIP() << "not available here";
  }

  const std::string launcher_ = GetParam().second;
  const std::string three_ = WITH_OPEN_INPUT + launcher_ + " -n 3 ";
};

TEST_P(OtherLauncher, IsNotSplitByVariablesThatWereLeftOver) {
  expect_refusal(kLeftOver + three_ + kMeet);
}

TEST_P(OtherLauncher, IsNotSplitByAJobOfOneAroundIt) {
  expect_refusal(kTorchrun + three_ + kMeet);
  for (const char* options : {"-n 1 ", "-n 1 --max-restarts 1 "}) {
    Command job(kRun + options + three_ + kMeet);
    EXPECT_GT(job.wait(), 0);
    EXPECT_THAT(Views().add(job).places, IsEmpty());
  }
}

TEST_P(OtherLauncher, MayStartLaunchersOfOneRank) {
  expect_jobs_of_one(three_ + kTorchrun + kMeet, 3);
  expect_jobs_of_one(kLeftOver + three_ + kRun + "-n 1 " + kMeet, 3);
  expect_jobs_of_one(three_ + kRun + "-n 1 --max-restarts 1 " + kMeet, 3);
}

TEST_P(OtherLauncher, IsNotSplitByACallerThatBelievesWhatWasLeftOver) {
  expect_refusal("MEET_ALONE=1 " + kLeftOver + three_ + kMeet);
  expect_refusal("MEET_ALONE=1 " + kTorchrun + three_ + kMeet);
}

TEST_P(OtherLauncher, MayStartCallersThatAreAloneOnPurpose) {
  const std::string three = "MEET_ALONE=1 " + three_;
  expect_jobs_of_one(three + kMeet, 3);
  expect_jobs_of_one(three + "sh -c '" + kLeftOver + kMeet + "; true'", 3);
  expect_jobs_of_one(kLeftOver + three + kTorchrun + kMeet, 3);
  expect_jobs_of_one(kLeftOver + three + kRun + "-n 1 " + kMeet, 3);
}

INSTANTIATE_TEST_SUITE_P(
    , OtherLauncher,
    Values(std::pair("mpich", "mpiexec.mpich"), std::pair("mpich_port", "mpiexec.mpich -pmi-port"),
           std::pair("openmpi", "mpirun.openmpi --allow-run-as-root --oversubscribe")),
    [](const auto& test) { return test.param.first; });

}  // namespace
}  // namespace lc::testing
