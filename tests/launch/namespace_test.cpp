// Machines made of namespaces, inside a user namespace of the test's own.

#include "base/clock.hpp"
#include "launch/jobs.hpp"

namespace lc::testing {
namespace {

using namespace ::testing;

class Namespaces : public Test {
 protected:
  void SetUp() override {
    if (Command(kInside + "'ip link add type veth && ip link add type bridge'").wait() != 0) {
      GTEST_SKIP() << "cannot make namespaces here";
    }
  }

  // Machine 0 runs the script, and `on1` runs a command on machine 1. They are joined by `wire`
  // (10.1.0.x). Each also has a docker0, with the same address, and its default route leads there.
  static std::string two_machines(const std::string& script) {
    return kInside + R"('
      set -e
      mount -t tmpfs none /run
      export XDG_STATE_HOME=/run  # In one home, the jobs of these tests would take turns.
      ip netns add one
      on1="ip netns exec one"
      for on in "" "$on1"; do
        $on ip link add docker0 type bridge
        $on ip address add 172.17.0.1/16 dev docker0
        $on ip link set docker0 up
        $on ip link set lo up
        $on ip route add default via 172.17.0.2
      done
      ip link add wire type veth peer name wire netns one
      ip address add 10.1.0.1/24 dev wire && ip link set wire up
      $on1 ip address add 10.1.0.2/24 dev wire && $on1 ip link set wire up
      )" + script +
           "\nwait'";
  }

  // The ranks meet by a route that they are then told not to prefer, as if they had met by MPI.
  static std::string meet_after(const std::string& set_up) {
    return two_machines(set_up + fmt::format(R"(
      export WORLD_SIZE=2 MASTER_ADDR=10.1.0.1 MASTER_PORT=7000 LATECOMER_PORTS=7100-7103
      export LATECOMER_INTERFACE=${{LATECOMER_INTERFACE-docker0,wire}}
      RANK=1 $on1 {0} &
      RANK=0 {0} || true)",
                                             kMeet));
  }

  static void expect_both_to_fail(const std::string& set_up, const std::string& pattern) {
    Command job(meet_after(set_up));
    job.wait();
    EXPECT_THAT(Views().add(job).places, IsEmpty());
    const std::string error =
        "the job cannot form: [^\n]*cannot reach[^\n]*" + pattern + "[^\n]*\n";
    EXPECT_THAT(job.err(), MatchesRegex(error + error));
  }

  static std::string dropping(const std::string& packets) {
    return R"($on1 nft "table inet wall { chain in { type filter hook input priority 0;
                        ct state established meta length < 1000 accept; )" +
           packets + " drop; }; }\"";
  }

  static inline const std::string kInside =
      kOurJob + "PATH=$PATH:/usr/sbin unshare --map-root-user --net --mount sh -c ";
};

TEST_F(Namespaces, LaunchersListenOnTheRouteToTheRendezvous) {
  Command job(two_machines(fmt::format(R"(
      $on1 {0} -n 1 --node 1 --nodes 2 --rendezvous 10.1.0.1:7000 {1} &
      {0} -n 2 --node 0 --nodes 2 --rendezvous 10.1.0.1:7000 {1})",
                                       kRun, kMeet)));
  ASSERT_EQ(job.wait(), 0) << job.err();
  EXPECT_THAT(Views().add(job).ips, ElementsAre("10.1.0.1", "10.1.0.1", "10.1.0.2"));
}

// Debian maps a machine's own name to 127.0.1.1.
TEST_F(Namespaces, ARendezvousWhoseNameIsLoopbackAtHomeStillWorks) {
  Command job(two_machines(fmt::format(R"(
      echo 127.0.1.1 head > /run/hosts && mount --bind /run/hosts /etc/hosts
      export WORLD_SIZE=3 MASTER_ADDR=head MASTER_PORT=7000 LATECOMER_SECRET=s
      RANK=2 MASTER_ADDR=10.1.0.1 $on1 {0} &
      RANK=1 {0} &
      RANK=0 {0})",
                                       kMeet)));
  ASSERT_EQ(job.wait(), 0) << job.err();
  const Views views = Views().add(job);
  EXPECT_THAT(views.ips, ElementsAre("10.1.0.1", "10.1.0.1", "10.1.0.2"));
  EXPECT_EQ(views.places, places_of({0, 0, 1}));
  EXPECT_EQ(job.err(), "");
}

TEST_F(Namespaces, AnAddressThatPeersCannotReachIsPassedOver) {
  Command job(meet_after(""));
  ASSERT_EQ(job.wait(), 0) << job.err();
  EXPECT_THAT(Views().add(job).ips, ElementsAre("10.1.0.1", "10.1.0.2")) << job.err();
}

TEST_F(Namespaces, ARailThatLeadsNowhereOrIsMissingCostsOnlyAWarning) {
  Command job(meet_after("export LATECOMER_INTERFACE=wire,docker0 LATECOMER_RAILS=3"));
  ASSERT_EQ(job.wait(), 0) << job.err();
  EXPECT_THAT(Views().add(job).ips, ElementsAre("10.1.0.1", "10.1.0.2")) << job.err();
  EXPECT_THAT(
      job.err(),
      MatchesRegex(".*warning: rail 2 .*172.17.0.1.*warning: rail 3 .*rank 0 has no interface.*"));
}

TEST_F(Namespaces, IfThereIsNoOtherTheErrorNamesItAndTheSetting) {
  expect_both_to_fail("LATECOMER_INTERFACE=docker0",
                      "From 172.17.0.1 to 172.17.0.1, TCP to port 710. .*LATECOMER_INTERFACE");
}

TEST_F(Namespaces, AFirewallThatLetsNoDatagramsInIsNamed) {
  expect_both_to_fail(
      dropping("meta l4proto udp"),
      "From 10.1.0.1 to 10.1.0.2, TCP passes, but UDP to port 710. does not.*LATECOMER_PORTS");
}

TEST_F(Namespaces, SoIsOneThatLetsNoConnectionsIn) {
  expect_both_to_fail(
      dropping("tcp dport 7100-7103"),
      "TCP to port 710. gets no answer, and UDP to port 710. passes.*LATECOMER_PORTS");
}

TEST_F(Namespaces, AndOneThatLetsConnectionsCarryNothing) {
  expect_both_to_fail(R"($on1 nft "table inet wall { chain out { type filter hook output priority 0;
                                   tcp sport 7100-7103 tcp flags & (psh | fin | rst) != 0 drop; }; }")",
                      "connects, but carries nothing.*LATECOMER_PORTS");
}

TEST_F(Namespaces, APathThatLosesLongPacketsCostsOnlyAWarning) {
  Command job(meet_after(dropping("meta length > 1000")));
  ASSERT_EQ(job.wait(), 0) << job.err();
  EXPECT_THAT(Views().add(job).ips, ElementsAre("10.1.0.1", "10.1.0.2")) << job.err();
  EXPECT_THAT(job.err(), ContainsRegex("warning: .*10.1.0.2.*long packets are lost.*MTU"));
}

// As on a lossy path, where any one connection may back off for longer than the trial lasts.
TEST_F(Namespaces, TheFirstCallAtEachPortMayNeverGetThrough) {
  Command job(two_machines(fmt::format(R"(
      $on1 nft "table inet wall {{
        set seen {{ type inet_service; flags dynamic; }}; set lost {{ type inet_service; flags dynamic; }};
        chain in {{ type filter hook input priority 0; tcp dport 7000 accept;
          tcp flags == syn tcp dport != @seen add @seen {{ tcp dport }} add @lost {{ tcp sport }};
          tcp flags == syn tcp sport @lost drop; }}; }}"
      export WORLD_SIZE=2 MASTER_ADDR=10.1.0.1 MASTER_PORT=7000
      RANK=1 $on1 {0} &
      RANK=0 {0})",
                                       kMeet)));
  ASSERT_EQ(job.wait(), 0) << job.err();
  EXPECT_THAT(Views().add(job).ips, ElementsAre("10.1.0.1", "10.1.0.2")) << job.err();
}

// Left alone, the trial of this path would end after 4 s. The probes see nothing of the kill.
TEST_F(Namespaces, AKillDuringTheTrialOfAddressesIsReportedInTime) {
  const std::string launcher = kRun + "-n 1 --nodes 2 --rendezvous 10.1.0.1:7000 --node ";
  const std::string bare = "env WORLD_SIZE=2 MASTER_ADDR=10.1.0.1 MASTER_PORT=7000 RANK=";
  for (const std::string& start : {bare, launcher}) {
    const std::string script = fmt::format(R"(
        $on1 nft "table inet wall {{ chain out {{ type filter hook output priority 0;
                  tcp sport 7100-7103 tcp flags & (fin | rst) != 0 drop; }}; }}"
        export LATECOMER_PORTS=7100-7103
        $on1 {0}1 sh -c "timeout --foreground -s KILL 2.5 {1}; echo killed; exit 1" &
        {0}0 {1} || true)",
                                           start, kMeet);
    Command job(two_machines(dropping("meta length > 1000") + script));
    ASSERT_TRUE(eventually([&] { return !job.out().empty(); })) << job.err();
    const Time killed_at = monotonic_now();
    ASSERT_EQ(job.wait(), 0);
    EXPECT_LT((monotonic_now() - killed_at) / std::chrono::milliseconds(1), 2000) << start;
    // The kernel resets the connection of a process that dies with unread input.
    EXPECT_THAT(job.err(), ContainsRegex("the job cannot form: (a process .* has ended|rank 1|"
                                         "a connection of rank 0 was reset)"));
  }
}

TEST_F(Namespaces, OneThatIsOpenForTheJobsPortsIsNoObstacle) {
  Command job(meet_after(dropping("th dport != 7100-7103")));
  ASSERT_EQ(job.wait(), 0) << job.err();
  EXPECT_THAT(Views().add(job).places, SizeIs(2)) << job.err();
}

TEST_F(Namespaces, ARendezvousWhoseNameComesLateOrIsWrongAtFirstIsWaitedFor) {
  for (const char* first_entry : {"127.0.0.1 localhost", "10.1.0.2 head"}) {
    Command job(two_machines(fmt::format(R"(
        echo "hosts: files" > /run/sources && mount --bind /run/sources /etc/nsswitch.conf
        echo {2} > /run/hosts && mount --bind /run/hosts /etc/hosts
        $on1 {0} -n 1 --node 1 --nodes 2 --rendezvous head:7000 {1} &
        sleep 0.5
        echo 10.1.0.1 head > /run/hosts
        LATECOMER_STARTUP_TIMEOUT=20 {0} -n 1 --node 0 --nodes 2 --rendezvous head:7000 {1})",
                                         kRun, kMeet, first_entry)));
    ASSERT_EQ(job.wait(), 0) << job.err();
    EXPECT_EQ(Views().add(job).places, places_of({0, 1}));
  }
}

TEST_F(Namespaces, RanksThatCannotSeeEachOthersProcessesAreOneNode) {
  Command job(kInside + fmt::format(R"('
      ip link set lo up
      export WORLD_SIZE=2 MASTER_ADDR=localhost MASTER_PORT=7000 LATECOMER_NODE=same
      RANK=1 unshare --pid --fork {0} &
      RANK=0 {0} && wait')",
                                    kMeet));
  ASSERT_EQ(job.wait(), 0) << job.err();
  EXPECT_THAT(Views().add(job).places, Contains("0/2 node 0/1"));
}

}  // namespace
}  // namespace lc::testing
