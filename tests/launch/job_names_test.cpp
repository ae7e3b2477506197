// Jobs that have one address and one secret, and must not mix.

#include "launch/jobs.hpp"

namespace lc::testing {
namespace {

using ::testing::HasSubstr;

const std::string kUnnamed = "LATECOMER_JOB= ";

std::string in_allocation(int id, int machines) {
  return fmt::format("{}SLURM_JOB_ID={} SLURM_JOB_NUM_NODES={} ", kPatient, id, machines);
}

std::string in_step(int id, int machines) {
  return in_allocation(7, 2) +
         fmt::format("SLURM_STEP_ID={} SLURM_STEP_NUM_NODES={} ", id, machines);
}

void expect_two_jobs(const std::string& ours, const std::string& theirs) {
  for (const std::string rest : {"-n 1 echo ran", "-n 1 --max-restarts 1 echo ran"}) {
    Job job;
    Command& host = job.launcher(0, 2, rest, ours);
    // On a busy machine, it may give up before it has been heard.
    ASSERT_TRUE(eventually([&] {
      Command& other = job.launcher(1, 2, rest, theirs + "LATECOMER_STARTUP_TIMEOUT=0.5");
      return other.wait() == 0 || other.err().find("another job") != std::string::npos;
    }));
    ASSERT_EQ(host.out(), "");
    EXPECT_EQ(job.launcher(1, 2, rest, ours).wait(), 0);
    EXPECT_EQ(host.wait(), 0) << host.err();
  }
}

TEST(Launchers, OfTwoNamesFormNoJob) {
  expect_two_jobs(in_step(0, 2), in_step(0, 2) + "LATECOMER_JOB=next ");
}

TEST(Launchers, OfTwoAllocationsFormNoJob) {
  expect_two_jobs(in_allocation(7, 2), in_allocation(8, 2));
}

TEST(Launchers, OfTwoStepsFormNoJob) { expect_two_jobs(in_step(0, 2), in_step(1, 2)); }

TEST(Launchers, FormAJobFromAStepEach) {
  Job job;
  job.launcher(0, 2, "-n 1 true", in_step(0, 1));
  job.launcher(1, 2, "-n 1 true", in_step(1, 1));
  job.expect_success();
}

TEST(Restarts, TheNextStepTakesNoPlaceButAReplacementDoes) {
  for (const int machines : {1, 2}) {
    Job job;
    const std::string rest = "-n 1 --max-restarts 1 " + kMeet;
    const std::string slow = "LATECOMER_TIMEOUT=60 ";
    Command& host = job.launcher(0, 2, rest + " 2", slow + in_step(0, 2));
    ASSERT_EQ(job.launcher(1, 2, rest, slow + in_step(0, 2)).wait(), 0);
    ASSERT_TRUE(eventually([&] {
      Command& next = job.launcher(1, 2, rest, in_step(1, 2) + "LATECOMER_STARTUP_TIMEOUT=0.5");
      return next.wait() == 0 || next.err().find("it belongs to another job") != std::string::npos;
    }));
    EXPECT_EQ(job.launcher(1, 2, "--replacement " + rest, slow + in_step(2, machines)).wait(), 0);
    EXPECT_EQ(host.wait(), 0) << host.err();
  }
}

TEST(Launchers, FormAJobFromSmallAllocationsAndFromMachinesInNone) {
  for (const std::string rest : {"-n 1 true", "-n 1 --max-restarts 1 true"}) {
    Job job;
    job.launcher(0, 3, rest, in_allocation(7, 3));
    job.launcher(1, 3, rest, in_allocation(8, 1));
    job.launcher(2, 3, rest);
    job.expect_success();
  }
}

TEST(Restarts, AReplacementTakesThePlaceFromAnotherAllocation) {
  Job job;
  const std::string rest = "-n 1 --max-restarts 1 " + kMeet;
  const std::string variables =
      kPatient + "LATECOMER_TIMEOUT=60 SLURM_JOB_NUM_NODES=2 SLURM_JOB_ID=";
  Command& host = job.launcher(0, 2, rest + " 2", variables + "7");
  ASSERT_EQ(job.launcher(1, 2, rest, variables + "7").wait(), 0);
  EXPECT_EQ(job.launcher(1, 2, "--replacement " + rest, variables + "8").wait(), 0);
  EXPECT_EQ(host.wait(), 0);
}

TEST(JobNames, WithoutOneNothingStarts) {
  // Neither torchrun's default id, nor an allocation, nor a step for one machine is a name.
  for (const std::string& variables :
       {kPatient, kPatient + "TORCHELASTIC_RUN_ID=none LOCAL_WORLD_SIZE=1", in_step(0, 1)}) {
    Job job;
    for (const int member : {0, 1}) {
      job.launcher(member, 2, "-n 1 true", kUnnamed + variables);
      job.launcher(member, 2, "-n 1 --max-restarts 1 true", kUnnamed + variables);
      job.rank(member, 2, kUnnamed + variables);
    }
    job.expect_all_to_fail_with("export LATECOMER_JOB=");
  }
}

TEST(JobNames, AStepIsNoneWithoutItsAllocation) {
  Job job;
  for (const int rank : {0, 1}) {
    job.rank(rank, 2, kUnnamed + "SLURM_JOB_ID= SLURM_STEP_ID=0 SLURM_STEP_NUM_TASKS=2");
  }
  job.expect_all_to_fail_with("export LATECOMER_JOB=");
}

TEST(JobNames, NorDoesAReplacement) {
  Job job;
  job.launcher(1, 2, "-n 1 --max-restarts 1 --replacement true", kUnnamed + kPatient);
  job.expect_all_to_fail_with("set LATECOMER_JOB as on the other machines");
}

TEST(JobNames, RanksMeetOnlyIfEveryPartAgrees) {
  const std::string step = "SLURM_JOB_ID=7 SLURM_STEP_ID=0 SLURM_STEP_NUM_TASKS=2 ";
  const std::string ours = kPatient + step + "TORCHELASTIC_RUN_ID=a ";
  Job job;
  Command& host = job.rank(0, 2, ours);
  for (const char* part : {"LATECOMER_JOB=next", "LATECOMER_JOB=", "TORCHELASTIC_RUN_ID=b",
                           "SLURM_JOB_ID=8", "SLURM_STEP_ID=1", "SLURM_RESTART_COUNT=1"}) {
    Command& other = job.rank(1, 2, ours + part);
    ASSERT_GT(other.wait(), 0) << part;
    EXPECT_THAT(other.err(), HasSubstr("another job"));
  }
  EXPECT_EQ(job.rank(1, 2, ours).wait(), 0);
  EXPECT_EQ(host.wait(), 0) << host.err();
}

TEST(JobNames, WhatHasStartedAllRanksNamesThem) {
  for (const char* starter :
       {"SLURM_JOB_ID=7 SLURM_STEP_ID=0 SLURM_STEP_NUM_TASKS=4", "TORCHELASTIC_RUN_ID=a",
        "TORCHELASTIC_RUN_ID=none LOCAL_WORLD_SIZE=4",
        "SLURM_JOB_ID=7 SLURM_STEP_ID=0 SLURM_STEP_NUM_TASKS=2 GROUP_WORLD_SIZE=2"}) {
    Job job;
    for (int rank = 0; rank < 4; ++rank) job.rank(rank, 4, kUnnamed + starter);
    job.expect_success();
  }
}

TEST(JobNames, AJobThatOnlySlurmNamesTakesReplacementsOfItsAllocationAlone) {
  Job job;
  const std::string rest = "-n 1 --max-restarts 1 sh -c '$0 $TIMES' " + kMeet;
  const std::string ours = kUnnamed + "LATECOMER_TIMEOUT=60 LATECOMER_STAGE=all TIMES=1 ";
  Command& host = job.launcher(0, 2, rest, ours + in_step(0, 2) + "TIMES=2");
  ASSERT_EQ(job.launcher(1, 2, rest, ours + in_step(0, 2)).wait(), 0);
  const auto replace = [&](const char* variables) -> Command& {
    return job.launcher(1, 2, "--replacement " + rest, ours + in_step(1, 1) + variables);
  };
  ASSERT_TRUE(eventually([&] {
    Command& other = replace("SLURM_JOB_ID=8 LATECOMER_STARTUP_TIMEOUT=0.5");
    return other.wait() > 0 && other.err().find("need SLURM_JOB_ID=7") != std::string::npos;
  }));
  EXPECT_EQ(replace("").wait(), 0);
  EXPECT_EQ(host.wait(), 0) << host.err();
}

}  // namespace
}  // namespace lc::testing
