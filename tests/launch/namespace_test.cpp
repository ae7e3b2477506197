// Machines made of namespaces, inside a user namespace of the test's own.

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

TEST_F(Namespaces, RanksThatCannotSeeEachOthersProcessesAreDifferentNodes) {
  Command job(kInside + fmt::format(R"('
      ip link set lo up
      export WORLD_SIZE=2 MASTER_ADDR=localhost MASTER_PORT=7000 LATECOMER_NODE=same
      RANK=1 unshare --pid --fork {0} &
      RANK=0 {0} && wait')",
                                    kMeet));
  ASSERT_EQ(job.wait(), 0) << job.err();
  EXPECT_THAT(Views().add(job).places, Contains("0/2 node 0/2"));
}

}  // namespace
}  // namespace lc::testing
