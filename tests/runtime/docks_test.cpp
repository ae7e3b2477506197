// One process's docks, with the ledger and the ranks' progress moved by hand.

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include "runtime/scripts/exchanges.hpp"
#include "script/crate.hpp"

namespace lc::runtime {
namespace {

using protocol::kWindow;

// Rank 0 of two nodes.
class Docks : public testing::Test {
 protected:
  static constexpr uint32_t kLocalRanks = 256;

  static Group make_group() {
    std::vector<uint32_t> nodes(2 * kLocalRanks, 1);
    std::fill_n(nodes.begin(), kLocalRanks, 0);
    const auto process = std::make_shared<shm::LocalProcess>(shm::create_shared_file("heap"),
                                                             Fd(::eventfd(0, EFD_NONBLOCK)));
    return {.info = {.layout = std::make_shared<protocol::Layout>(nodes)},
            .memory = std::make_shared<shm::CommMemory>(
                shm::CommMemory::Place{std::make_shared<Fd>(shm::create_shared_file("test"))},
                std::vector(kLocalRanks, process), 0, DigestKey())};
  }

  // From that rank of the other node, with one parcel for this rank.
  bool land(Seq seq, uint32_t sender = 0, uint64_t parcel_bytes = 16) {
    std::vector<script::CrateEntry> crate(2 + parcel_bytes / sizeof(script::CrateEntry));
    crate[0].bytes = 1;
    crate[1].bytes = parcel_bytes;
    const ByteView body = std::as_bytes(std::span(crate));
    const script::Shipment shipment{.reader = 0, .is_crate = true};
    const script::Script script = script::exchange_script(group.layout(), kLocalRanks + sender,
                                                          std::array{Rank{0}}, {&shipment, 1});
    return exchanges.land({.seq = seq, .label = script.rows()[0].label, .content = {body.size()}},
                          body);
  }
  void join(Seq seq) { exchanges.join(nullptr, {.seq = seq}, player); }
  void succeed_by_verdict(Seq seq) {
    ASSERT_TRUE(group.memory->ledger().acknowledge(seq));
    group.memory->ledger().freeze();
    for (uint32_t index = 0; index < kLocalRanks; ++index)
      group.memory->rank_state(index).completed = seq;
  }

  const Group group = make_group();
  Exchanges exchanges{group};
  script::Player player{group.memory->ledger(), script::kCommonQueue};
};

TEST_F(Docks, TakeNoSecondCopyForACallThatSucceededByTheVerdict) {
  ASSERT_TRUE(land(1));
  ASSERT_FALSE(land(1 + kWindow));
  succeed_by_verdict(1);
  EXPECT_TRUE(land(1 + kWindow));
  EXPECT_TRUE(land(1));
}

TEST_F(Docks, AreNotReadForACallThatSucceededByTheVerdict) {
  join(1);
  ASSERT_TRUE(land(1));
  ASSERT_EQ(exchanges.collect().size(), 1);
  succeed_by_verdict(1);
  EXPECT_TRUE(land(1 + kWindow));
  EXPECT_TRUE(exchanges.collect().empty());
}

TEST_F(Docks, GrowForAWindowOfCratesFromEveryRank) {
  for (Seq seq = 1; seq <= kWindow; ++seq) {
    join(seq);
    for (uint32_t copy = 0; copy < 2 * kLocalRanks; ++copy)
      ASSERT_TRUE(land(seq, copy % kLocalRanks, 4000));
  }
  EXPECT_EQ(exchanges.collect().size(), kWindow * 2 * kLocalRanks);
}

}  // namespace
}  // namespace lc::runtime
