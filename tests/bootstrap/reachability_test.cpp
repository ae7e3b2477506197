#include "bootstrap/reachability.hpp"

#include <gmock/gmock.h>

#include <functional>

namespace lc::bootstrap {
namespace {

using namespace ::testing;
using Tcp = ProbeResult::Tcp;

constexpr ProbeResult kWorks{Tcp::kAnswered, true};

// Site s has the address 10.n.0.s on each of its networks n. `fate` is for probes within a network.
AddressChoice choose(const std::vector<std::vector<uint32_t>>& networks_of,
                     const std::function<ProbeResult(size_t from, size_t to)>& fate = {}) {
  std::vector<Site> sites;
  for (uint32_t from = 0; from < networks_of.size(); ++from) {
    Site& site = sites.emplace_back(Site{"m" + std::to_string(from)});
    for (const uint32_t network : networks_of[from])
      site.addresses.push_back({10 << 24 | network << 16 | from, 5, 6});
    for (const size_t to : targets_of(from, networks_of.size())) {
      for (const uint32_t own : networks_of[from]) {
        for (const uint32_t theirs : networks_of[to])
          site.results.push_back(own != theirs ? ProbeResult() : fate ? fate(from, to) : kWorks);
      }
    }
  }
  return choose_addresses(sites);
}

const std::vector<std::vector<uint32_t>> kSixOnOneNetwork(6, {1});

TEST(Reachability, PreferredAddressesStayIfTheyWork) {
  const AddressChoice choice = choose({{1, 2}, {1, 2}, {1, 2}});
  EXPECT_THAT(choice.addresses, Each(0));
  EXPECT_TRUE(choice.is_flawless);
}

TEST(Reachability, AllMoveToTheNetworkThatTheLastMachineHasToo) {
  const AddressChoice choice = choose({{1, 2}, {1, 3, 2}, {2, 1}, {1, 2}, {1, 2}, {4, 2}});
  EXPECT_THAT(choice.addresses, ElementsAre(1, 2, 0, 1, 1, 1));
  EXPECT_TRUE(choice.is_flawless);
}

TEST(Reachability, OneBrokenPairIsNoObstacle) {
  const AddressChoice choice = choose(kSixOnOneNetwork, [](size_t from, size_t to) {
    return from + to == 1 ? ProbeResult() : kWorks;
  });
  EXPECT_FALSE(choice.is_flawless);
  EXPECT_EQ(choice.obstacle, "");
}

TEST(Reachability, AnyMachineThatLetsNoDatagramInOrOutIsNamed) {
  for (size_t walled = 0; walled < kSixOnOneNetwork.size(); ++walled) {
    const std::string name = "m" + std::to_string(walled) + " \\(10.1.0..\\)";
    const auto inward = [&](size_t, size_t to) {
      return ProbeResult{Tcp::kAnswered, to != walled};
    };
    const auto outward = [&](size_t from, size_t) { return inward(0, from); };
    EXPECT_THAT(choose(kSixOnOneNetwork, inward).obstacle,
                ContainsRegex("cannot reach " + name + ".*UDP to port 6 does not"));
    EXPECT_THAT(choose(kSixOnOneNetwork, outward).obstacle, ContainsRegex(name + " cannot reach"));
  }
}

TEST(Reachability, TwoIslandsAreAnObstacleThoughEachMachineReachesSome) {
  EXPECT_THAT(choose({{1}, {1}, {1}, {2}, {2}, {2}}).obstacle,
              HasSubstr("m0 (10.1.0.0) cannot reach m5 (10.2.0.5)"));
}

TEST(Reachability, SoAreNetworksThatOnlyPairsShare) {
  EXPECT_THAT(choose({{1, 3}, {1, 2}, {2, 3}}).obstacle, HasSubstr("LATECOMER_INTERFACE"));
}

}  // namespace
}  // namespace lc::bootstrap
