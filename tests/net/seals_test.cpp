// What the fabric transport believes: nothing of a stranger's, and nothing that was damaged.

#include "net/fabric/seals.hpp"

#include <numeric>
#include <set>

#include "net/fabric/flow_rules.hpp"
#include "net/fabric/transport.hpp"
#include "net/transport_fixture.hpp"
#include "net/unkind_fabric.hpp"

namespace lc::net::fabric {
namespace {

// A packet, a write to a slot once that has been earned, and an offer with three stretches.
constexpr std::array<size_t, 3> kBodyBytes{2000, 9000, 200 * kKiB};

struct HoldsFabric {
  UnkindFabric fabric{1};
};

// The parameter says whether the cards are like verbs.
class Believes : protected HoldsFabric, public testing::TestWithParam<bool>, protected Rig {
 protected:
  Believes() {
    fabric.is_hardware = GetParam();
    open = [this](uint32_t ip) {
      auto card = fabric.open_card();
      cards.push_back(card.get());
      return open_transport(settings, ip, std::move(card));
    };
    start_pair();
    // They would hide a link that a stranger has broken.
    for (Process* each : {a, b}) each->transport->allow_detours(false);
  }

  void start_pair() {
    for (Process& each : processes()) each.transport.reset();
    addresses.clear();
    key = random_key();
    sent.clear();
    a = &add(0);
    b = &add(1);
  }
  void send(size_t body_bytes) {
    const Frame& frame =
        sent.emplace_back(0, pattern(40, sent.size()), pattern(body_bytes, -sent.size()));
    a->transport->send(1, Lane::kBulk, frame.head, body_of(frame.body));
  }
  bool has_loss() const { return !a->losses.empty() || !b->losses.empty(); }
  void settle() {
    ASSERT_TRUE(run_until([&] {
      return has_loss() || (b->frames.size() >= sent.size() && a->transport->drained());
    }));
  }
  void send_all_kinds() {
    for (int round = 0; round < 4; ++round) {
      for (const size_t bytes : kBodyBytes) send(bytes);
      settle();
    }
  }
  void expect_all_intact() {
    EXPECT_FALSE(has_loss());
    EXPECT_TRUE(bodies_last(b->frames) == bodies_last(sent));
  }
  // The next frame is damaged by `harm`. Others keep coming, which must not hide that.
  void expect_it_to_arrive_intact(size_t body_bytes, const std::function<void()>& harm) {
    start_pair();
    a->transport->expect_body(1);
    send(0);
    ASSERT_TRUE(run_until([&] { return a->transport->drained(); }));
    harm();
    send(body_bytes);
    const auto has_come = [&, damaged = sent.back()] {
      return std::ranges::count(b->frames, damaged) > 0;
    };
    EXPECT_TRUE(run_until([&] { return send(0), run_for(5ms), has_come() || has_loss(); }, 20s));
    settle();
    expect_all_intact();
    fabric.on_packet = nullptr;
    fabric.on_write = nullptr;
    fabric.on_landing = nullptr;
  }
  // Its body and trailer, as they land.
  Bytes write_to_a_third_rank(size_t body_bytes) {
    const Process& third = add(2);
    const auto deliver = [&](Bytes body) {
      const size_t count = third.frames.size();
      a->transport->send(2, Lane::kBulk, pattern(40, 77), body_of(std::move(body)));
      EXPECT_TRUE(
          run_until([&] { return third.frames.size() > count && a->transport->drained(); }));
    };
    Bytes write;
    fabric.on_landing = [&](std::span<std::byte> landed) {
      write.assign(landed.begin(), landed.end());
    };
    a->transport->allow_detours(false);
    a->transport->expect_body(2);
    deliver({});
    deliver(pattern(body_bytes, 78));
    a->transport->allow_detours(true);
    fabric.on_landing = nullptr;
    return write;
  }
  Card::Client& receiver() { return *cards.back()->client; }

  std::vector<UnkindFabric::UnkindCard*> cards;
  std::vector<Frame> sent;
  Process* a = nullptr;
  Process* b = nullptr;
};

TEST_P(Believes, NoMarkThatAStrangerMakesUp) {
  std::mt19937_64 random(1);
  send(0);
  settle();
  after_each_poll = [&](Transport&) {
    for (uint64_t slot = 0; slot < kSlotsInSlab; ++slot) {
      for (const uint64_t rest : {0UL, 1UL << 30, 1UL << 31, random() << kSlotBits})
        receiver().on_landed((rest | slot) & cards.back()->data_mask());
    }
  };
  send_all_kinds();
  expect_all_intact();
}

// The slot then holds what an earlier write has left, or a half of this one.
TEST_P(Believes, NoGuessedMarkBeforeItsWriteHasLanded) {
  if (!fabric.is_hardware) GTEST_SKIP() << "only a short mark can be guessed";
  std::vector<uint64_t> marks;
  after_each_poll = [&](Transport&) {
    for (const uint64_t mark : marks) receiver().on_landed(mark);
  };
  fabric.on_write = [&](const Card::Write& write) { marks.push_back(write.data); };
  send(0);
  settle();
  send_all_kinds();
  expect_all_intact();
}

TEST_P(Believes, NoReplayWholeOrAltered) {
  std::vector<Bytes> packets;
  std::vector<uint64_t> marks;
  fabric.on_packet = [&](size_t /*to*/, const Bytes& packet) { packets.push_back(packet); };
  fabric.on_write = [&](const Card::Write& write) {
    marks.push_back(write.data);
    packets.emplace_back(write.sources[1].bytes.begin(), write.sources[1].bytes.end());
  };
  for (int round = 0; round < 3; ++round) {
    send_all_kinds();
    fabric.is_kind = true;
    run_for(1ms);
    fabric.is_kind = false;
    for (const uint64_t mark : std::vector(marks)) receiver().on_landed(mark);
    for (Bytes packet : std::vector(packets)) {
      for (auto* card : cards) card->client->on_packet(packet);
      packet.back() ^= std::byte{1};
      for (auto* card : cards) card->client->on_packet(packet);
      packet[offsetof(Header, serial) + 2] ^= std::byte{1};
      for (auto* card : cards) card->client->on_packet(packet);
    }
  }
  send_all_kinds();
  expect_all_intact();
}

// A third process has the same key, and has taken none of these serials.
TEST_P(Believes, NothingThatWasMeantForAnotherRank) {
  std::vector<Bytes> packets;
  fabric.on_packet = [&](size_t /*to*/, const Bytes& packet) { packets.push_back(packet); };
  send_all_kinds();
  const Process& third = add(2);
  run_for(1ms);
  after_each_poll = [&](Transport&) {
    for (const Bytes& packet : std::exchange(packets, {})) receiver().on_packet(packet);
  };
  run_for(10ms);
  EXPECT_TRUE(third.frames.empty() && third.losses.empty());
}

// With the ticket of the slot where it lands, and a seal to match, only its password tells.
TEST_P(Believes, NoWriteThatWasMeantForAnotherRank) {
  for (const bool has_right_ticket : {false, true}) {
    Bytes write;
    bool was_replayed = false;
    expect_it_to_arrive_intact(kBodyBytes[1], [&] {
      write = write_to_a_third_rank(kBodyBytes[1]);
      ASSERT_GT(write.size(), kBodyBytes[1]);
      fabric.on_landing = [&](std::span<std::byte> landed) {
        const auto trailer = std::span(write).subspan(kBodyBytes[1]);
        if (has_right_ticket) {
          copy_bytes(landed.subspan(kBodyBytes[1] + offsetof(Header, ticket), sizeof(Ticket)),
                     &trailer[offsetof(Header, ticket)]);
          Seals(key).seal(trailer);
        }
        copy_bytes(write, landed.data());  // A slot has room for the longest trailer.
        was_replayed = true;
      };
    });
    EXPECT_TRUE(was_replayed);
  }
}

TEST_P(Believes, NothingThatChangesAfterItWasVerified) {
  b->handle = [&](JobRank from, ByteView head, const Body& body) {
    for (const std::span<std::byte> target : cards.back()->targets())
      std::ranges::fill(target, std::byte{0x7f});
    b->frames.push_back({from, {head.begin(), head.end()}, {body.bytes.begin(), body.bytes.end()}});
  };
  for (int round = 0; round < 3; ++round) {
    for (const size_t bytes : kBodyBytes) send(bytes), settle();
  }
  expect_all_intact();
}

TEST_P(Believes, NoDamagedBody) {
  for (const size_t bytes : {kBodyBytes[1], kBodyBytes[2]}) {
    expect_it_to_arrive_intact(bytes, [&] {
      fabric.on_landing = [](std::span<std::byte> landed) { landed[100] ^= std::byte{1}; };
    });
  }
}

TEST_P(Believes, NoDamagedLengthOrHead) {
  for (const size_t at : {offsetof(Header, body_bytes), sizeof(Header) + 20}) {
    expect_it_to_arrive_intact(kBodyBytes[1], [&] {
      fabric.on_landing = [&](std::span<std::byte> landed) {
        landed[kBodyBytes[1] + at] ^= std::byte{8};
      };
    });
  }
}

TEST_P(Believes, NoDamagedMarkAndMissesItsWrite) {
  for (const uint64_t bit : {1U, 1U << 20}) {
    expect_it_to_arrive_intact(
        kBodyBytes[1], [&] { fabric.on_write = [&](Card::Write& write) { write.data ^= bit; }; });
  }
}

TEST_P(Believes, NoDamagedPacket) {
  for (const size_t at : {offsetof(Header, serial), offsetof(Header, head_bytes), size_t{1000}}) {
    expect_it_to_arrive_intact(kBodyBytes[0], [&] {
      fabric.on_packet = [&](size_t /*to*/, Bytes& packet) {
        if (packet.size() > kBodyBytes[0]) packet[at] ^= std::byte{1};
      };
    });
  }
}

TEST_P(Believes, NothingThatAStrangerWritesWithAGuessedKey) {
  for (const size_t bytes : {kBodyBytes[1], kBodyBytes[2]}) {
    expect_it_to_arrive_intact(bytes, [&] {
      fabric.on_landing = [](std::span<std::byte> landed) {
        std::ranges::fill(landed, std::byte{0x7f});
      };
    });
  }
}

INSTANTIATE_TEST_SUITE_P(All, Believes, testing::Bool(),
                         [](const auto& each) { return each.param ? "hardware" : "software"; });

TEST(Seals, HoldOnlyFromTheirSenderToTheirReceiverInTheirJob) {
  const Seals seals(random_key());
  const Seals others(random_key());
  EXPECT_EQ((std::set{seals.password({0, 1}), seals.password({0, 2}), seals.password({1, 0}),
                      seals.password({1, 1}), others.password({0, 1})})
                .size(),
            5);
  Bytes packet = pattern(sizeof(Header) + 300, 1);
  seals.seal(packet);
  EXPECT_TRUE(seals.is_sealed(packet));
  EXPECT_FALSE(others.is_sealed(packet));
  EXPECT_FALSE(seals.is_sealed(ByteView(packet).first(packet.size() - 1)));
  for (std::byte& byte : packet) {
    byte ^= std::byte{1};
    ASSERT_FALSE(seals.is_sealed(packet));
    byte ^= std::byte{1};
  }
}

TEST(Serials, AreKnownInWhateverOrderTheyCame) {
  std::array<uint64_t, 6> order{};
  std::iota(order.begin(), order.end(), 1);
  do {
    Serials serials;
    uint32_t added = 1;  // A bit for each.
    for (const uint64_t serial : order) {
      serials.add(serial);
      added |= 1U << serial;
      for (uint64_t each = 1; each < 8; ++each)
        ASSERT_EQ(serials.contains(each), added >> each & 1);
      ASSERT_EQ(serials.without_gap(), std::countr_one(added) - 1);
    }
  } while (std::ranges::next_permutation(order).found);
}

}  // namespace
}  // namespace lc::net::fabric
