// How much memory verbs lock. These run only where LATECOMER_TRANSPORT names that provider.

#include <fstream>

#include "net/fabric/registry.hpp"
#include "net/transport_fixture.hpp"

namespace lc::net {
namespace {

class LockedMemory : public testing::Test, protected Rig {
 protected:
  void SetUp() override {
    settings.transport = kTransports.front();
    if (settings.transport != "libfabric:verbs") GTEST_SKIP() << "only verbs lock memory";
  }
};

uint64_t pinned_bytes() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "VmPin:") continue;
  uint64_t kib = 0;
  status >> kib;
  return kib * kKiB;
}

// All the transports are in this process, so each figure is a mean over them.
TEST_F(LockedMemory, StaysWithinItsLimitAmongAThousandNodes) {
  constexpr JobRank kRanks = 12;
  constexpr JobRank kPeersLater = 1023;
  std::vector<Process*> all;
  for (JobRank rank = 0; rank < kRanks; ++rank) all.push_back(&add(rank));
  const uint64_t unused = pinned_bytes() / kRanks;
  const auto connect_each_to_next = [&](JobRank count) {
    for (JobRank from = 0; from < kRanks; ++from) {
      for (JobRank step = 1; step <= count; ++step)
        all[from]->transport->send((from + step) % kRanks, Lane::kControl, Bytes(2000), {});
    }
    EXPECT_TRUE(run_until([&] {
      return std::ranges::all_of(all, [](Process* each) { return each->transport->drained(); });
    }));
    return pinned_bytes() / kRanks;
  };
  const uint64_t with_two_peers = connect_each_to_next(1);
  const uint64_t with_all = connect_each_to_next(kRanks - 1);
  std::cout << "Pinned KiB: " << unused / kKiB << " unused, " << with_two_peers / kKiB
            << " with 2 peers, " << with_all / kKiB << " with " << kRanks - 1 << '\n';
  // To spare, since the provider's own buffers are for all peers together.
  constexpr uint64_t kBufferBytesForPeer = 32 * 1536;
  const uint64_t for_peer = (with_all - with_two_peers) / (kRanks - 3) + kBufferBytesForPeer;
  EXPECT_EQ(unused, 0);
  EXPECT_LT(with_all + kPeersLater * for_peer + fabric::Registry::kMostBytes, 256'000'000);
}

}  // namespace
}  // namespace lc::net
