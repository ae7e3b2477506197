// Threads that meet through the caller's allgather.

#include "bootstrap/discovery.hpp"

#include <gmock/gmock.h>

#include <barrier>
#include <cstring>
#include <future>

#include "base/error.hpp"
#include "bootstrap/identity.hpp"
#include "bootstrap/transport_choice.hpp"
#include "net/rdma_cards.hpp"

namespace lc::bootstrap {
namespace {

using namespace ::testing;

class CallersAllgather : public Test {
 protected:
  static constexpr int kRanks = 4;

  std::vector<std::future<Roster>> meet() {
    std::vector<std::future<Roster>> rosters(kRanks);
    for (int rank = 0; rank < kRanks; ++rank) {
      rosters[rank] = std::async(std::launch::async, [this, rank] { return meet_as(rank); });
    }
    return rosters;
  }

  // The longest card that there can be.
  static BusinessCard card_of(int rank) {
    BusinessCard card{.pid = rank};
    card.transport.bytes = card.transport.data.size();
    card.transport.data.back() = std::byte(rank);
    return card;
  }

  // Two ranks on each of two nodes. Returns what each chose, which must be the same.
  std::string choose_with(const std::string& transport, const std::string& on_rank_3 = "") {
    for (Settings& settings : settings_) settings.transport = transport;
    if (!on_rank_3.empty()) settings_[3].transport = on_rank_3;
    settings_[0].node = settings_[2].node = "z";
    for (auto& roster : meet()) roster.wait();
    EXPECT_THAT(choices_, Each(choices_[0]));
    return choices_[0];
  }

  std::array<Settings, kRanks> settings_;
  std::array<int, kRanks> claimed_ranks_ = {0, 1, 2, 3};

 private:
  Roster meet_as(int rank) {
    std::pair context(this, rank);
    lc_config config = LC_CONFIG_INIT;
    config.rank = claimed_ranks_[rank];
    config.size = kRanks;
    config.allgather_context = &context;
    config.allgather = [](const void* mine, void* all, size_t bytes, void* opaque) {
      const auto [test, self] = *static_cast<decltype(context)*>(opaque);
      test->posted_[self] = mine;
      test->barrier_.arrive_and_wait();
      for (int i = 0; i < kRanks; ++i) {
        std::memcpy(static_cast<char*>(all) + i * bytes, test->posted_[i], bytes);
      }
      test->barrier_.arrive_and_wait();
      return 0;
    };
    Discovery discovery(find_exchange(config, settings_[rank]), settings_[rank]);
    choices_[rank] = choose_transport(discovery, settings_[rank]).describe();
    return discovery.join(card_of(rank));
  }

  std::array<std::string, kRanks> choices_;
  std::barrier<> barrier_{kRanks};
  std::array<const void*, kRanks> posted_{};
};

TEST_F(CallersAllgather, GivesEveryRankTheSameRoster) {
  settings_[0].node = settings_[2].node = "z";
  std::vector<net::JobKey> keys;
  for (auto& future : meet()) {
    const Roster roster = future.get();
    EXPECT_EQ(roster.self, keys.size());
    EXPECT_THAT(roster.node_of, ElementsAre(0, 1, 0, 1));
    EXPECT_THAT(roster.hosts, ElementsAre(host_name(), host_name()));
    for (int rank = 0; rank < kRanks; ++rank) {
      EXPECT_EQ(roster.cards.at(rank).pid, rank);
      EXPECT_EQ(roster.cards.at(rank).transport.data, card_of(rank).transport.data);
    }
    keys.push_back(roster.key);
  }
  EXPECT_THAT(keys, Each(keys.front()));
}

TEST_F(CallersAllgather, AllRanksLearnWhoseSecretDiffers) {
  settings_[2].secret = "other";
  for (auto& roster : meet()) {
    EXPECT_THAT([shared = roster.share()] { shared.get(); },
                ThrowsMessage<Error>(HasSubstr("between rank 0 and rank 2")));
  }
}

TEST_F(CallersAllgather, AllRanksLearnOfThoseThatWouldRunOtherEngines) {
  settings_[1].engines = 2;
  settings_[2].disable = "stripes";
  for (auto& roster : meet()) {
    EXPECT_THAT([shared = roster.share()] { shared.get(); },
                ThrowsMessage<Error>(testing::ContainsRegex("between rank 0 and ranks 1.*2")));
  }
}

TEST_F(CallersAllgather, AllRanksLearnOfOneThatAloneWouldChooseATransport) {
  settings_[1].transport = "auto";
  for (auto& roster : meet()) {
    EXPECT_THAT([shared = roster.share()] { shared.get(); },
                ThrowsMessage<Error>(HasSubstr("TRANSPORT differs between rank 0 and rank 1")));
  }
}

TEST_F(CallersAllgather, RailsMustBeTheSameAndInRange) {
  const auto expect_refusal = [&](uint64_t of_rank_1, uint64_t of_others, const char* text) {
    for (Settings& settings : settings_) settings.rails = of_others;
    settings_[1].rails = of_rank_1;
    for (auto& roster : meet())
      EXPECT_THAT([shared = roster.share()] { shared.get(); },
                  ThrowsMessage<Error>(HasSubstr(text)));
  };
  expect_refusal(2, 1, "LATECOMER_RAILS differs between rank 0 and rank 1");
  expect_refusal(0, 0, "LATECOMER_RAILS is 0, but must be from 1 to 4");
  expect_refusal(5, 5, "LATECOMER_RAILS is 5");
}

TEST_F(CallersAllgather, AllRanksLearnOfOneThatFailsBetweenTheRounds) {
  settings_[2].interface = "pigeon0";
  auto rosters = meet();
  for (int rank = 0; rank < kRanks; ++rank) {
    EXPECT_THAT([shared = rosters[rank].share()] { shared.get(); },
                ThrowsMessage<Error>(HasSubstr(rank == 2 ? "pigeon0" : "has failed on rank 2")));
  }
}

TEST_F(CallersAllgather, AutoChoosesTcpWithoutACard) {
  if (net::find_rdma_card()) GTEST_SKIP() << "this machine has one";
  EXPECT_THAT(choose_with("auto"), AllOf(StartsWith("tcp, because"), HasSubstr("no RDMA card")));
}

#ifdef LATECOMER_HAS_LIBFABRIC
TEST_F(CallersAllgather, AutoChoosesAProviderThatPassesTheTrial) {
  for (Settings& settings : settings_) settings.timeout = std::chrono::seconds(30);
  EXPECT_THAT(choose_with("auto:net"), StartsWith("libfabric:net, because"));
}

// That rank runs no engine for the whole job, but may for a part of it.
TEST_F(CallersAllgather, AutoChoosesTcpIfAnyRankCannotOpenTheProvider) {
  EXPECT_THAT(choose_with("auto:net", "auto:pigeon"),
              AllOf(StartsWith("tcp, because RDMA failed on rank 3"), HasSubstr("'pigeon'")));
}

TEST_F(CallersAllgather, AutoChoosesTcpIfProvidersDiffer) {
  EXPECT_THAT(choose_with("auto:net", "auto:tcp;ofi_rxm"),
              StartsWith("tcp, because rank 0 has libfabric:net, but rank 3 has"));
}
#endif

TEST_F(CallersAllgather, AllRanksLearnOfOneThatIsOutOfPlace) {
  claimed_ranks_[3] = 1;
  for (auto& roster : meet()) {
    EXPECT_THAT([shared = roster.share()] { shared.get(); },
                ThrowsMessage<Error>(HasSubstr("place of rank 3 claims to be rank 1")));
  }
}

TEST_F(CallersAllgather, ItsFailureAndAnImpossibleRankAreErrors) {
  lc_config config = LC_CONFIG_INIT;
  config.allgather = [](const void*, void*, size_t, void*) { return 42; };
  const auto find = [&] { const Discovery discovery(find_exchange(config, {}), {}); };
  EXPECT_THAT(find, ThrowsMessage<Error>(HasSubstr("rank 0 of size 0")));
  config.size = 2;
  EXPECT_THAT(find, ThrowsMessage<Error>(HasSubstr("returned 42")));
}

}  // namespace
}  // namespace lc::bootstrap
