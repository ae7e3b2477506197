// Our ranks under other projects' launchers, and their programs under ours.

#include <csignal>
#include <filesystem>

#include "launch/jobs.hpp"

namespace lc::testing {
namespace {

using namespace ::testing;

constexpr int kSkipped = 77;

class UnderLauncher : public TestWithParam<std::pair<const char*, const char*>> {};

TEST_P(UnderLauncher, RanksMeetTwiceWithNothingConfigured) {
  const std::string launcher = GetParam().second;
  Command job(fmt::format("command -v {} || exit {}; exec " WITH_OPEN_INPUT "{} -n 3 {} 2",
                          launcher.substr(0, launcher.find(' ')), kSkipped, launcher, kMeet));
  if (job.wait() == kSkipped) GTEST_SKIP() << "not available here: " << job.err();
  EXPECT_EQ(job.wait(), 0) << job.err();
  const Views views = Views().add(job);
  EXPECT_EQ(views.places, places_of({0, 0, 0}, 2));
  EXPECT_THAT(views.ips, Each("127.0.0.1"));
  EXPECT_THAT(views.keys, SizeIs(2));
}

INSTANTIATE_TEST_SUITE_P(
    , UnderLauncher,
    Values(std::pair("mpich", "mpiexec.mpich"), std::pair("mpich_port", "mpiexec.mpich -pmi-port"),
#ifdef HAVE_PMIX
           std::pair("openmpi", "mpirun.openmpi --allow-run-as-root --oversubscribe"),
           // Each passes on the variables of the one around it.
           std::pair("openmpi_in_mpich",
                     "mpiexec.mpich -n 1 mpirun.openmpi --allow-run-as-root --oversubscribe"),
           std::pair("mpich_in_openmpi",
                     "mpirun.openmpi --allow-run-as-root -n 1 " WITH_OPEN_INPUT "mpiexec.mpich"),
           std::pair("mpich_port_in_openmpi",
                     "mpirun.openmpi --allow-run-as-root -n 1 " WITH_OPEN_INPUT
                     "mpiexec.mpich -pmi-port"),
           std::pair("slurm_pmix", WITH_SLURM " srun --mpi=pmix"),
#endif
           std::pair("mpich_port_in_mpich",
                     "mpiexec.mpich -n 1 " WITH_OPEN_INPUT "mpiexec.mpich -pmi-port"),
           std::pair("slurm_pmi2", WITH_SLURM " srun --mpi=pmi2"),
           std::pair("slurm_port", WITH_SLURM
                     " env LATECOMER_SECRET=ours MASTER_ADDR=localhost MASTER_PORT=7000 srun")),
    [](const auto& test) { return test.param.first; });

TEST(UnderSlurm, RanksRefuseToRunAloneWhenItOffersNoPmi) {
  Command job(WITH_SLURM " srun --mpi=none -n 2 " + kMeet);
  if (job.wait() == kSkipped) GTEST_SKIP() << "not available here: " << job.err();
  EXPECT_GT(job.wait(), 0);
  EXPECT_THAT(job.err(), HasSubstr("SLURM_STEP_NUM_TASKS=2 says that this process is not alone"));
}

TEST(UnderSlurm, RanksShareOneSessionWithMpiWhicheverBeginsFirst) {
  const std::string program = TEST_PROGRAMS "/mpi_program_mpich";
  if (!std::filesystem::exists(program)) GTEST_SKIP() << "MPICH is not installed";
  for (const char* way : {"latecomer", "first"}) {
    Command job(fmt::format("{} srun --mpi=pmi2 -n 2 {} {} {}", WITH_SLURM, program, way,
                            LATECOMER_LIBRARY));
    if (job.wait() == kSkipped) GTEST_SKIP() << "not available here: " << job.err();
    EXPECT_EQ(job.wait(), 0) << way << ": " << job.err();
  }
}

TEST(UnderMpiexec, ARankThatNeverJoinsEndsTheJob) {
  if (Command("command -v mpiexec.mpich").wait() != 0) GTEST_SKIP() << "MPICH is not installed";
  Command job("LATECOMER_STARTUP_TIMEOUT=1 mpiexec.mpich -n 1 " + kMeet + " : -n 1 sleep 1000");
  EXPECT_GT(job.wait(), 0);
  EXPECT_THAT(job.err(), HasSubstr("did not answer within the start-up timeout"));
}

class MpichWithLatecomer : public TestWithParam<const char*> {
 protected:
  void SetUp() override {
    if (!std::filesystem::exists(program_)) GTEST_SKIP() << "MPICH is not installed";
  }

  std::string line(const char* way) const {
    return fmt::format("exec mpiexec.mpich {} -n 2 {} {} {}", GetParam(), program_, way,
                       LATECOMER_LIBRARY);
  }

  const std::string program_ = TEST_PROGRAMS "/mpi_program_mpich";
};

TEST_P(MpichWithLatecomer, ARankThatGivesUpEndsTheJob) {
  Command job(line("exit"));
  EXPECT_GT(job.wait(), 0);
  EXPECT_THAT(job.lines(), Contains("rank 1/2 beside 2"));
}

TEST_P(MpichWithLatecomer, MpiMayBeginAndEndAtAnyTime) {
  for (const char* way : {"latecomer", "late", "first"}) {
    Command job(line(way));
    EXPECT_EQ(job.wait(), 0) << way << job.out() << job.err();
  }
}

INSTANTIATE_TEST_SUITE_P(, MpichWithLatecomer, Values("", "-pmi-port"),
                         [](const auto& test) { return test.index == 0 ? "descriptor" : "port"; });

TEST(TwoJobs, NeverNameTheSameFileForAWindow) {
  const std::string program = TEST_PROGRAMS "/mpi_program_openmpi";
  if (!std::filesystem::exists(program)) GTEST_SKIP() << "Open MPI is not installed";
  // Also where the user has chosen the folder, or a launcher above has.
  for (const std::string& before :
       {std::string(), std::string("env OMPI_MCA_osc_sm_backing_directory=/tmp "),
        kRun + "-n 1 "}) {
    Command jobs(fmt::format("OMPI_MCA_btl=self,vader {0}sh -c '{1} && {1}'", before,
                             kRun + "-n 2 " + program + " windows"));
    ASSERT_EQ(jobs.wait(), 0) << jobs.err();
    std::vector<std::string> files = jobs.lines();
    std::erase_if(files, [](const std::string& line) { return !line.starts_with("file "); });
    EXPECT_THAT(files, AllOf(SizeIs(Ge(2)), Each(HasSubstr("/latecomer-"))));
    EXPECT_THAT(std::set(files.begin(), files.end()), SizeIs(files.size()));
  }
}

TEST(TwoJobs, HaveDifferentNamesAndKeysThatAllTheirMachinesShare) {
  const std::string ask =
      "-n 1 bash -c 'echo cmd=get_my_kvsname >&$PMI_FD; head -n 1 <&$PMI_FD; "
      "echo $OMPI_MCA_orte_precondition_transports'";
  std::set<std::string> answers;
  for (int i = 0; i < 2; ++i) {
    Job job;
    const Command& first = job.launcher(0, 2, ask);
    const Command& second = job.launcher(1, 2, "--label none " + ask);
    job.expect_success();
    Command alone(kRun + ask);
    ASSERT_EQ(alone.wait(), 0);
    EXPECT_EQ(first.out(), second.out());
    for (const auto& lines : {first.lines(), alone.lines()})
      answers.insert(lines.begin(), lines.end());
  }
  EXPECT_THAT(answers, SizeIs(8));
}

class MpiProgram : public TestWithParam<const char*> {
 protected:
  void SetUp() override {
    if (!std::filesystem::exists(program_)) GTEST_SKIP() << "that MPI is not installed";
  }

  const std::string program_ = fmt::format("{}/mpi_program_{}", TEST_PROGRAMS, GetParam());
  const std::string loopback_ = "OMPI_MCA_btl_tcp_if_include=lo UCX_TLS=self,sm ";
  Job job_;
};

TEST_P(MpiProgram, RunsAcrossLaunchersAndEmulatedNodes) {
  const Command& first = job_.launcher(0, 2, "-n 3 --emulate-nodes 2 " + program_, loopback_);
  const Command& second = job_.launcher(1, 2, "-n 2 " + program_, loopback_);
  job_.expect_success();
  EXPECT_THAT(first.lines(), UnorderedElementsAre("rank 0/5 beside 2", "[1] rank 1/5 beside 2",
                                                  "[2] rank 2/5 beside 1"));
  EXPECT_THAT(second.lines(),
              UnorderedElementsAre("[3] rank 3/5 beside 2", "[4] rank 4/5 beside 2"));
}

TEST_P(MpiProgram, AnAbortEndsEveryNodeWithItsCode) {
  Command& first = job_.launcher(0, 2, "-n 1 " + program_ + " abort", loopback_);
  job_.launcher(1, 2, "-n 2 " + program_ + " abort", loopback_);
  job_.expect_all_to_fail_with("ending the job: rank 2 called MPI_Abort");
  EXPECT_EQ(first.wait(), 7);
}

TEST_P(MpiProgram, ACrashEndsEveryNode) {
  const std::string variables = loopback_ + "LATECOMER_TIMEOUT=0.1";
  job_.launcher(0, 2, "-n 1 " + program_ + " crash", variables);
  job_.launcher(1, 2, "-n 2 " + program_ + " crash", variables);
  job_.expect_all_to_fail_with("rank 2 .* killed by SIGKILL before MPI_Finalize");
}

TEST_P(MpiProgram, ARankThatNeverStartsMpiEndsTheJob) {
  job_.launcher(0, 2, "-n 2 " + program_, loopback_);
  job_.launcher(1, 2, "-n 2 sh -c '[ $RANK = 3 ] || exec " + program_ + "'", loopback_);
  job_.expect_all_to_fail_with("MPI is waiting for all ranks, but rank 3");
}

TEST_P(MpiProgram, ItsFilesGoEvenIfTheLauncherIsKilled) {
  const Command job(
      fmt::format("{} exec {} -n 1 sh -c '{}; echo $OMPI_MCA_orte_tmpdir_base; sleep 1000'",
                  loopback_, kRun, program_));
  ASSERT_TRUE(eventually([&] { return job.lines().size() == 2; }));
  const std::filesystem::path folder = job.lines().back();
  ASSERT_TRUE(exists(folder));
  ::kill(job.pid(), SIGKILL);
  EXPECT_TRUE(eventually([&] { return !exists(folder.parent_path()); }));
}

INSTANTIATE_TEST_SUITE_P(, MpiProgram, Values("openmpi", "mpich"),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace lc::testing
