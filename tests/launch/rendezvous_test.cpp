// Jobs that meet at a port: several launchers, or ranks that were started by hand.

#include <sys/socket.h>

#include <csignal>
#include <random>
#include <thread>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "bootstrap/interface.hpp"
#include "bootstrap/listener.hpp"
#include "bootstrap/rendezvous.hpp"
#include "launch/jobs.hpp"
#include "net/auth.hpp"

namespace lc::testing {
namespace {

using namespace ::testing;
using namespace bootstrap;

// Enough for some members' parent not to be the host.
constexpr int kManyMembers = 2 * kFanout + 3;

Time soon() { return monotonic_now() + std::chrono::minutes(1); }

Fd call(const Job& job) {
  Fd socket;
  EXPECT_TRUE(eventually([&] {
    socket = connect_once({kLoopbackIp, job.port()}, soon()).socket;
    return static_cast<bool>(socket);
  }));
  return socket;
}

Join join_of_ours(uint32_t member, uint32_t members) {
  return {member, members, 1, 1, 0, find_job_name({.job = "ours"}, members)};
}

// Plays a member's part as far as its Join.
Link join(const Job& job, uint32_t member, uint32_t members, const std::string& secret = "ours") {
  Link link = dial({kLoopbackIp, job.port()}, net::key_from_secret(secret), soon(), "the job");
  link.send(join_of_ours(member, members));
  return link;
}

TEST(Launchers, NumberTheirRanksNodeByNodeAndMeetAgain) {
  Job job;
  std::vector<int> node_of;
  for (int node = kManyMembers - 1; node >= 0; --node) {
    job.launcher(node, kManyMembers, fmt::format("--bind none -n {} {} 2", 1 + node % 3, kMeet));
    node_of.insert(node_of.begin(), 1 + node % 3, node);
  }
  const Views views = job.expect_success();
  EXPECT_EQ(views.places, places_of(node_of, 2));
  EXPECT_THAT(views.keys, SizeIs(2));
}

TEST(Launchers, MayEmulateNodesToo) {
  Job job;
  job.launcher(0, 2, "-n 3 --emulate-nodes 2 " + kMeet);
  job.launcher(1, 2, "-n 2 " + kMeet);
  EXPECT_EQ(job.expect_success().places, places_of({0, 0, 1, 2, 2}));
}

TEST(Launchers, CloseTheRendezvousOnceTheyHaveMet) {
  Job job;
  const Command& host = job.launcher(0, 2, "-n 1 sh -c 'echo up; sleep 1000'");
  job.launcher(1, 2, "-n 1 sleep 1000");
  ASSERT_TRUE(eventually([&] { return host.out() == "up\n"; }));
  EXPECT_EQ(connect_once({kLoopbackIp, job.port()}, soon()).error, ECONNREFUSED);
}

TEST(Launchers, KeepTheRendezvousPortFromOthers) {
  for (const std::string options : {"-n 1 ", "-n 1 --max-restarts 1 "}) {
    Job job;
    const Command& host = job.launcher(0, 2, options + "sh -c 'echo up; sleep 1000'");
    job.launcher(1, 2, options + "sleep 1000");
    ASSERT_TRUE(eventually([&] { return host.out() == "up\n"; }));
    EXPECT_THROW(net::listen_tcp(kLoopbackIp, {job.port(), job.port()}), Error);
  }
}

TEST(Rendezvous, KeepsItsPortEvenAsItOpensAgain) {
  const Job job;
  KeptPort port(net::listen_tcp(kLoopbackIp, {job.port(), job.port()}));
  const Fd stranger(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  net::try_socket_option(stranger.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  const sockaddr_in address = net::to_sockaddr({kLoopbackIp, job.port()});
  std::atomic<bool> taken = false;
  const std::jthread thief([&](const std::stop_token& stop) {
    while (!stop.stop_requested() && !taken) {
      taken =
          ::bind(stranger.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
    }
  });
  for (const Time end = monotonic_now() + std::chrono::milliseconds(300); monotonic_now() < end;) {
    port.stop_listening();
    port.listen();
  }
  EXPECT_FALSE(taken);
}

TEST(Launchers, WithoutRestartsRejoinOnlyThoseThatTheyFirstMet) {
  Job job;
  const Command& host =
      job.launcher(0, 2, "-n 1 env LATECOMER_INTERNAL_RESTARTABLE=1 " + kMeet, kPatient);
  const Command& other = job.launcher(1, 2, "-n 1 sh -c 'echo up; sleep 1000'");
  ASSERT_TRUE(eventually([&] { return !other.out().empty(); }));
  // The rendezvous opens again because the host's rank asks to rejoin.
  Link stranger = join(job, 1, 2);
  EXPECT_FALSE(stranger.await_message(soon()));
  EXPECT_EQ(stranger.state(), Link::State::kRefused) << host.err();
}

TEST(Launchers, AFounderThatHasMissedItsAdmissionGetsAnother) {
  Job job;
  job.launcher(0, 2, "-n 1 --max-restarts 1 " + kMeet, kPatient + "LATECOMER_TIMEOUT=60");
  const auto is_admitted = [&] {
    Link link = dial({kLoopbackIp, job.port()}, net::key_from_secret("ours"), soon(), "the job");
    link.send(Attach{1});
    link.send(
        Presence{.join = join_of_ours(1, 2), .launcher = 5, .replaceable = 1, .lost_an_answer = 1});
    const std::optional<Message> answer = link.await_message(soon());
    return answer && std::holds_alternative<Admission>(*answer);
  };
  ASSERT_TRUE(eventually(is_admitted));
  EXPECT_TRUE(eventually(is_admitted));
}

TEST(Launchers, AFounderWhoseCallBreaksSaysSoInTheNext) {
  Job job;
  Listener host(net::listen_tcp(kLoopbackIp, {job.port(), job.port()}),
                net::key_from_secret("ours"), 2);
  job.launcher(1, 2, "-n 1 --max-restarts 1 true", kPatient + "LATECOMER_TIMEOUT=60");
  for (const uint8_t expected : {0, 1}) {
    std::optional<Listener::Event> event;
    do {
      event = host.await_event(soon());
      ASSERT_TRUE(event);
    } while (!event->message || !std::holds_alternative<Presence>(*event->message));
    EXPECT_EQ(std::get<Presence>(*event->message).lost_an_answer, expected);
    host.release(event->client);
  }
}

TEST(Rendezvous, AnImpostorCannotMakeACallerHoldALongFrame) {
  int ends[2];
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends), 0);
  Link caller(Fd{ends[0]}, Cipher::Role::kCaller, net::key_from_secret("ours"));
  Link impostor(Fd{ends[1]}, Cipher::Role::kAnswerer, net::key_from_secret("a guess"));
  impostor.receive();
  ASSERT_TRUE(caller.await_greeting(soon()));
  net::send_some(impostor.fd(), net::bytes_of(uint32_t{1} << 30));
  caller.receive();
  EXPECT_EQ(caller.state(), Link::State::kGarbled);
}

TEST(Launchers, AllLearnOfAProgramThatIsMissingOnOne) {
  Job job;
  for (int node = 0; node < kManyMembers; ++node) {
    const bool last = node == kManyMembers - 1;
    job.launcher(node, kManyMembers, "--bind none -n 1 " + (last ? "/missing" : kMeet), kPatient);
  }
  job.expect_all_to_fail_with("cannot run /missing");
}

TEST(Launchers, ALostLauncherFailsTheStartAtOnce) {
  Job job;
  Command& survivor = job.launcher(0, 2, "-n 1 " + kMeet, kPatient);
  const Command& victim = job.launcher(1, 2, "-n 1 sh -c 'echo up; sleep 1000'");
  ASSERT_TRUE(eventually([&] { return !victim.out().empty(); }));
  ::kill(victim.pid(), SIGKILL);
  EXPECT_GT(survivor.wait(), 0);
  EXPECT_THAT(survivor.err(), HasSubstr("the job cannot form"));
}

// Begins a session of PMI, as MPI_Init does.
const std::string kBeginMpi = "echo cmd=init >&$PMI_FD; read answer <&$PMI_FD; echo up; ";

TEST(Launchers, ALostLauncherEndsAnMpiJob) {
  Job job;
  const std::string rest = "-n 1 bash -c '" + kBeginMpi + "exec sleep 1000'";
  Command& survivor = job.launcher(0, 2, rest, "LATECOMER_TIMEOUT=0.5");
  const Command& victim = job.launcher(1, 2, rest);
  ASSERT_TRUE(eventually([&] { return !survivor.out().empty() && !victim.out().empty(); }));
  ::kill(victim.pid(), SIGKILL);
  EXPECT_EQ(survivor.wait(), 1);
  EXPECT_THAT(survivor.err(), HasSubstr("has lost another machine's launcher"));
}

TEST(Launchers, AResetOfTheirConnectionEndsNoMpiJob) {
  Job job;
  const std::string rest =
      "-n 1 bash -c '" + kBeginMpi + "sleep 3; echo cmd=finalize >&$PMI_FD; read answer <&$PMI_FD'";
  const Command& host = job.launcher(0, 2, rest, "LATECOMER_TIMEOUT=0.5");
  const Command& other = job.launcher(1, 2, rest, "LATECOMER_TIMEOUT=0.5");
  ASSERT_TRUE(eventually([&] { return !host.out().empty() && !other.out().empty(); }));
  Command reset(fmt::format("ss --kill --no-header --tcp dport = :{}", job.port()));
  reset.wait();
  job.expect_success();
  if (reset.out().empty()) GTEST_SKIP() << "needs root, and a kernel that can reset a connection";
}

TEST(Launchers, MendTheirIdleConnectionsForMpisLastBarrier) {
  // Each SIGUSR1 lets a rank into one more barrier.
  const std::string rest = R"(--bind none -n 1 bash -c 'trap "go=1" USR1; )" + kBeginMpi + R"(
      for i in 1 2; do
        until [ $go ]; do sleep 0.05; done
        go=; echo cmd=barrier_in >&$PMI_FD; read answer <&$PMI_FD; echo $answer
      done
      echo cmd=finalize >&$PMI_FD; read answer <&$PMI_FD')";
  Job job;
  std::vector<const Command*> launchers;
  for (int node = 0; node < 4; ++node) launchers.push_back(&job.launcher(node, 4, rest));
  const auto all_have_said = [&](size_t lines) {
    return std::ranges::all_of(launchers,
                               [&](auto* each) { return each->lines().size() == lines; });
  };
  const auto count_links = [&](const char* option) {
    Command list(
        fmt::format("ss {} --no-header --tcp state established dport = :{}", option, job.port()));
    list.wait();
    return list.lines().size();
  };
  for (const size_t lines : {1, 2}) {
    ASSERT_TRUE(eventually([&] { return all_have_said(lines); }));
    if (count_links("--kill") == 0)
      GTEST_SKIP() << "needs root, and a kernel that can reset a connection";
    ASSERT_TRUE(eventually([&] {
      return count_links("") == 3 &&
             Command(fmt::format("ss -Hlt sport = :{} | grep -q .", job.port())).wait() != 0;
    }));
    for (const Command* launcher : launchers) ::kill(launcher->pid(), SIGUSR1);
  }
  job.expect_success();
}

TEST(Launchers, AnMpiProgramBelowAScriptGetsItsSignalOnce) {
  Job job;
  Command& launcher = job.launcher(0, 1, "-n 1 --grace 1000 bash -c '" + kBeginMpi + R"(
      sh -c "$0"; true' 'trap "trap - TERM; sleep 2; echo saved; exit" TERM; echo ready
                         while :; do sleep 0.05; done')",
                                   "LATECOMER_TIMEOUT=0.5");
  ASSERT_TRUE(eventually([&] { return launcher.lines().size() == 2; }));
  ::kill(launcher.pid(), SIGTERM);
  launcher.wait();
  EXPECT_THAT(launcher.out(), HasSubstr("saved"));
}

TEST(Launchers, OneThatLeavesInGoodOrderEndsNoMpiJob) {
  Job job;
  job.launcher(
      0, 2,
      "-n 1 bash -c '" + kBeginMpi + "sleep 2; echo cmd=finalize >&$PMI_FD; read answer <&$PMI_FD'",
      "LATECOMER_TIMEOUT=0.5");
  job.launcher(1, 2, "-n 1 true");
  job.expect_success();
}

TEST(Launchers, ANodeThatIsLeftStoppedIsKilled) {
  Job job;
  job.launcher(0, 2, "-n 1 sh -c '" + kWaitsInVain + "; true'");
  EXPECT_EQ(job.launcher(1, 2, "-n 2 --grace 0.2 sh -c 'kill -STOP $$'").wait(), 128 + SIGKILL);
}

TEST(ByHand, RanksMeetTwiceAndShareNodesAsTold) {
  Job job;
  std::vector<int> node_of;
  for (int rank = 0; rank < kManyMembers; ++rank) {
    job.rank(rank, kManyMembers, fmt::format("LATECOMER_NODE=n{}", 9 - rank % 3), "2");
    node_of.push_back(rank % 3);
  }
  const Views views = job.expect_success();
  EXPECT_EQ(views.places, places_of(node_of, 2));
  EXPECT_THAT(views.keys, SizeIs(2));
}

TEST(ByHand, RanksKeepClearOfTorchrunsStore) {
  Job job;
  const auto variables =
      fmt::format("TORCHELASTIC_USE_AGENT_STORE=True MASTER_PORT={}", job.port() - 1);
  job.rank(0, 2, variables);
  job.rank(1, 2);
  EXPECT_EQ(job.expect_success().places, places_of({0, 0}));
}

TEST(ByHand, ALoneRankNeedsNothing) {
  Command alone(kMeet);
  EXPECT_EQ(alone.wait(), 0);
  EXPECT_EQ(Views().add(alone).places, places_of({0}));
}

TEST(ByHand, ARankDoesNotRunAloneWhenTheEnvironmentSaysOtherwise) {
  for (const std::string name :
       {"WORLD_SIZE", "SLURM_NTASKS", "OMPI_COMM_WORLD_SIZE", "PMI_SIZE", "RANK"}) {
    Command alone(fmt::format("{}=4 {}", name, kMeet));
    EXPECT_GT(alone.wait(), 0);
    EXPECT_THAT(alone.err(), StartsWith(name));
  }
  EXPECT_EQ(Command("SLURM_NTASKS=4 WORLD_SIZE=1 " + kMeet).wait(), 0);
}

TEST(ByHand, AnImpossiblePlaceIsRefused) {
  Job job;
  job.rank(2, 2);
  job.expect_all_to_fail_with("RANK is 2, but must be a number from 0 to 1");
}

TEST(Rendezvous, AbsentMembersAreNamedToWhoeverTiresFirst) {
  Job job;
  job.rank(0, 6, kPatient);
  call(job);
  job.rank(2, 6, "LATECOMER_STARTUP_TIMEOUT=3");
  job.expect_all_to_fail_with("ranks 1, 3-5 did not come");
}

TEST(Rendezvous, ADuplicateIsAnError) {
  Job job;
  job.rank(0, 3, kPatient);
  job.rank(1, 3, kPatient);
  job.rank(1, 3, kPatient);
  job.expect_all_to_fail_with("two processes claim to be rank 1");
}

TEST(Rendezvous, DisagreeingSizesAreAnError) {
  Job job;
  job.launcher(0, 2, "-n 1 true", kPatient);
  job.launcher(1, 3, "-n 1 true", kPatient);
  job.expect_all_to_fail_with("node 1 .* has 3 nodes, but node 0 says 2");
}

TEST(Rendezvous, AMemberThatEndsFailsTheOthersAtOnce) {
  Job job;
  job.rank(0, 3, kPatient);
  join(job, 1, 3);
  job.expect_all_to_fail_with("rank 1 ended before the job had formed");
}

TEST(Rendezvous, APortInUseIsAnError) {
  Job job;
  const Fd squatter = net::listen_tcp(kLoopbackIp, {job.port(), job.port()});
  job.rank(0, 2, kPatient);
  job.expect_all_to_fail_with(fmt::format("{}: the TCP port is in use", job.port()));
}

TEST(Rendezvous, NobodyThereIsAnError) {
  Job job;
  job.rank(1, 2, "LATECOMER_STARTUP_TIMEOUT=0.2");
  job.expect_all_to_fail_with("cannot reach the rendezvous at 127.0.0.1:.*refused");
}

TEST(Rendezvous, SomeOtherServerThereIsAnError) {
  Job job;
  const Fd silent = net::listen_tcp(kLoopbackIp, {job.port(), job.port()});
  job.rank(1, 2, "LATECOMER_STARTUP_TIMEOUT=0.2");
  job.expect_all_to_fail_with("not a Latecomer job");
}

TEST(Rendezvous, RanksWithDifferentTransportsAreNamed) {
  Job job;
  for (int rank = 0; rank < 3; ++rank) job.rank(rank, 3, rank == 1 ? "LATECOMER_TRANSPORT=x" : "");
  job.expect_all_to_fail_with("differs between rank 0 and rank 1");
}

TEST(Rendezvous, StrangersDoNotDisturbIt) {
  Job job;
  // So few descriptors that the idle callers alone would use them up.
  Command host(
      fmt::format("ulimit -n 64; LATECOMER_JOB=ours LATECOMER_SECRET=ours RANK=0 WORLD_SIZE=2 "
                  "MASTER_ADDR=localhost MASTER_PORT={} {}",
                  job.port(), kMeet));
  std::mt19937 random(1);
  std::vector<Fd> idle;
  for (int i = 0; i < 600; ++i) {
    Fd socket = call(job);
    Bytes garbage;
    WireWriter(garbage).put(static_cast<uint32_t>(i % 2 == 0 ? random() : 40));
    for (size_t left = random() % 100; left > 0; --left) garbage.push_back(std::byte(random()));
    if (i % 3 == 0) net::send_some(socket.get(), garbage);
    if (i % 5 != 0) idle.push_back(std::move(socket));
  }
  for (const char* secret : {"theirs", ""}) {
    Link intruder = join(job, 1, 2, secret);
    EXPECT_FALSE(intruder.await_message(soon()));
    EXPECT_EQ(intruder.state(), Link::State::kRefused);
  }
  Command& outsider = job.rank(1, 5, kPatient + "LATECOMER_SECRET=theirs");
  EXPECT_GT(outsider.wait(), 0);
  EXPECT_THAT(outsider.err(), HasSubstr("LATECOMER_SECRET differs"));

  EXPECT_EQ(job.rank(1, 2, "LATECOMER_SECRET=ours").wait(), 0);
  EXPECT_EQ(host.wait(), 0) << host.err();
}

}  // namespace
}  // namespace lc::testing
