// Threads that meet through the caller's allgather.

#include "bootstrap/discovery.hpp"

#include <gmock/gmock.h>

#include <barrier>
#include <cstring>
#include <future>

#include "base/error.hpp"
#include "bootstrap/identity.hpp"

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
    return choose_discovery(config, settings_[rank])->join(card_of(rank));
  }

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
  const auto find = [&] { choose_discovery(config, {}); };
  EXPECT_THAT(find, ThrowsMessage<Error>(HasSubstr("rank 0 of size 0")));
  config.size = 2;
  EXPECT_THAT(find, ThrowsMessage<Error>(HasSubstr("returned 42")));
}

}  // namespace
}  // namespace lc::bootstrap
