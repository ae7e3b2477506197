#include <thread>

#include "launch/jobs.hpp"

namespace lc::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

// Each waits for the other's last start, since none is restarted once a rank has finished.
TEST(Restarts, EachRankHasItsOwnAndKeepsItsLabel) {
  Command job("f=$(mktemp); " + kRun + R"(-n 2 --max-restarts 2 -- sh -c '
      echo $LATECOMER_RESTART_COUNT; [ $LATECOMER_RESTART_COUNT = 2 ] || kill -9 $$
      echo >> $0; until [ $(wc -l < $0) = 2 ]; do sleep 0.01; done' $f; code=$?; rm $f; exit $code)");
  EXPECT_EQ(job.wait(), 0) << job.err();
  EXPECT_THAT(job.lines(), ::testing::IsSupersetOf({"0", "1", "2", "[1] 0", "[1] 1", "[1] 2"}));
}

TEST(Restarts, TheLastFailureIsTheExitCode) {
  Command job(kRun + "-n 1 --max-restarts 2 -- sh -c 'exit $((LATECOMER_RESTART_COUNT + 3))'");
  EXPECT_EQ(job.wait(), 5);
  EXPECT_THAT(job.err(), HasSubstr("exited with status 4; restart 2 of 2"));
}

TEST(Restarts, NoneAfterASignalToTheLauncher) {
  Command job(kRun + "-n 1 --max-restarts 2 -- sh -c 'kill $PPID; exec sleep 1000'");
  EXPECT_EQ(job.wait(), 143);
  EXPECT_THAT(job.err(), Not(HasSubstr("restart")));
}

TEST(Restarts, WhatAScriptHasLeftRunningIsKilledFirst) {
  Command job("f=$(mktemp); " + kRun + R"(-n 1 --max-restarts 1 -- sh -c '
      if [ $LATECOMER_RESTART_COUNT = 0 ]; then sleep 1000 & echo $! > $0; sleep 0.1; exit 1; fi
      ! grep -qs sleep /proc/$(cat $0)/cmdline' $f; code=$?; rm $f; exit $code)");
  EXPECT_EQ(job.wait(), 0) << job.err();
}

TEST(Restarts, AJobFormsWhileItChoosesItsTransport) {
  Command job(fmt::format(
      "LATECOMER_TRANSPORT=auto:pigeon LATECOMER_STARTUP_TIMEOUT=30 {} -n 2 --emulate-nodes 2 "
      "--max-restarts 1 {} bench --sweep --end 8",
      kRun, LATECOMER_PROGRAM));
  EXPECT_EQ(job.wait(), 0) << job.err();
}

TEST(Restarts, LaunchersMeetAgainAndAgainInATreeOfTwoLevels) {
  constexpr int kNodes = 20;
  Job job;
  std::vector<int> node_of;
  for (int node = 0; node < kNodes; ++node) {
    job.launcher(node, kNodes, "-n 1 --max-restarts 1 -- " + kMeet + " 3", "LATECOMER_TIMEOUT=60");
    node_of.push_back(node);
  }
  const Views views = job.expect_success();
  EXPECT_EQ(views.places, places_of(node_of, 3));
  EXPECT_EQ(views.keys.size(), 3);
}

TEST(Restarts, ReplacementsNeverStartAJobOfTheirOwn) {
  Job job;
  const std::string rest = "-n 1 --max-restarts 1 --replacement -- echo ran";
  const Command& host = job.launcher(0, 2, rest, kPatient);
  // On a busy machine, node 1 may give up before node 0 listens.
  EXPECT_TRUE(eventually([&] {
    Command& other = job.launcher(1, 2, rest, "LATECOMER_STARTUP_TIMEOUT=1");
    EXPECT_GT(other.wait(), 0);
    return other.err().find("too many machines are replacements") != std::string::npos;
  }));
  EXPECT_EQ(host.out(), "");
}

TEST(Restarts, AReplacementTakesTheLostMachinesPlace) {
  Job job;
  const std::string rest = "-n 1 --max-restarts 1 " + kMeet;
  const std::string variables = kPatient + "LATECOMER_TIMEOUT=60";
  Command& host = job.launcher(0, 2, rest + " 2", variables);
  ASSERT_EQ(job.launcher(1, 2, rest, variables).wait(), 0);
  EXPECT_EQ(job.launcher(1, 2, "--replacement " + rest, variables).wait(), 0);
  EXPECT_EQ(host.wait(), 0);
}

TEST(Restarts, OfTwoReplacementsOnlyOneRunsItsScript) {
  Job job;
  const std::string rest = R"(-n 1 --max-restarts 1 -- sh -c 'eval "$DO"' )" + kMeet;
  const std::string variables = kPatient + "LATECOMER_TIMEOUT=60 DO=";
  job.launcher(0, 2, rest, variables + "'$0 2'");
  ASSERT_EQ(job.launcher(1, 2, rest, variables + "'$0'").wait(), 0);
  const std::string slow = variables + "'echo ran; sleep 1000'";
  const Command& first = job.launcher(1, 2, "--replacement " + rest, slow);
  const Command& second = job.launcher(1, 2, "--replacement " + rest, slow);
  ASSERT_TRUE(eventually([&] { return !(first.out() + second.out()).empty(); }));
  std::this_thread::sleep_for(std::chrono::milliseconds(1000));
  EXPECT_EQ(first.out() + second.out(), "[1] ran\n");
}

TEST(Restarts, AMachineThatIsToldToEndKeepsItsPlaceOnlyWhileItsRanksSave) {
  Job job;
  const std::string rest =
      "-n 1 --max-restarts 1 --grace 1000 -- sh -c '$0 && eval \"$THEN\"' " + kMeet;
  const std::string variables = kPatient + "LATECOMER_TIMEOUT=60 THEN=";
  Command& host = job.launcher(0, 2, rest, variables + "'$0'");
  Command& ending = job.launcher(
      1, 2, rest, variables + R"('trap "" TERM; kill $PPID; sleep 2.5; echo saved; sleep 0.5')");
  ASSERT_TRUE(eventually([&] { return !ending.out().empty(); }));
  EXPECT_EQ(job.launcher(1, 2, "--replacement " + rest, variables + "true").wait(), 0);
  EXPECT_THAT(ending.out(), HasSubstr("saved"));
  EXPECT_EQ(host.wait(), 0) << host.err();
}

TEST(Restarts, ASpareTakesNoPlaceOfAMachineThatComputesForLong) {
  Job job;
  const std::string rest =
      "-n 1 --max-restarts 1 --label none -- sh -c '$0 && sleep $BUSY && $0' " + kMeet;
  const std::string variables = kPatient + "LATECOMER_TIMEOUT=60 BUSY=";
  job.launcher(1, 2, "--replacement " + rest, variables + "0");
  Command& host = job.launcher(0, 2, rest, variables + "0");
  Command& busy = job.launcher(1, 2, rest, variables + "3");
  ASSERT_EQ(host.wait(), 0) << host.err();
  ASSERT_EQ(busy.wait(), 0) << busy.err();
  EXPECT_EQ(Views().add(host).keys, Views().add(busy).keys);
}

TEST(Restarts, NorOfOneThatHasComeBackBetweenTwoTries) {
  Job job;
  const std::string rest =
      "-n 1 --max-restarts 1 --label none -- sh -c '$0 && eval \"$THEN\"' " + kMeet;
  const std::string variables = kPatient + "LATECOMER_TIMEOUT=60 THEN=";
  Command& host = job.launcher(
      0, 2, rest,
      variables + "'sleep 1; LATECOMER_STARTUP_TIMEOUT=2.5 $0; echo failed >&2; sleep 3; $0'");
  Command& busy = job.launcher(1, 2, rest, variables + "'sleep 8; $0'");
  ASSERT_TRUE(eventually([&] { return !busy.out().empty(); }));
  ::kill(busy.pid(), SIGSTOP);
  EXPECT_TRUE(eventually([&] { return host.err().find("failed") != std::string::npos; }));
  ::kill(busy.pid(), SIGCONT);
  job.launcher(1, 2, "--replacement " + rest, variables + "true");
  ASSERT_EQ(host.wait(), 0) << host.err();
  EXPECT_EQ(Views().add(host).keys.size(), 2);
  ASSERT_EQ(busy.wait(), 0) << busy.err();
}

TEST(Restarts, NorOfOneThatWasSilentOnlyWhileTheSpareWasToo) {
  Job job;
  const std::string rest = "-n 1 --max-restarts 1 -- sh -c '$0 && eval \"$THEN\"' " + kMeet;
  const std::string variables = kPatient + "LATECOMER_TIMEOUT=60 THEN=";
  Command& host = job.launcher(0, 2, rest, variables + "'sleep 0.2; $0'");
  Command& cut_off = job.launcher(1, 2, rest, variables + "'kill -STOP $PPID; $0'");
  ASSERT_TRUE(eventually([&] { return !host.out().empty(); }));
  std::this_thread::sleep_for(std::chrono::milliseconds(2200));
  EXPECT_GT(
      job.launcher(1, 2, "--replacement " + rest, variables + "true LATECOMER_STARTUP_TIMEOUT=0.5")
          .wait(),
      0);
  ASSERT_TRUE(eventually([&] {
    ::kill(cut_off.pid(), SIGCONT);
    return Views().add(host).keys.size() == 2;
  }));
}

TEST(Restarts, TwoReplacementsOfNode0HaveCountsOfTheirOwnThoughTheFirstWasInNoWorld) {
  Job job;
  const std::string rest = "-n 1 --max-restarts 1 -- sh -c 'eval \"$RUN\"' " + kMeet;
  const std::string variables = kPatient + "LATECOMER_TIMEOUT=60 RUN=";
  Command* host = &job.launcher(0, 3, rest, variables + "'$0; exec sleep 1000'");
  for (const int node : {1, 2}) {
    job.launcher(node, 3, rest, variables + "'$0; until $0; do :; done'");
  }
  for (const char* count : {"2\n", "4\n"}) {
    ASSERT_TRUE(eventually([&] { return !host->out().empty(); }));
    ::kill(host->pid(), SIGKILL);
    host->wait();
    host = &job.launcher(0, 3, "--replacement " + rest,
                         variables + "'echo $LATECOMER_RESTART_COUNT; exec sleep 1000'");
    ASSERT_TRUE(eventually([&] { return !host->out().empty(); })) << host->err();
    EXPECT_EQ(host->out(), count);
  }
}

// Node 1's launcher is frozen, node 0's rank has asked to rejoin, and a spare is waiting.
class FrozenLauncher : public ::testing::Test {
 protected:
  void freeze(const std::string& hosts_timeout, const std::string& spares_variables = "") {
    const std::string rest =
        R"(-n 1 --max-restarts 1 -- sh -c 'eval "$FIRST"; $0 && eval "$THEN"' )" + kMeet;
    const std::string variables = kPatient + "LATECOMER_TIMEOUT=60 THEN=";
    // The host's rank asks once the launcher has stopped, so that no call of that is on its way.
    old_ = &job_.launcher(1, 2, rest, variables + "'sleep 0.3; kill -STOP $PPID; $0'");
    const std::string then =
        fmt::format(R"('until grep -q "^State:.T" /proc/{}/status; do sleep 0.05; done; )"
                    R"(LATECOMER_STARTUP_TIMEOUT={} $0')",
                    old_->pid(), hosts_timeout);
    host_ = &job_.launcher(0, 2, rest, variables + then);
    ASSERT_TRUE(eventually([&] { return !host_->out().empty(); }));
    spare_ = &job_.launcher(1, 2, "--replacement " + rest, variables + "true " + spares_variables);
  }

  void expect_the_spare_to_be_taken() {
    ASSERT_EQ(host_->wait(), 0) << host_->err();
    EXPECT_EQ(spare_->wait(), 0) << spare_->err();
  }

  Job job_;
  Command* host_ = nullptr;
  Command* old_ = nullptr;
  Command* spare_ = nullptr;
};

TEST_F(FrozenLauncher, KeepsItsPlaceFromASpareWhichRunsNothingMeanwhile) {
  freeze("1h", "FIRST='echo started'");
  std::this_thread::sleep_for(std::chrono::milliseconds(3200));
  ASSERT_TRUE(eventually([&] {
    ::kill(old_->pid(), SIGCONT);
    return Views().add(*host_).keys.size() == 2;
  }));
  ASSERT_EQ(spare_->out(), "");
  EXPECT_EQ(old_->wait(), 0) << old_->err();
}

TEST_F(FrozenLauncher, IsTurnedAwayOnceTheSparesScriptHasBegunAsARestart) {
  freeze("12", "FIRST='echo $LATECOMER_RESTART_COUNT; sleep 1000'");
  ASSERT_TRUE(eventually([&] { return !spare_->out().empty(); }));
  ::kill(old_->pid(), SIGCONT);
  EXPECT_EQ(spare_->out(), "[1] 2\n");
  EXPECT_GT(host_->wait(), 0);
  EXPECT_EQ(Views().add(*old_).keys.size(), 1);
}

TEST_F(FrozenLauncher, IsReplacedOnceItIsKilled) {
  freeze("1h");
  std::this_thread::sleep_for(std::chrono::milliseconds(2500));
  ::kill(old_->pid(), SIGKILL);
  expect_the_spare_to_be_taken();
}

TEST_F(FrozenLauncher, IsReplacedBeforeTheOthersGiveUp) {
  freeze("8");
  expect_the_spare_to_be_taken();
  ::kill(old_->pid(), SIGKILL);
}

TEST_F(FrozenLauncher, HasAllItsTimeThoughTheSparesLimitIsShorterAndIsThenReplaced) {
  const auto began = std::chrono::steady_clock::now();
  freeze("16", "LATECOMER_STARTUP_TIMEOUT=8");
  expect_the_spare_to_be_taken();
  EXPECT_GT(std::chrono::steady_clock::now() - began, std::chrono::seconds(12));
  ::kill(old_->pid(), SIGKILL);
}

TEST(Restarts, TethersTakeNoDescriptorsThatTheHostNeeds) {
  constexpr int kNodes = 32;
  Job job;
  const std::string rest = " --max-restarts 1 " + kMeet;
  const std::string variables = kPatient + "LATECOMER_TIMEOUT=60";
  Command& host = job.launcher(0, kNodes, "-n 8" + rest, "ulimit -n 128; " + variables);
  for (int node = 1; node < kNodes; ++node) job.launcher(node, kNodes, "-n 1" + rest, variables);
  EXPECT_EQ(host.wait(), 0) << host.err();
}

TEST(Restarts, AReplacementComesInThoughEachTryIsShort) {
  Job job;
  const std::string rest = "-n 1 --max-restarts 1 -- sh -c '$0 && eval \"$THEN\"' " + kMeet;
  const std::string variables = kPatient + "LATECOMER_TIMEOUT=60 THEN=";
  Command& host = job.launcher(
      0, 2, rest, variables + "'until LATECOMER_STARTUP_TIMEOUT=1 $0; do sleep 1.5; done'");
  ASSERT_EQ(job.launcher(1, 2, rest, variables + "true").wait(), 0);
  job.launcher(1, 2, "--replacement " + rest, variables + "true");
  EXPECT_EQ(host.wait(), 0) << host.err();
}

TEST(Restarts, AMachineWithoutRanksLeavesItsPlaceThoughADaemonLivesOn) {
  Job job;
  const std::string rest =
      "-n 1 --max-restarts 1 --grace 1000 -- sh -c '$0 && eval \"$THEN\"' " + kMeet;
  const std::string variables = kPatient + "LATECOMER_TIMEOUT=60 THEN=";
  Command& host = job.launcher(0, 2, rest, variables + "'$0; $0'");
  Command& lost = job.launcher(1, 2, rest, variables + "'sleep 1000 & exit 1'");
  ASSERT_TRUE(eventually([&] { return lost.lines().size() == 2; }));
  job.launcher(1, 2, "--replacement " + rest, variables + "true");
  EXPECT_EQ(host.wait(), 0) << host.err();
}

// Has lost one of its three machines, for which the others wait.
class JobWithAVacancy : public ::testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    for (const int node : {0, 1, 2}) {
      if (node != GetParam()) survivors_.push_back(&job_.launcher(node, 3, rest_ + " 2", patient_));
    }
    ASSERT_EQ(job_.launcher(GetParam(), 3, rest_, patient_).wait(), 0);
  }

  void expect_a_replacement_to_be_taken() {
    EXPECT_EQ(job_.launcher(GetParam(), 3, "--replacement " + rest_, patient_).wait(), 0);
    for (Command* survivor : survivors_) EXPECT_EQ(survivor->wait(), 0) << survivor->err();
  }

  void expect_no_place_for(const std::string& rest, const std::string& variables, const char* why) {
    // On a busy machine, it may give up before it has been heard.
    int code = 0;
    ASSERT_TRUE(eventually([&] {
      Command& next =
          job_.launcher(GetParam(), 3, rest, variables + " LATECOMER_STARTUP_TIMEOUT=0.5");
      code = next.wait();
      return code == 0 || next.err().find(why) != std::string::npos;
    }));
    ASSERT_GT(code, 0);
    expect_a_replacement_to_be_taken();
  }

  Job job_;
  const std::string rest_ = "-n 1 --max-restarts 1 " + kMeet;
  const std::string patient_ = kPatient + "LATECOMER_TIMEOUT=60";
  std::vector<Command*> survivors_;
};

TEST_P(JobWithAVacancy, TakesNotEvenTheLostMachinesCommandWithoutTheOption) {
  expect_no_place_for(rest_, "", "only a --replacement takes a place");
}

TEST_P(JobWithAVacancy, NorFromAMachineThatCannotSeeItsTicket) {
  expect_no_place_for(rest_, "XDG_STATE_HOME=/dev/null", "only a --replacement takes a place");
}

TEST_P(JobWithAVacancy, TakesNoLauncherOfTheNextJob) {
  expect_no_place_for(rest_ + " 1", "", "belongs to another job");
}

TEST_P(JobWithAVacancy, TakesNoReplacementOfAnotherName) {
  expect_no_place_for("--replacement " + rest_, "LATECOMER_JOB=next", "belongs to another job");
}

TEST_P(JobWithAVacancy, TakesNoReplacementThatRunsSomethingElse) {
  Command& other = job_.launcher(GetParam(), 3, "--replacement " + rest_ + " 1", patient_);
  ASSERT_GT(other.wait(), 0);
  EXPECT_THAT(other.err(), HasSubstr("the same program and arguments"));
  expect_a_replacement_to_be_taken();
}

INSTANTIATE_TEST_SUITE_P(Restarts, JobWithAVacancy, ::testing::Values(0, 2));

TEST(Restarts, MachinesThatDoNotComeAreNamedByTheFirst) {
  Job job;
  job.launcher(0, 3, "-n 1 --max-restarts 1 -- true", "LATECOMER_STARTUP_TIMEOUT=2");
  job.expect_all_to_fail_with("nodes 1-2 did not come");
}

TEST(Restarts, AMachineThatDoesNotComeIsNamedToTheOthers) {
  Job job;
  job.launcher(0, 3, "-n 1 --max-restarts 1 -- true", kPatient);
  // On a busy machine, node 2 may give up before node 0 listens.
  EXPECT_TRUE(eventually([&] {
    Command& hasty =
        job.launcher(2, 3, "-n 1 --max-restarts 1 -- true", "LATECOMER_STARTUP_TIMEOUT=1");
    EXPECT_GT(hasty.wait(), 0);
    return hasty.err().find("node 1 did not come") != std::string::npos;
  }));
}

TEST(Restarts, AMachineThatLacksTheOptionIsToldSo) {
  Job job;
  Command& host = job.launcher(0, 2, "-n 1 --max-restarts 1 -- true", kPatient);
  Command& odd = job.launcher(1, 2, "-n 1 -- true", kPatient);
  EXPECT_GT(odd.wait(), 0);
  EXPECT_THAT(odd.err(), HasSubstr("--max-restarts on every machine"));
  EXPECT_EQ(job.launcher(1, 2, "-n 1 --max-restarts 1 -- true", kPatient).wait(), 0);
  EXPECT_EQ(host.wait(), 0);
}

}  // namespace
}  // namespace lc::testing
