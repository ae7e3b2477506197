// Slots and offers: what they cost, and that a late write does no harm. Each runs over the
// unkind fabric, and over libfabric's providers.

#include <thread>

#include "net/fabric/link.hpp"
#include "net/fabric/transport.hpp"
#include "net/stall_clock.hpp"
#include "net/transport_fixture.hpp"
#include "net/unkind_fabric.hpp"

namespace lc::net::fabric {
namespace {

struct HoldsFabric {
  UnkindFabric fabric{1};
};

class Push : protected HoldsFabric, public TransportFixture {
 protected:
  Push() {
    fabric.is_hardware = GetParam() == "unkind";
    if (is_unkind())
      open = [this](uint32_t ip) { return open_transport(settings, ip, fabric.open_card()); };
    a = &add(0);
    b = &add(1);
  }
  // These tests are of the fabric's own ways.
  template <typename... Arguments>
  Process& add(const Arguments&... arguments) {
    Process& added = Rig::add(arguments...);
    added.transport->allow_detours(false);
    return added;
  }
  static bool is_unkind() { return GetParam().starts_with("unkind"); }

  void settle() {
    ASSERT_TRUE(run_until([&] {
      return std::ranges::all_of(processes(), [](Process& process) {
        return !process.transport || process.paused || process.transport->drained();
      });
    }));
  }
  // Each miss earns the sender some slots. On a busy machine, it may take so long that they have
  // been given back.
  void earn_slots(Process& from, JobRank to, int misses) {
    for (int tries = 0; tries < 20; ++tries) {
      const Time start = monotonic_now();
      for (int i = 0; i < misses; ++i)
        from.transport->send(to, Lane::kBulk, {}, body_of(Bytes(9000)));
      settle();
      if (monotonic_now() - start < (kTicksUntilSlotsReturn - 1) * kStallCheckPeriod) return;
    }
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
  ASSERT_TRUE(run_until([&] { return b->transport->slots_granted() == 1; }));
  b->transport->send(0, Lane::kControl, {}, {});
  settle();
  a->transport->send(1, Lane::kBulk, {}, body_of(pattern(50000, 1)));
  settle();
  EXPECT_TRUE(b->frames == (std::vector<Frame>{{0, {}, pattern(50000, 1)}}));
  // An offer would have earned it more.
  EXPECT_EQ(b->transport->slots_granted(), 0);
}

TEST_P(Push, GivesBackSlotsThatItNoLongerUses) {
  earn_slots(*a, 1, 4);
  EXPECT_GT(b->transport->slots_granted(), 0);
  EXPECT_TRUE(run_until([&] { return b->transport->slots_granted() == 0; }));
}

TEST_P(Push, OfferedStillArrivesWhileOthersHoldAllTheSlots) {
  b->transport->share_limits(kMostSlots / kSlotsInSlab);
  earn_slots(*a, 1, 16);
  lose_a();
  ASSERT_GE(b->transport->slots_granted(), kSlotsInSlab);
  const uint32_t held = b->transport->slots_granted();
  Process& c = add(2);
  b->frames.clear();
  const std::vector<Frame> sent(20, {2, {}, pattern(200 * kKiB, 1)});
  for (const Frame& frame : sent) c.transport->send(1, Lane::kBulk, {}, body_of(frame.body));
  after_each_poll = [&](Transport&) { EXPECT_LE(b->transport->slots_granted(), held + 1); };
  settle();
  EXPECT_TRUE(b->frames == sent);
}

// The receiver's slots are used again and again, so one that had been taken back would be hit.
TEST_P(Push, LateFromALostPeerSpoilsNothingThatOthersHaveSent) {
  Process& c = add(2);
  earn_slots(*a, 1, 8);
  lose_a();
  const uint32_t held = b->transport->slots_granted();
  EXPECT_GE(held, 8);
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
  EXPECT_TRUE(run_until([&] { return b->transport->slots_granted() <= held; }));
  EXPECT_EQ(b->transport->slots_granted(), held);
}

TEST_P(Push, LateFromALostPeerDoesNotReachItsPlace) {
  if (!is_unkind()) GTEST_SKIP() << "only the unkind fabric can hold a write back";
  const Body placed = body_of(Bytes(kMiB));
  b->place = [&](uint64_t) { return Body{placed.bytes, placed.owner}; };
  fabric.holds_writes = true;
  a->transport->send(1, Lane::kBulk, {}, body_of(pattern(kMiB, 1)));
  ASSERT_TRUE(run_until([&] { return fabric.writes == 1; }));
  lose_a();
  fabric.holds_writes = false;
  run_for(120ms);
  EXPECT_EQ(placed.owner.use_count(), 1);
  EXPECT_TRUE(std::ranges::equal(placed.bytes, Bytes(kMiB)));
  EXPECT_EQ(b->frame_count, 0);
}

// As after a rejoin: the same memory may now serve a new transport.
TEST_P(Push, LateAfterTheReceiverHasClosedIsNotTaken) {
  earn_slots(*a, 1, 8);
  a->paused = true;
  b->transport.reset();
  addresses.erase(1);
  b = &add(1, kLoopback, key = random_key());
  Process& c = add(2);
  earn_slots(c, 1, 8);
  b->frames.clear();
  for (int i = 0; i < 8; ++i) a->transport->send(1, Lane::kBulk, {}, body_of(pattern(9000, 1)));
  a->paused = false;
  const std::vector<Frame> sent(8, {2, {}, pattern(9000, 2)});
  for (const Frame& frame : sent) c.transport->send(1, Lane::kBulk, {}, body_of(frame.body));
  ASSERT_TRUE(run_until([&] { return b->frames.size() >= sent.size(); }));
  run_for(100ms);
  EXPECT_TRUE(b->frames == sent);
  EXPECT_TRUE(b->losses.empty());
}

// With a receive queue for each peer, rxm answers every sixteenth packet with a credit, and crashes
// if that comes during the close.
TEST_P(Push, ClosesSafelyJustAfterItsPeer) {
  if (GetParam() != "libfabric:verbs") GTEST_SKIP() << "only verbs had such queues";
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

// The receiver has room for only some of the packets, which the provider may have cut into
// segments.
TEST_P(Push, ResumesAfterItsPeerHasLeftInTheMiddleOfAPacket) {
  for (JobRank rank = 2; rank < 6; ++rank) {
    Process& leaver = add(rank);
    leaver.transport->send(1, Lane::kControl, Bytes(8), {});
    ASSERT_TRUE(run_until([&] { return leaver.transport->drained(); }));
    b->paused = true;
    for (int i = 0; i < 30; ++i) leaver.transport->send(1, Lane::kControl, Bytes(rank * 1100), {});
    run_for(100ms);
    leaver.transport.reset();
    b->paused = false;
    run_for(100ms);
  }
  b->frames.clear();
  a->transport->send(1, Lane::kControl, Bytes(8), {});
  EXPECT_TRUE(run_until([&] { return std::ranges::count(b->frames, 0U, &Frame::from) == 1; }));
}

TEST_P(Push, RegistersAgainWhatWasMappedAgain) {
  if (!is_unkind()) GTEST_SKIP() << "only the unkind fabric counts";
  earn_slots(*a, 1, 1);
  Bytes memory(9000);
  const auto registrations_for = [&](const Home& home) {
    const uint64_t before = fabric.registrations;
    a->transport->send(1, Lane::kBulk, {}, {.bytes = memory, .home = &home});
    settle();
    return fabric.registrations - before;
  };
  auto mapping = std::make_shared<int>();
  EXPECT_EQ(registrations_for({mapping}), 1);
  EXPECT_EQ(registrations_for({mapping}), 0);
  mapping = std::make_shared<int>();
  EXPECT_EQ(registrations_for({mapping}), 1);
}

std::vector<std::string> fabrics() {
  std::vector<std::string> all{"unkind", "unkind in software"};
  std::ranges::copy_if(kTransports, std::back_inserter(all),
                       [](const std::string& name) { return name.starts_with("libfabric"); });
  return all;
}

INSTANTIATE_TEST_SUITE_P(All, Push, testing::ValuesIn(fabrics()), transport_test_name);

}  // namespace
}  // namespace lc::net::fabric
