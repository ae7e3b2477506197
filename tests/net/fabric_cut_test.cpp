// A card's link fails, while the nodes still reach each other over another network.

#include "net/fabric/transport.hpp"
#include "net/transport_fixture.hpp"
#include "net/unkind_fabric.hpp"

namespace lc::net::fabric {
namespace {

class FabricCut : public testing::Test, protected UnkindFabric, protected Rig {
 protected:
  FabricCut() : UnkindFabric(1) {
    settings.timeout = 4s;
    open = [this](uint32_t ip) { return open_transport(settings, ip, open_card()); };
    for (JobRank rank = 0; rank < 3; ++rank) add(rank);
    for (JobRank rank = 0; rank < 3; ++rank) send(rank, (rank + 1) % 3);
    run_until([&] {
      return std::ranges::all_of(processes(),
                                 [](Process& each) { return each.transport->drained(); });
    });
  }
  void send(JobRank from, JobRank to) {
    processes()[from].transport->send(to, Lane::kControl, {}, {});
  }
  const std::vector<Recorder::Loss>& losses_of(JobRank rank) { return processes()[rank].losses; }
};

TEST_F(FabricCut, IsReportedOnTimeAndBothEndsBlameTheSameNode) {
  cut_off = 2;
  send(0, 2);
  send(2, 0);
  ASSERT_TRUE(
      run_until([&] { return !losses_of(0).empty() && !losses_of(2).empty(); }, settings.timeout));
  EXPECT_EQ(losses_of(0)[0].peer, 2);
  EXPECT_EQ(losses_of(0)[0].culprit, Culprit::kPeersNode);
  EXPECT_EQ(losses_of(2)[0].culprit, Culprit::kOwnNode);
}

TEST_F(FabricCut, IsNotMistakenForAPeerThatResumes) {
  processes()[2].paused = true;
  send(0, 2);
  run_for(settings.timeout);
  processes()[2].paused = false;
  ASSERT_TRUE(run_until([&] { return processes()[0].transport->drained(); }));
  EXPECT_THAT(losses_of(0), testing::IsEmpty());
}

}  // namespace
}  // namespace lc::net::fabric
