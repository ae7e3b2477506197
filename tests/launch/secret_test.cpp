// Jobs that meet at a port without LATECOMER_SECRET.

#include <filesystem>

#include "launch/jobs.hpp"

namespace lc::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class Home {
 public:
  Home() { EXPECT_NE(::mkdtemp(path_.data()), nullptr); }
  Home(const Home&) = delete;
  ~Home() { std::filesystem::remove_all(path_); }

  // `$f` is the secret's file.
  std::string variables() const {
    return fmt::format(
        "unset LATECOMER_SECRET XDG_STATE_HOME; export HOME={} {}; "
        "f=$HOME/.local/state/latecomer/secret; ",
        path_, kPatient);
  }

  std::vector<std::string> run(const std::string& script) const {
    Command command(variables() + script);
    EXPECT_EQ(command.wait(), 0) << command.err();
    return command.lines();
  }

 private:
  std::string path_ = std::filesystem::temp_directory_path() / "home-XXXXXX";
};

void expect_refusal_after(const std::string& script, const std::string& reason) {
  const Home home;
  home.run("umask 77; mkdir -p ${f%/*}; echo known >$f; " + script);
  Job job;
  job.launcher(0, 2, "-n 1 true", home.variables());
  job.rank(1, 2, home.variables());
  job.expect_all_to_fail_with(reason + ".*Run `rm .*set LATECOMER_SECRET");
}

TEST(SecretFile, RanksThatStartAtOnceMakeOneThatIsPrivate) {
  constexpr int kRanks = 16;
  const Home home;
  Job job;
  for (int rank = 0; rank < kRanks; ++rank) {
    job.rank(rank, kRanks, home.variables() + "umask 0; until [ -e ~/go ]; do sleep 0.01; done; ");
  }
  home.run("touch ~/go");
  job.expect_success();
  EXPECT_THAT(home.run("ls ${f%/*}; stat -c %a ${f%/*} $f; wc -c <$f"),
              ElementsAre("secret", "700", "600", "65"));
}

TEST(SecretFile, KeepsOutAnotherHomeButNotItsOwnContents) {
  const Home ours;
  const Home theirs;
  for (const std::string rest : {"-n 1 ", "-n 1 --max-restarts 1 "}) {
    Job job;
    Command& host = job.launcher(0, 2, rest + kMeet, ours.variables());
    Command& stranger = job.launcher(1, 2, rest + kMeet, theirs.variables());
    ASSERT_GT(stranger.wait(), 0);
    EXPECT_THAT(stranger.err(), HasSubstr("give all machines one LATECOMER_SECRET"));
    const std::string told = ours.variables() + "LATECOMER_SECRET=$(cat $f) HOME=";
    EXPECT_EQ(job.launcher(1, 2, rest + kMeet, told).wait(), 0);
    EXPECT_EQ(host.wait(), 0) << host.err();
  }
}

TEST(SecretFile, IsRefusedIfOthersCouldKnowIt) {
  expect_refusal_after("chmod 640 $f", "is open to others");
  expect_refusal_after("chmod 602 $f", "is open to others");
  expect_refusal_after("echo >$f", "holds no secret");
  expect_refusal_after("mv $f ~/other; ln -s ~/other $f", "is not a plain file");
  expect_refusal_after("ln -sf ~/absent $f", "is not a plain file");
  expect_refusal_after("rm $f; mkfifo $f", "is not a plain file");
}

TEST(SecretFile, IsRefusedIfAnotherUserOwnsIt) {
  if (::geteuid() != 0) GTEST_SKIP() << "needs root";
  expect_refusal_after("chown 65534 $f", "belongs to another user");
}

TEST(SecretFile, WithoutAPlaceForOneNothingStarts) {
  const Home home;
  Job job;
  job.launcher(0, 2, "-n 1 true", home.variables() + "HOME=/dev/null");
  job.rank(1, 2, home.variables() + "HOME=");
  job.expect_all_to_fail_with("needs a secret.*set LATECOMER_SECRET");
}

TEST(SecretFile, OneLauncherOnOneMachineNeedsNoHomeAndNoName) {
  const Home home;
  home.run("HOME= LATECOMER_JOB= " + kRun + "-n 2 --emulate-nodes 2 " + kMeet);
  Job job;
  for (const int rank : {0, 1}) {
    job.rank(rank, 2,
             fmt::format("{} TORCHELASTIC_ERROR_FILE=~/{}/error.json HOME= LATECOMER_JOB= "
                         "TORCHELASTIC_RUN_ID=none LOCAL_WORLD_SIZE=2",
                         home.variables(), rank));
  }
  job.expect_success();
  EXPECT_THAT(home.run("ls -A ~"), ElementsAre("latecomer-secret"));
}

}  // namespace
}  // namespace lc::testing
