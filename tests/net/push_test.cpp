// Slots, windows and offers: what they cost, and that a late write does no harm. Each runs over the
// unkind fabric, and over libfabric's providers.

#include <ranges>
#include <thread>

#include "net/fabric/link.hpp"
#include "net/fabric/transport.hpp"
#include "net/transport_fixture.hpp"
#include "net/unkind_fabric.hpp"

namespace lc::net::fabric {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAreArray;

constexpr uint32_t kPartBytes = 5000;
constexpr WindowId kWindow{7, 1};

struct HoldsFabric {
  UnkindFabric fabric{1};
};

class Push : protected HoldsFabric, public TransportFixture {
 protected:
  Push() {
    fabric.checks_end_to_end = GetParam() == "unkind";
    if (is_unkind())
      open = [this](uint32_t ip) { return open_transport(settings, ip, fabric.open_card()); };
    a = &add(0);
    b = &add(1);
  }
  static bool is_unkind() { return GetParam().starts_with("unkind"); }

  void settle() {
    ASSERT_TRUE(run_until([&] {
      return std::ranges::all_of(processes(), [](Process& process) {
        return !process.transport || process.paused || process.transport->drained();
      });
    }));
  }
  // Each miss earns the sender some slots.
  void earn_slots(Process& from, JobRank to, int misses) {
    for (int i = 0; i < misses; ++i)
      from.transport->send(to, Lane::kBulk, {}, body_of(Bytes(9000)));
    settle();
  }
  // Rank 1 opens it, and tells rank 0.
  Body open_window(WindowId id, size_t bytes) {
    Body memory = body_of(Bytes(bytes));
    b->transport->open_window(id, {memory.bytes, memory.owner}, kPartBytes);
    b->transport->send(0, Lane::kControl, {}, {});
    settle();
    return memory;
  }
  bool send_part(WindowId id, WindowPart part, size_t bytes = kPartBytes) {
    Body body = body_of(pattern(bytes, part.index));
    return a->transport->send_into_window(1, id, part, body);
  }
  // Rank 1 gives rank 0 up, while that is paused with its grants.
  void lose_a() {
    a->paused = true;
    b->place = [](uint64_t) -> Body { throw std::bad_alloc(); };
    a->transport->send(1, Lane::kBulk, {}, body_of(Bytes(1)));
    EXPECT_THROW(run_until([&] { return a->transport->flush(), false; }), std::bad_alloc);
    b->place = nullptr;
    ASSERT_TRUE(run_until([&] { return !b->losses.empty(); }));
  }

  Process* a;
  Process* b;
};

TEST_P(Push, DeliversEveryFrameOnceWhicheverWayItGoes) {
  std::mt19937_64 random(1);
  std::array<std::vector<Frame>, 2> sent;
  for (int i = 0; i < 1500; ++i) {
    const JobRank from = random() % 5 == 0;
    const size_t head = 8 + random() % (random() % 20 == 0 ? 20000 : 280);
    const size_t body = random() % 3 == 0 ? 0 : random() % (i % 500 == 7 ? 9 * kMiB : 90 * kKiB);
    const Frame& frame = sent[from].emplace_back(from, pattern(head, i), pattern(body, -i));
    (from == 0 ? a : b)->transport->send(1 - from, Lane::kBulk, frame.head, body_of(frame.body));
    if (random() % 10 == 0) run_for(200us);
  }
  settle();
  for (const JobRank from : {0, 1}) {
    std::vector<Frame>& received = (from == 0 ? b : a)->frames;
    EXPECT_TRUE(bodies_last(received) == bodies_last(sent[from]));
  }
  EXPECT_EQ(a->transport->backlog_bytes() + b->transport->backlog_bytes(), 0);
}

TEST_P(Push, SettlesToOneOperationAFrame) {
  if (!is_unkind()) GTEST_SKIP() << "only the unkind fabric counts";
  fabric.is_kind = true;
  const auto mapped = std::make_shared<Bytes>(8 * 40000);
  const Home home{mapped};
  const auto exchange = [&] {
    for (size_t i = 0; i < 8; ++i) {
      for (const JobRank to : {0, 1}) {
        Body body{.bytes = std::span(*mapped).subspan(i * 40000, 40000), .home = &home};
        (to == 0 ? b : a)->transport->send(to, Lane::kBulk, pattern(120, i), std::move(body));
      }
      for (Process* each : {a, b}) each->transport->poll(*each, 0s);
    }
  };
  for (int step = 0; step < 5; ++step) exchange();
  fabric.packets = fabric.writes = fabric.registrations = 0;
  for (int step = 0; step < 10; ++step) exchange();
  EXPECT_EQ(fabric.writes, 160);
  // On a busy machine, a link may have seemed idle for a tick.
  EXPECT_LE(fabric.packets, 8);
  EXPECT_LE(fabric.registrations, 4);
}

TEST_P(Push, ToAPeerThatExpectsItNeedsNoOffer) {
  a->transport->expect_body(1);
  ASSERT_TRUE(run_until([&] { return b->slots_taken() == 1; }));
  b->transport->send(0, Lane::kControl, {}, {});
  b->place = [](uint64_t) { return Body{}; };
  settle();
  a->transport->send(1, Lane::kBulk, {}, body_of(pattern(50000, 1)));
  settle();
  EXPECT_TRUE(b->frames == (std::vector<Frame>{{0, {}, pattern(50000, 1)}}));
  EXPECT_EQ(b->slots_taken(), 0);
}

TEST_P(Push, GivesBackSlotsThatItNoLongerUses) {
  earn_slots(*a, 1, 4);
  EXPECT_GT(b->slots_taken(), 0);
  EXPECT_TRUE(run_until([&] { return b->slots_taken() == 0; }));
}

TEST_P(Push, WritesPartsStraightIntoAWindow) {
  EXPECT_FALSE(send_part(kWindow, {0}));
  const Body memory = open_window(kWindow, 2 * kPartBytes + 10);
  EXPECT_FALSE(send_part({7, 17}, {0}));
  EXPECT_FALSE(send_part(kWindow, {0}, kPartBytes - 1));
  EXPECT_FALSE(send_part(kWindow, {2}));
  EXPECT_FALSE(send_part(kWindow, {3}, 10));
  EXPECT_TRUE(send_part(kWindow, {2, 5}, 10));
  EXPECT_TRUE(send_part(kWindow, {1, 7}));
  settle();
  const std::vector<Recorder::Part> parts{{0, kWindow, 2, 5}, {0, kWindow, 1, 7}};
  EXPECT_THAT(b->parts, UnorderedElementsAreArray(parts));
  EXPECT_TRUE(std::ranges::equal(memory.bytes.first(kPartBytes), Bytes(kPartBytes)));
  EXPECT_TRUE(
      std::ranges::equal(memory.bytes.subspan(kPartBytes, kPartBytes), pattern(kPartBytes, 1)));
  EXPECT_TRUE(std::ranges::equal(memory.bytes.last(10), pattern(10, 2)));
  b->transport->close_window(kWindow, WindowEnd::kComplete);
  EXPECT_EQ(memory.owner.use_count(), 1);
}

// As after a failure and a shrink. The two stay in touch, so the write must not break their link.
TEST_P(Push, LateIntoAnAbandonedWindowIsNotTakenForANewerOne) {
  const std::weak_ptr<const void> abandoned = open_window(kWindow, kPartBytes).owner;
  b->transport->close_window(kWindow, WindowEnd::kAbandoned);
  const Body newer = open_window({8, 1}, kPartBytes);
  ASSERT_TRUE(send_part(kWindow, {0}));
  settle();
  EXPECT_FALSE(abandoned.expired());
  EXPECT_THAT(b->parts, IsEmpty());
  EXPECT_TRUE(std::ranges::equal(newer.bytes, Bytes(kPartBytes)));
  EXPECT_TRUE(send_part({8, 1}, {0}));
  settle();
  EXPECT_EQ(b->parts.size(), 1);
  EXPECT_THAT(a->losses, IsEmpty());
  EXPECT_THAT(b->losses, IsEmpty());
}

// The receiver's slots are used again and again, so one that had been taken back would be hit.
TEST_P(Push, LateFromALostPeerSpoilsNothingThatOthersHaveSent) {
  Process& c = add(2);
  earn_slots(*a, 1, 8);
  lose_a();
  std::vector<Body> kept;
  b->handle = [&](JobRank from, ByteView, const Body& body) {
    EXPECT_EQ(from, 2);
    kept.push_back({body.bytes, body.owner});
  };
  for (int round = 0; round < 4; ++round) {
    for (int i = 0; i < 16; ++i) c.transport->send(1, Lane::kBulk, {}, body_of(pattern(9000, 2)));
    settle();
  }
  for (int i = 0; i < 8; ++i) a->transport->send(1, Lane::kBulk, {}, body_of(pattern(9000, 1)));
  a->paused = false;
  ASSERT_TRUE(run_until([&] { return a->transport->backlog_bytes() == 0; }));
  run_for(50ms);
  EXPECT_EQ(kept.size(), 64);
  for (const Body& body : kept) EXPECT_TRUE(std::ranges::equal(body.bytes, pattern(9000, 2)));
  const auto was_hit = [&](uint32_t slot) {
    return std::ranges::equal(b->slot(slot).first(9000), pattern(9000, 1));
  };
  EXPECT_EQ(std::ranges::count_if(std::views::iota(0U, b->slot_count()), was_hit), 8);
}

TEST_P(Push, LateFromALostPeerFindsItsPlaceKept) {
  if (!is_unkind()) GTEST_SKIP() << "only the unkind fabric can hold a write back";
  std::weak_ptr<const void> placed;
  b->place = [&](uint64_t bytes) {
    Body body = body_of(Bytes(bytes));
    placed = body.owner;
    return body;
  };
  fabric.holds_writes = true;
  a->transport->send(1, Lane::kBulk, {}, body_of(pattern(kMiB, 1)));
  ASSERT_TRUE(run_until([&] { return fabric.writes == 1; }));
  lose_a();
  fabric.holds_writes = false;
  run_for(120ms);
  EXPECT_FALSE(placed.expired());
  EXPECT_EQ(b->frame_count, 0);
}

// As after a rejoin: the same memory now serves a new transport.
TEST_P(Push, LateAfterTheReceiverHasClosedLandsNowhere) {
  const Body memory = open_window(kWindow, kPartBytes);
  b->transport.reset();
  addresses.erase(1);
  b = &add(1, kLoopback, key = random_key());
  Process& c = add(2);
  b->transport->open_window(kWindow, {memory.bytes, memory.owner}, kPartBytes);
  b->transport->send(2, Lane::kControl, {}, {});
  ASSERT_TRUE(run_until([&] { return c.frame_count == 1; }));
  send_part(kWindow, {0});
  run_for(100ms);
  EXPECT_THAT(b->parts, IsEmpty());
  EXPECT_TRUE(std::ranges::equal(memory.bytes, Bytes(kPartBytes)));
}

// Over verbs, the provider answers every sixteenth packet with a credit. Here that packet is a
// goodbye. If the credit comes during the close, as it did in two rounds of five, that crashes.
TEST_P(Push, ClosesSafelyJustAfterItsPeer) {
  if (GetParam() != "libfabric:verbs") GTEST_SKIP() << "only verbs close in silence";
  for (JobRank rank = 2; rank < 22; rank += 2) {
    Process& last = add(rank);
    Process& first = add(rank + 1);
    for (int i = 0; i < 15; ++i) last.transport->send(rank + 1, Lane::kControl, Bytes(8), {});
    settle();
    const std::jthread closing([&] { first.transport.reset(); });
    std::this_thread::sleep_for(20ms);
    last.transport.reset();
  }
}

TEST_P(Push, RegistersAgainWhatWasMappedAgain) {
  if (!is_unkind()) GTEST_SKIP() << "only the unkind fabric counts";
  Bytes memory(9000);
  const auto registrations_for = [&](const Home& home) {
    const uint64_t before = fabric.registrations;
    a->transport->open_window({1, before}, {.bytes = memory, .home = &home}, kPartBytes);
    a->transport->close_window({1, before}, WindowEnd::kComplete);
    return fabric.registrations - before;
  };
  auto mapping = std::make_shared<int>();
  EXPECT_EQ(registrations_for({mapping}), 1);
  EXPECT_EQ(registrations_for({mapping}), 0);
  mapping = std::make_shared<int>();
  EXPECT_EQ(registrations_for({mapping}), 1);
}

TEST(Password, OpensAPacketOnlyFromItsSenderToItsReceiverInItsJob) {
  UnkindFabric fabric(1);
  const auto card = fabric.open_card();
  Station station(*card);
  station.self = 1;
  station.key = random_key();
  const Link link(*card->route_to(0, card->address()), station);
  const auto opens = [&](uint64_t password) { return link.is_from_peer({.password = password}); };
  EXPECT_TRUE(opens(station.password(0, 1)));
  EXPECT_FALSE(opens(station.password(0, 2)));
  EXPECT_FALSE(opens(station.password(2, 1)));
  EXPECT_FALSE(opens(station.password(1, 0)));
  station.key = random_key();
  EXPECT_FALSE(opens(station.password(0, 1)));
}

std::vector<std::string> fabrics() {
  std::vector<std::string> all{"unkind", "unkind with checksums"};
  std::ranges::copy_if(kTransports, std::back_inserter(all),
                       [](const std::string& name) { return name.starts_with("libfabric"); });
  return all;
}

INSTANTIATE_TEST_SUITE_P(All, Push, testing::ValuesIn(fabrics()), transport_test_name);

}  // namespace
}  // namespace lc::net::fabric
