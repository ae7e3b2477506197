// Output that cannot be written, or that would be written in the wrong place.

#include <sys/resource.h>

#include <filesystem>
#include <fstream>

#include "base/log_file.hpp"
#include "launch/jobs.hpp"

namespace lc::testing {
namespace {

using namespace ::testing;

class Output : public Test {
 protected:
  Output() { std::filesystem::create_directories(folder_); }
  ~Output() override { std::filesystem::remove_all(folder_); }

  Command start(const std::string& line) const {
    return Command(fmt::format("cd {} && {}", folder_.string(), line));
  }

  std::string first_line_of(const char* file) const {
    std::string line;
    std::getline(std::ifstream(folder_ / file), line);
    return line;
  }

  const std::filesystem::path folder_ =
      TempDir() + "latecomer-output-" + std::to_string(::getpid());
  const std::string latecomer_ = LATECOMER_PROGRAM " ";
  const std::string bench_ = latecomer_ + "bench w";
  const std::string workload_ =
      latecomer_ +
      "workload calm w --ranks 2 --ranks-per-node 2 --steps 200 --vector-bytes 64 >/dev/null && ";
};

TEST_F(Output, OfRanksThatIsLostFailsTheJob) {
  Command job = start(kRun + "-n 2 echo result >/dev/full");
  EXPECT_EQ(job.wait(), 1);
  EXPECT_THAT(job.err(), HasSubstr("cannot write the ranks' standard output: No space left"));
  EXPECT_EQ(start(kRun + "-n 2 sh -c 'echo warning >&2' 2>/dev/full").wait(), 1);
  EXPECT_EQ(start(kRun + "-n 1 sh -c 'echo result; exit 7' >/dev/full").wait(), 7);
}

TEST_F(Output, OfARestartedRankBeginsOnALineOfItsOwn) {
  Command job = start(kRun + R"(-n 1 --label all --max-restarts 4 sh -c '
      case $LATECOMER_RESTART_COUNT in
        0) printf 12; printf 56 >&2;; 2) echo 34;; 3) printf %070000d 0;; 4) echo 78 | tee /dev/stderr; exit;;
      esac; exit 1')");
  EXPECT_EQ(job.wait(), 0);
  EXPECT_TRUE(job.out() == "[0] 12\n[0] 34\n[0] " + std::string(70000, '0') + "\n[0] 78\n");
  EXPECT_THAT(job.err(), HasSubstr("[0] 56\n[0] 78\n"));
}

// Rank 1 writes while rank 0's line is unfinished, and the launcher has read most or all of that.
TEST_F(Output, KeepsALineOfFourMebibytesWhole) {
  Command job = start(kRun + R"(-n 2 --label none sh -c 'case $RANK in
      0) printf %04194304d 0; touch half; until grep -q 1 out; do sleep 0.02; done; echo;;
      1) until [ -e half ]; do sleep 0.02; done; echo 1;; esac' >out; cat out)");
  EXPECT_EQ(job.wait(), 0);
  EXPECT_TRUE(job.out() == "1\n" + std::string(4 * kMiB, '0') + "\n");
}

TEST_F(Output, KeepsRowsWholeWhoseWritesEndBetweenReturnAndLineFeed) {
  Command job = start(kRun + R"(-n 2 --label all sh -c 'case $RANK in
      0) printf "a\r"; until grep -q b out; do sleep 0.02; done; printf "\nc\r"
         until grep -q c out; do sleep 0.02; done; echo;;
      1) until grep -q a out; do sleep 0.02; done; printf "b\r\n";; esac' >out; cat out)");
  EXPECT_EQ(job.wait(), 0);
  EXPECT_EQ(job.out(), "[0] a\r\n[1] b\r\n[0] c\r\n");
}

TEST_F(Output, JoinsNoLinesOfTwoStreamsInOneFile) {
  Command job = start(kRun + R"(-n 2 --label none sh -c 'case $RANK in
      0) printf 12;; 1) until [ -s out ]; do sleep 0.02; done; echo 34 >&2;; esac' >out 2>&1; cat out)");
  EXPECT_EQ(job.wait(), 0);
  EXPECT_EQ(job.out(), "12\n34\n");
}

TEST_F(Output, OfARestartedRankComesFromTheSameInputFile) {
  Command job = start("seq 3 >in && { read first; " + kRun +
                      "-n 1 --max-restarts 1 sh -c 'cat; [ $LATECOMER_RESTART_COUNT = 1 ]'; } <in");
  EXPECT_EQ(job.wait(), 0);
  EXPECT_EQ(job.out(), "2\n3\n2\n3\n");
}

TEST_F(Output, BeyondTheLimitOnFileSizeFailsTheJobButKillsNoLauncher) {
  Command job = start("truncate -s 1M log && ulimit -f 100 && " + kRun + "-n 2 echo result >>log");
  EXPECT_EQ(job.wait(), 1);
  EXPECT_THAT(job.err(), HasSubstr("cannot write the ranks' standard output: File too large"));
}

TEST_F(Output, ToAClosedStreamFailsTheJobButStopsNoRank) {
  Command job = start(kRun + "-n 2 sh -c 'seq 100000 && echo finished >&2' >&-");
  EXPECT_EQ(job.wait(), 1);
  EXPECT_THAT(job.err(), HasSubstr("cannot write the ranks' standard output: Bad file"));
  EXPECT_THAT(job.err(), HasSubstr("[1] finished"));
  EXPECT_EQ(start(kRun + "-n 2 sh -c 'echo warning >&2' 2>&-").wait(), 1);
  EXPECT_EQ(start(kRun + "-n 2 cat <&- >&- 2>&-").wait(), 0);
}

TEST_F(Output, ToAClosedStreamNeverLandsInTheLibrarysFiles) {
  Command job = start(kRun + "-n 2 " TEST_PROGRAMS "/without_streams");
  EXPECT_EQ(job.wait(), 0) << job.err();
}

TEST_F(Output, ReachesAReaderThatIsTheLaunchersOwnChild) {
  // The reader begins only when the launcher is gone. The rank's signal is not meant for it either.
  Command job = start(fmt::format(
      R"(bash -c 'exec > >(all=$(cat); echo $all >log); exec {} -n 1 sh -c "seq 3; kill \$PPID; sleep 1000"')",
      kRun));
  EXPECT_EQ(job.wait(), 143);
  EXPECT_TRUE(eventually([&] { return first_line_of("log") == "1 2 3"; }));
}

TEST_F(Output, PassesThroughAFilterThatOutlivesItsRank) {
  Command job = start(kRun + "-n 1 --grace 1000 bash -c 'exec > >(sleep 0.3; cat); seq 2'");
  EXPECT_EQ(job.wait(), 0);
  EXPECT_EQ(job.out(), "1\n2\n");
}

TEST_F(Output, PassesThroughAFilterWhosePipeAMonitorHoldsOpen) {
  Command job = start(kRun +
                      "-n 1 --grace 2 bash -c 'mkfifo up; exec > >(echo >up; exec tac); read <up; "
                      "sleep 1000 </dev/null & seq 2'");
  EXPECT_EQ(job.wait(), 1);  // For the monitor.
  EXPECT_EQ(job.out(), "2\n1\n");
}

TEST_F(Output, PassesThroughANamedPipeThatAMonitorHoldsOpen) {
  Command job = start(kRun +
                      "-n 1 --grace 2 bash -c 'mkfifo log; tac <log & exec >log; "
                      "sleep 1000 </dev/null & seq 2'");
  EXPECT_EQ(job.wait(), 1);  // For the monitor.
  EXPECT_EQ(job.out(), "2\n1\n");
}

TEST_F(Output, PassesThroughAFilterThatOpensItsNamedPipeItself) {
  Command job = start(kRun +
                      "-n 1 --grace 2 bash -c 'mkfifo log; sort -r log & exec >log; "
                      "sleep 1000 </dev/null & seq 2'");
  EXPECT_EQ(job.wait(), 1);  // For the monitor.
  EXPECT_EQ(job.out(), "2\n1\n");
}

TEST_F(Output, InAFilterThatASignalEndsFailsTheJob) {
  const auto with_filter = [&](const std::string& filter) {
    return kRun + "-n 1 bash -c 'rm -f up; mkfifo up; exec > >(" + filter +
           R"(); read <up; seq 2; trap "exit 0" USR1; kill -USR1 $PPID
              exec 3<>up; while :; do read -t 0.05 <&3; done')";
  };
  Command job = start(with_filter("echo >up; exec sleep 1000"));
  EXPECT_EQ(job.wait(), 1);
  EXPECT_THAT(job.err(), HasSubstr("output may be cut short"));
  Command careful = start(with_filter(R"(trap "" USR1; echo >up; exec tac)"));
  EXPECT_EQ(careful.wait(), 0) << careful.err();
  EXPECT_EQ(careful.out(), "2\n1\n");
}

TEST_F(Output, InAFilterThatCatchesASignalAndThenDiesFailsTheJob) {
  // The filter outlives its parent, so that it is the launcher which learns how it ends.
  Command job = start(kRun + R"sh(-n 1 bash -c 'mkfifo up; trap "exit 0" USR1
      exec > >(trap "while kill -0 $$; do sleep 0.05; done; exit 143" USR1; echo >up
               while :; do sleep 0.05 </dev/null; done)
      read <up; exec 3<>up; kill -USR1 $PPID; while :; do read -t 0.05 <&3; done')sh");
  EXPECT_EQ(job.wait(), 1);
  EXPECT_THAT(job.err(), HasSubstr("output may be cut short"));
}

TEST_F(Output, InAFilterThatOutlivesTheGraceFailsTheJob) {
  // The rank ends only when the filter has its pipe, and has closed the other end.
  Command job = start(kRun +
                      "-n 1 --grace 0.1 bash -c 'mkfifo up; exec > >(echo >up; exec sleep 1000); "
                      "read <up; echo result'");
  EXPECT_EQ(job.wait(), 1);
  EXPECT_THAT(job.err(), HasSubstr("output may be cut short"));
}

TEST_F(Output, OfEveryCommandThatIsLostFailsIt) {
  ASSERT_EQ(start(workload_ + latecomer_ + "sim w --machine karsvik --record r.json").wait(), 0);
  const Command running =
      start(latecomer_ + "workload calm long --ranks 2 --steps 1000000 --vector-bytes 64 && exec " +
            kRun + "-n 2 " + latecomer_ + "bench long");
  const std::string status = fmt::format("status --json {} ", running.pid());
  ASSERT_TRUE(eventually([&] { return start(latecomer_ + status).wait() == 0; })) << running.err();
  for (const std::string& command : std::vector<std::string>{
           "--version", "help", "info", status, "sim w --machine karsvik",
           "sim w --machine karsvik --json", "report r.json",
           "sim w --machine karsvik --record /dev/full 3", "report r.json -o /dev/full 3",
           "report r.json --perfetto /dev/full 3", "run -n 2 " + bench_ + " --json",
           "run -n 2 " + bench_ + " --record /dev/full 3"}) {
    Command job = start(latecomer_ + command + ">/dev/full");
    EXPECT_GT(job.wait(), 0) << command;
    EXPECT_THAT(job.err(), HasSubstr("cannot write")) << command;
  }
}

TEST_F(Output, OfARecordingNeverFollowsALink) {
  Command job = start(workload_ +
                      "echo precious >file && mkdir t && ln -s ../file t/trace.toml && "
                      "ln -s ../file t/calls-0.csv && ln file t/calls-1.csv && LATECOMER_TRACE=t " +
                      kRun + "-n 2 " + bench_);
  EXPECT_EQ(job.wait(), 0) << job.err();
  EXPECT_EQ(first_line_of("file"), "precious");
  EXPECT_EQ(first_line_of("t/calls-0.csv"), "busy_ns,call,bytes");
}

TEST_F(Output, OfASecondInitFollowsOnlyTheLinkThatTheUserNamed) {
  Command job = start(
      "mkdir t theirs && echo precious >theirs/calls-1.csv && ln -s t named && "
      "ln -s ../theirs t/init-2 && LATECOMER_TRACE=named " +
      kRun + "-n 2 " TEST_PROGRAMS "/init_twice");
  EXPECT_NE(job.wait(), 0);
  EXPECT_THAT(job.err(), HasSubstr("init-2"));
  EXPECT_EQ(first_line_of("theirs/calls-1.csv"), "precious");
  EXPECT_EQ(first_line_of("t/calls-1.csv"), "busy_ns,call,bytes");
}

TEST_F(Output, OfARecordingOutlastsASecondInit) {
  Command job = start("LATECOMER_TRACE=t " + kRun + "-n 2 " TEST_PROGRAMS "/init_twice");
  ASSERT_EQ(job.wait(), 0) << job.err();
  EXPECT_EQ(start("grep -c allreduce t/calls-1.csv").wait(), 0);
  EXPECT_EQ(first_line_of("t/init-2/calls-1.csv"), "busy_ns,call,bytes");
}

TEST_F(Output, OfASecondInitGoesStraightIntoAFolderOfItsOwn) {
  Command job =
      start("LATECOMER_TRACE=t SECOND_TRACE=u " + kRun + "-n 2 " TEST_PROGRAMS "/init_twice");
  ASSERT_EQ(job.wait(), 0) << job.err();
  EXPECT_EQ(first_line_of("u/calls-1.csv"), "busy_ns,call,bytes");
}

TEST_F(Output, OfRanksThatHaveMadeMoreOrFewerRecordingsGoesIntoOneFolder) {
  Command job = start("SECOND_TRACE=t " + kRun +
                      "-n 2 sh -c '[ $RANK = 1 ] || export LATECOMER_TRACE=t; exec " TEST_PROGRAMS
                      "/init_twice'");
  ASSERT_EQ(job.wait(), 0) << job.err();
  EXPECT_EQ(first_line_of("t/init-2/calls-0.csv"), "busy_ns,call,bytes");
  EXPECT_EQ(first_line_of("t/init-2/calls-1.csv"), "busy_ns,call,bytes");
}

TEST_F(Output, OfARecordingThatIsCutShortIsReported) {
  const std::string mount =
      "mkdir -p t && unshare --mount sh -c 'mount -t tmpfs -o nr_blocks=3 none t && ";
  if (start(mount + "true'").wait() != 0) GTEST_SKIP() << "needs root";
  if (::sysconf(_SC_PAGESIZE) != 4096) GTEST_SKIP() << "the recording would fit";
  Command job = start(workload_ + mount + "LATECOMER_TRACE=t " + kRun + "-n 2 " + bench_ + "'");
  EXPECT_EQ(job.wait(), 1);
  EXPECT_THAT(job.err(), Not(HasSubstr("exited")));  // The ranks' results are not at stake.
  EXPECT_THAT(job.err(),
              HasSubstr("cannot write t/calls-0.csv, which is cut short: No space left"));
}

void exit_with_rows_that_do_not_fit(const std::string& folder) {
  const rlimit small{1000, 1000};
  ::setrlimit(RLIMIT_FSIZE, &small);
  LogFile file({folder}, "rows", "head\n");
  file.write(std::string(2000, 'x'));
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
}

TEST_F(Output, OfARecordingThatIsCutShortAtExitIsReported) {
  EXPECT_EXIT(exit_with_rows_that_do_not_fit(folder_), ExitedWithCode(0), "cut short");
}

}  // namespace
}  // namespace lc::testing
