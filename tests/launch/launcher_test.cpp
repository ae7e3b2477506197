// `latecomer run` on one machine.

#include <fcntl.h>

#include <csignal>
#include <fstream>

#include "launch/jobs.hpp"

namespace lc::testing {
namespace {

using namespace ::testing;

bool is_gone(const std::string& pid) {
  std::string stat;
  return !std::getline(std::ifstream("/proc/" + pid + "/stat"), stat) ||
         stat.find(") Z ") != std::string::npos;
}

bool await_lines(const Command& command, size_t count) {
  return eventually([&] { return command.lines().size() >= count; });
}

TEST(Launcher, EmulatedNodesAreRaggedBlocksOnLoopback) {
  Command job(kRun + "-n 7 --emulate-nodes 3 -- " + kMeet);
  ASSERT_EQ(job.wait(), 0) << job.err();
  const Views views = Views().add(job);
  EXPECT_EQ(views.places, places_of({0, 0, 0, 1, 1, 2, 2}));
  EXPECT_THAT(views.ips, Each("127.0.0.1"));
  EXPECT_THAT(views.keys, SizeIs(1));
}

TEST(Launcher, EveryMeetingHasAFreshKeyEvenUnderOneSecret) {
  Command job(fmt::format("LATECOMER_SECRET=s {0} -n 3 sh -c '{1} 2 && {1}'", kRun, kMeet));
  ASSERT_EQ(job.wait(), 0) << job.err();
  EXPECT_EQ(Views().add(job).places, places_of({0, 0, 0}, 3));
  EXPECT_THAT(Views().add(job).keys, SizeIs(3));
}

TEST(Launcher, RanksAreToldTheirPlace) {
  Command job(kRun +
              "-n 3 --emulate-nodes 2 --ports 5-9 sh -c 'echo $RANK $WORLD_SIZE $LOCAL_RANK "
              "$LOCAL_WORLD_SIZE $NODE_RANK $LATECOMER_PORTS'");
  ASSERT_EQ(job.wait(), 0);
  EXPECT_THAT(job.lines(),
              UnorderedElementsAre("0 3 0 2 0 5-9", "[1] 1 3 1 2 0 5-9", "[2] 2 3 0 1 1 5-9"));
}

TEST(Launcher, ArgumentsArriveVerbatim) {
  for (const char* separator : {" ", " -- "}) {
    Command job(kRun + "-n 1" + separator + "printf '<%s>' -n '' '[a,b]' -- run ++ --help");
    ASSERT_EQ(job.wait(), 0);
    EXPECT_EQ(job.out(), "<-n><><[a,b]><--><run><++><--help>");
  }
}

TEST(Launcher, OnlyRankZeroReadsStandardInput) {
  Command job("echo hello | " + kRun + "-n 3 --label all cat");
  ASSERT_EQ(job.wait(), 0);
  EXPECT_EQ(job.out(), "[0] hello\n");
}

TEST(Launcher, LinesNeverMixAndNoneIsLost) {
  Command job(kRun +
              "-n 4 --label none sh -c 'yes $RANK$RANK$RANK$RANK$RANK$RANK | head -n 50000'");
  ASSERT_EQ(job.wait(), 0);
  std::map<std::string, int> counts;
  for (const std::string& line : job.lines()) ++counts[line];
  EXPECT_THAT(counts, AllOf(SizeIs(4), Each(Pair(SizeIs(6), 50000))));
}

TEST(Launcher, UnfinishedLinesStayApart) {
  Command job(kRun + "-n 2 printf tail");
  ASSERT_EQ(job.wait(), 0);
  EXPECT_THAT(job.lines(), UnorderedElementsAre("tail", "[1] tail"));
}

TEST(Launcher, AProgressBarShowsWhileItRuns) {
  const Command job(kRun + R"(-n 1 sh -c 'printf "1%%\r" >&2; sleep 1000')");
  EXPECT_TRUE(eventually([&] { return job.err() == "1%\r"; }));
}

TEST(Launcher, RanksNoticeWhenTheReaderHasGone) {
  Command job(kRun + "-n 2 --label none yes | head -n 1");
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(job.err(), HasSubstr("SIGPIPE"));
}

TEST(Launcher, SurvivorsOutliveAFailureWhichDecidesTheExitCode) {
  Command job(kRun + "-n 3 --label none sh -c '[ $RANK = 1 ] && kill -KILL $$; " + kMeet +
              "; echo survived; exit 5'");
  EXPECT_EQ(job.wait(), 128 + SIGKILL);
  EXPECT_THAT(job.lines(), ElementsAre("survived", "survived"));
  EXPECT_THAT(job.err(), ContainsRegex("latecomer: rank 1 .pid [0-9]+ on .+. killed by SIGKILL"));
  EXPECT_THAT(job.err(), HasSubstr("ranks 0, 2 exited with status 5"));
}

TEST(Launcher, ARankThatEndsEarlyFailsTheOthersAtOnce) {
  Command job(kPatient + kRun + "-n 3 sh -c '[ $RANK = 2 ] || " + kMeet + "'");
  EXPECT_GT(job.wait(), 0);
  EXPECT_THAT(job.err(), ContainsRegex("the job cannot form: rank 2 .* exited with status 0"));
}

TEST(Launcher, ARankThatNeverJoinsIsNamed) {
  const Command job("LATECOMER_STARTUP_TIMEOUT=1 " + kRun +
                    "-n 3 sh -c '[ $RANK = 0 ] || sleep 1000; " + kMeet + "'");
  EXPECT_TRUE(eventually([&] { return job.err().find("ranks 1-2 did not") != std::string::npos; }));
}

TEST(Launcher, ARankLeftStoppedIsKilledEvenInsideAScript) {
  Command job(kRun + "-n 2 --grace 0.2 sh -c '[ $RANK = 0 ] && " + kWaitsInVain +
              R"(; [ $RANK = 0 ] || sh -c "kill -STOP \$\$"; true')");
  EXPECT_EQ(job.wait(), 128 + SIGKILL);
  EXPECT_THAT(job.err(), HasSubstr("left stopped: rank 1"));
}

TEST(Launcher, AJobThatIsStoppedAsAWholeCanBeResumed) {
  Command job(kRun + "-n 2 --grace 0 --label none sh -c 'echo $$; kill -STOP $$'");
  ASSERT_TRUE(await_lines(job, 2));
  ::usleep(500'000);
  for (const std::string& pid : job.lines()) {
    EXPECT_FALSE(is_gone(pid));
  }
  EXPECT_TRUE(eventually([&] {
    ::kill(-job.pid(), SIGCONT);
    return std::ranges::all_of(job.lines(), is_gone);
  }));
  EXPECT_EQ(job.wait(), 0);
}

TEST(Launcher, SignalsArePassedOn) {
  Command job("exec " + kRun +
              "-n 2 --grace 1000 --label none sh -c 'trap \"echo usr1\" USR1; "
              "trap \"echo term; exit 0\" TERM; echo ready; while :; do sleep 0.05; done'");
  ASSERT_TRUE(await_lines(job, 2));
  ::kill(job.pid(), SIGUSR1);
  ASSERT_TRUE(await_lines(job, 4));
  ::kill(job.pid(), SIGTERM);
  EXPECT_EQ(job.wait(), 128 + SIGTERM);
  EXPECT_THAT(job.lines(), ElementsAre("ready", "ready", "usr1", "usr1", "term", "term"));
}

TEST(Launcher, AProgramKeepsItsGraceWhenTheSignalHasEndedItsScript) {
  Command job("exec " + kRun + R"(-n 1 --grace 1000 sh -c 'sh -c "$0"; true' '
      trap "sleep 0.3; echo saved; exit" TERM; echo ready; while :; do sleep 0.05; done')");
  ASSERT_TRUE(await_lines(job, 1));
  ::kill(job.pid(), SIGTERM);
  EXPECT_EQ(job.wait(), 128 + SIGTERM);
  EXPECT_THAT(job.lines(), ElementsAre("ready", "saved"));
}

TEST(Launcher, RanksThatIgnoreASignalAreKilled) {
  Command job("exec " + kRun + "-n 2 --grace 0.1 sh -c 'trap \"\" INT; echo ready; sleep 1000'");
  ASSERT_TRUE(await_lines(job, 2));
  ::kill(job.pid(), SIGINT);
  EXPECT_EQ(job.wait(), 128 + SIGINT);
  EXPECT_THAT(job.err(), HasSubstr("ranks 0-1 killed by SIGKILL"));
}

TEST(Launcher, RankZeroHasTheTerminalAndOnlyASecondCtrlCKills) {
  const Fd keyboard(::posix_openpt(O_RDWR | O_NOCTTY | O_CLOEXEC));
  ASSERT_EQ(::unlockpt(keyboard.get()), 0);
  Command job(fmt::format(
      "exec setsid --wait --ctty {} -n 1 --grace 1000 sh -c 'trap \"echo interrupted >&2\" INT; "
      "[ -t 1 ] && read line && echo $line >&2; while :; do sleep 0.05; done' <>{} >&0",
      kRun, ::ptsname(keyboard.get())));
  const auto type = [&](std::string_view keys, const std::string& expected) {
    return ::write(keyboard.get(), keys.data(), keys.size()) > 0 &&
           eventually([&] { return job.err() == expected; });
  };
  EXPECT_TRUE(type("hello\n", "hello\n"));
  EXPECT_TRUE(type("\003", "hello\ninterrupted\n"));
  ::usleep(200'000);
  EXPECT_EQ(job.err(), "hello\ninterrupted\n");
  // Repeated, because two that come before the launcher has looked count as one.
  EXPECT_TRUE(eventually([&] {
    std::ignore = ::write(keyboard.get(), "\003", 1);
    return job.err().find("SIGKILL") != std::string::npos;
  }));
}

TEST(Launcher, CtrlCReachesARankInAProcessGroupOfItsOwn) {
  const Fd keyboard(::posix_openpt(O_RDWR | O_NOCTTY | O_CLOEXEC));
  ASSERT_EQ(::unlockpt(keyboard.get()), 0);
  Command job(
      fmt::format("exec setsid --wait --ctty {} -n 1 --grace 20 setsid sh -c 'trap \"exit 7\" INT; "
                  "echo ready; while :; do sleep 0.05; done' <>{}",
                  kRun, ::ptsname(keyboard.get())));
  ASSERT_TRUE(await_lines(job, 1));
  ASSERT_EQ(::write(keyboard.get(), "\003", 1), 1);
  EXPECT_EQ(job.wait(), 128 + SIGINT);
  EXPECT_THAT(job.err(), HasSubstr("rank 0 exited with status 7"));
}

TEST(Launcher, LeavesNoDaemonBehind) {
  Command job(kRun + "-n 2 --grace 0.2 --label none sh -c 'env -i setsid sleep 1000 & echo $!'");
  ASSERT_EQ(job.wait(), 1);
  EXPECT_THAT(job.err(), HasSubstr("killing what has outlived the ranks"));
  EXPECT_THAT(job.lines(), AllOf(SizeIs(2), Each(Truly(is_gone))));
}

TEST(Launcher, LeavesNothingBehindWhenItIsKilled) {
  for (const int whole_group : {-1, 1}) {
    const Command job("exec " + kRun +
                      "-n 2 --label none sh -c 'echo $$; setsid sleep 1000 & echo $!; wait'");
    ASSERT_TRUE(await_lines(job, 4));
    ::kill(whole_group * job.pid(), SIGKILL);
    EXPECT_TRUE(eventually([&] { return std::ranges::all_of(job.lines(), is_gone); }));
  }
}

TEST(Launcher, LeavesNothingBehindThatHasAnEnvironmentOfItsOwn) {
  for (const std::string& outer : {std::string(), kRun + "-n 1 "}) {
    const Command job("exec " + outer + kRun +
                      R"(-n 1 sh -c 'env -i setsid sh -c "echo \$\$; exec sleep 1000" & wait')");
    ASSERT_TRUE(await_lines(job, 1));
    ::kill(job.pid(), SIGKILL);
    EXPECT_TRUE(eventually([&] { return is_gone(job.lines().front()); }));
  }
}

TEST(Launcher, OfAnotherVersionIsNamedAsTheCause) {
  for (const char* options : {"-n 2 ", "-n 2 --max-restarts 1 "}) {
    Command job(kRun + options + "sh -c 'LATECOMER_INTERNAL_VERSION=1$LATECOMER_INTERNAL_VERSION " +
                kMeet + "'");
    EXPECT_GT(job.wait(), 0);
    EXPECT_THAT(job.err(), ContainsRegex("`latecomer run` has version 1[0-9][0-9] of start-up"));
  }
}

TEST(Launcher, LeavesNothingBehindWhoseFirstThreadHasEnded) {
  const Command job("exec " + kRun + "-n 1 sh -c '" TEST_PROGRAMS "/without_first_thread & wait'");
  ASSERT_TRUE(await_lines(job, 1));
  const std::string thread = job.lines().front();
  ::kill(job.pid(), SIGKILL);
  EXPECT_TRUE(eventually([&] { return is_gone(thread); }));
}

TEST(Threads, RunWhateverThreadLocalDataTheProgramHas) {
  Command job("ulimit -s 8192; " + kRun +
              "-n 4 --emulate-nodes 2 " TEST_PROGRAMS "/thread_local_data");
  EXPECT_EQ(job.wait(), 0) << job.err();
}

TEST(Threads, RunHoweverThatDataIsAligned) {
  Command job(kRun + "-n 4 --emulate-nodes 2 " TEST_PROGRAMS "/aligned_thread_local_data");
  EXPECT_EQ(job.wait(), 0) << job.err();
}

TEST(Status, FindsAJobWhoseFirstThreadsHaveEnded) {
  const Command job("exec " + kRun +
                    "-n 2 --emulate-nodes 2 " TEST_PROGRAMS "/without_first_thread");
  ASSERT_TRUE(await_lines(job, 2)) << job.err();
  Command status(fmt::format(LATECOMER_PROGRAM " status {}", job.pid()));
  EXPECT_EQ(status.wait(), 0) << status.err();
}

TEST(Launcher, GivesAJobOnOneMachineASecretIfItHasNone) {
  Command jobs(
      fmt::format("{0}; {0}; LATECOMER_SECRET=mine {0}", kRun + "-n 1 printenv LATECOMER_SECRET"));
  ASSERT_EQ(jobs.wait(), 0);
  ASSERT_THAT(jobs.lines(), ElementsAre(SizeIs(64), SizeIs(64), "mine"));
  EXPECT_NE(jobs.lines()[0], jobs.lines()[1]);
}

TEST(Launcher, AMissingProgramIsReportedOnce) {
  Command job(kRun + "-n 4 /no/such/program");
  EXPECT_EQ(job.wait(), 127);
  EXPECT_EQ(job.err(), "latecomer: cannot run /no/such/program: No such file or directory\n");
}

TEST(Launcher, AnUnknownSettingIsReportedOnce) {
  Command job("LATECOMER_DUMB=1 " + kRun + "-n 4 " + kMeet);
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(job.err(), MatchesRegex("[^\n]*did you mean LATECOMER_DUMP.\n"));
}

TEST(Launcher, SenselessOptionsAreRefused) {
  for (const char* options :
       {"-n 0", "-n 2 --emulate-nodes 3", "-n 1 --node 2 --nodes 2 --rendezvous localhost:1",
        "-n 1 --node 0 --nodes 2", "-n 1 --node 0 --nodes 2 --rendezvous localhost",
        "-n 1 --ports 9-5", "-n 1 --bind tight", "-n 1 --typo",
        "-n 1 --max-restarts 1 --replacement"}) {
    Command job(kRun + options + " -- echo ran");
    EXPECT_GT(job.wait(), 0) << options;
    EXPECT_EQ(job.out(), "") << options;
  }
}

class Binding : public Test {
 protected:
  void SetUp() override {
    cpu_set_t allowed;
    ::sched_getaffinity(0, sizeof allowed, &allowed);
    for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
      if (CPU_ISSET(cpu, &allowed)) cpus_.push_back(std::to_string(cpu));
    }
    if (cpus_.size() < 2) GTEST_SKIP() << "needs two CPUs";
  }

  // What each rank prints when the launcher may use only the first and last of our CPUs.
  std::vector<std::string> run_on_two(const std::string& options, const std::string& program) {
    Command job(fmt::format("taskset -c {},{} {} --label none {} {}", cpus_.front(), cpus_.back(),
                            kRun, options, program));
    EXPECT_EQ(job.wait(), 0) << job.err();
    return job.lines();
  }

  std::vector<std::string> cpus_;
};

TEST_F(Binding, RanksDivideTheCpusThatTheLauncherMayUse) {
  EXPECT_THAT(run_on_two("-n 2", "awk '/Cpus_allowed_list/ {print $2}' /proc/self/status"),
              UnorderedElementsAre(cpus_.front(), cpus_.back()));
}

TEST_F(Binding, RanksAreFreeWhenTheyOutnumberTheCpusOrWhenAsked) {
  EXPECT_THAT(run_on_two("-n 3", "nproc"), ElementsAre("2", "2", "2"));
  EXPECT_THAT(run_on_two("-n 2 --bind none", "nproc"), ElementsAre("2", "2"));
}

}  // namespace
}  // namespace lc::testing
