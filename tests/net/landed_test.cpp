// A receiver keeps the bodies that land, and settles them late, in any order, or never.

#include <gmock/gmock.h>

#include "net/fabric/flow_rules.hpp"
#include "net/fabric/transport.hpp"
#include "net/rig.hpp"
#include "net/unkind_fabric.hpp"

namespace lc::net::fabric {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kForSlot = 9000;
constexpr size_t kForStretches = 200 * kKiB;
constexpr size_t kMoreThanSocketsHold = 32 * kMiB;
// Long enough for an acknowledgement that has nothing to ride on.
constexpr Duration kThreeTicks = 150ms;

class Landings : public testing::Test, protected UnkindFabric, protected Rig {
 protected:
  Landings() : UnkindFabric(1) {
    is_kind = keeps_bodies = true;
    takes_kept_bodies = false;
    open = [this](uint32_t ip) {
      auto opened = open_card();
      card = opened.get();
      return open_transport(settings, ip, std::move(opened));
    };
    a = &add(0);
    b = &add(1);
    keeper = &*b->keeper;
    // A test turns them on when it wants one, so a busy machine changes nothing.
    for (Process* each : {a, b}) each->transport->allow_detours(false);
  }
  ~Landings() override {
    for (const Process& each : processes()) EXPECT_THAT(each.losses, IsEmpty());
  }

  void await(const std::function<bool()>& done) {
    if (!run_until(done, 20s)) throw std::runtime_error("it never happened");
  }
  // For what needs no tick.
  void poll_briefly() {
    for (int i = 0; i < 8; ++i) {
      for (Process* each : {a, b}) each->transport->poll(*each, 0s);
    }
  }
  // The result expires once the sender has let go of the body.
  std::weak_ptr<Bytes> send(size_t bytes) {
    const Frame& frame =
        sent.emplace_back(0, pattern(40, sent.size()), pattern(bytes, -sent.size()));
    const auto body = std::make_shared<Bytes>(frame.body);
    a->transport->send(1, Lane::kBulk, frame.head, {*body, owner_of(body)});
    return body;
  }
  std::weak_ptr<Bytes> land(size_t bytes) {
    if (bytes == kForSlot) a->transport->expect_body(1);
    poll_briefly();
    auto body = send(bytes);
    await([&, before = keeper->unsettled.size()] { return keeper->unsettled.size() > before; });
    return body;
  }
  void take_detour() {
    a->transport->allow_detours(true);
    await([&] { return a->transport->drained(); });
    a->transport->allow_detours(false);
  }
  void finish() {
    await([&] {
      keeper->take_some();
      return b->frames.size() >= sent.size() && a->transport->drained();
    });
    EXPECT_TRUE(bodies_last(b->frames) == bodies_last(sent));
  }
  void await_free_slots() {
    await([&] { return b->transport->slots_granted() == 0; });
  }
  static void damage(ByteView bytes) { const_cast<std::byte&>(bytes[0]) ^= std::byte{1}; }

  UnkindCard* card = nullptr;  // The receiver's.
  std::vector<Frame> sent;
  Process* a;
  Process* b;
  Keeper* keeper;
};

TEST_F(Landings, AreAcknowledgedOnlyUpToTheFirstThatIsNotSettled) {
  const std::array bodies{land(kForSlot), land(kForSlot), land(kForSlot)};
  send(0);
  EXPECT_EQ(keeper->take(2), Verdict::kSound);
  EXPECT_EQ(keeper->take(0), Verdict::kSound);
  await([&] { return bodies[0].expired(); });
  run_for(kThreeTicks);
  ASSERT_FALSE(bodies[1].expired());
  finish();
  await_free_slots();
}

// A tick may come to the rescue of a round, but not of many.
TEST_F(Landings, AreAcknowledgedAtOnceIfThatWasAskedForMeanwhile) {
  for (int round = 0; round < 10; ++round) {
    const auto body = land(kForSlot);
    a->transport->request_acknowledgements();
    poll_briefly();
    ASSERT_FALSE(body.expired());
    keeper->take();
    poll_briefly();
    ASSERT_TRUE(body.expired());
  }
}

TEST_F(Landings, MayBeSettledAsTheyLand) {
  keeper->after_landing = [&] { keeper->take(); };
  for (int round = 0; round < 3; ++round) {
    for (const size_t bytes : {kForSlot, kForSlot, kForStretches}) send(bytes);
    finish();
  }
  await_free_slots();
}

TEST_F(Landings, KeepTheirSlotsWhileOthersComeAndGo) {
  land(kForSlot);
  for (int i = 0; i < 100; ++i) {
    land(kForSlot);
    ASSERT_LE(keeper->unsettled[1].landing, 2);
    ASSERT_EQ(keeper->take(1), Verdict::kSound);
  }
  ASSERT_EQ(keeper->take(), Verdict::kSound);
  finish();
}

TEST_F(Landings, IgnoreAMarkThatComesAgain) {
  uint64_t mark = 0;
  on_write = [&](const Card::Write& write) { mark = write.data; };
  for (const size_t bytes : {kForSlot, kForStretches}) {
    land(bytes);
    const uint32_t slots = b->transport->slots_granted();
    card->client->on_landed(mark);
    ASSERT_EQ(b->transport->slots_granted(), slots);
    ASSERT_EQ(keeper->unsettled.size(), 1);
    finish();
  }
}

TEST_F(Landings, ThatWereTakenBeforeTheirTrueMarkNeedNoDetour) {
  uint64_t mark = 0;
  on_write = [&](const Card::Write& write) { mark = write.data; };
  for (const auto& [bytes, sound_stretches] : {std::pair(kForSlot, 0),
                                               {kForSlot + 1, 0},
                                               {kForStretches, 0},
                                               {kForStretches, 1},
                                               {kForStretches, 2}}) {
    land(bytes);
    for (int i = 0; i < sound_stretches; ++i) keeper->take(), poll_briefly();
    const ByteView in_slot = keeper->unsettled.at(0).bytes;
    damage(in_slot);
    ASSERT_EQ(keeper->take(), Verdict::kDamaged);
    card->client->on_landed(mark);
    poll_briefly();
    damage(in_slot);  // That mends it.
    card->client->on_landed(mark);
    finish();
  }
  EXPECT_THAT(b->damages, IsEmpty());
  await_free_slots();
}

TEST_F(Landings, AreJudgedByTheTrailerThatCameWithThem) {
  land(kForSlot);
  land(kForSlot);
  const Landed first = keeper->unsettled[0];
  // Another frame is replayed into its slot, whole and well sealed.
  copy_bytes({keeper->unsettled[1].bytes.data(), kForSlot + kMostTrailerBytes},
             const_cast<std::byte*>(first.bytes.data()));
  EXPECT_EQ(keeper->take(), Verdict::kDamaged);
  take_detour();
  finish();
}

TEST_F(Landings, ThatAreDamagedAreSentAgain) {
  const auto body = land(kForSlot);
  land(kForStretches);
  ASSERT_EQ(keeper->take(1), Verdict::kSoundSoFar);
  poll_briefly();
  ASSERT_EQ(keeper->unsettled.size(), 2);
  for (const Landed& each : keeper->unsettled) damage(each.bytes);
  for (int i = 0; i < 2; ++i) ASSERT_EQ(keeper->take(), Verdict::kDamaged);
  run_for(kThreeTicks);
  ASSERT_FALSE(body.expired());
  take_detour();
  finish();
  EXPECT_THAT(b->damages, ElementsAre(0, 0));
  await_free_slots();
}

TEST_F(Landings, ShareNoPlaceWithTheDetourAndUseItsCopyOnlyIfDamaged) {
  for (const size_t bytes : {kForSlot, kForSlot, kForStretches}) land(bytes);
  int places = 0;
  b->place = [&](uint64_t bytes) { return ++places, body_of(Bytes(bytes)); };
  take_detour();
  ASSERT_EQ(places, 0);
  ASSERT_THAT(b->frames, IsEmpty());
  damage(keeper->unsettled[1].bytes);
  for (const Verdict verdict : {Verdict::kSound, Verdict::kDamaged, Verdict::kSoundSoFar})
    EXPECT_EQ(keeper->take(), verdict);
  poll_briefly();
  ASSERT_EQ(keeper->sent_again, 2);
  EXPECT_THAT(b->damages, ElementsAre(0));
  finish();
  await_free_slots();
}

TEST_F(Landings, ThatAreNeverSettledDoNotKeepTheLinkFromUse) {
  land(kForSlot);
  land(kForStretches);
  keeper->unsettled.clear();
  take_detour();
  sent.clear();
  await([&, before = writes] { return send(kForSlot), finish(), writes > before; });
}

TEST_F(Landings, ThatHaveEndedGetNoCopyFromTheDetour) {
  land(kForSlot);
  cut_off = 1;
  keeper->take();
  take_detour();
  finish();
}

TEST_F(Landings, ThatEndWhileTheDetoursCopyIsUnderWayGetNone) {
  land(kMoreThanSocketsHold);
  a->transport->allow_detours(true);
  await([&] {
    return !a->stalls.empty() && a->transport->backlog_bytes() < kMoreThanSocketsHold / 2;
  });
  keeper->discard(keeper->unsettled[0].landing);
  sent.clear();
  finish();
}

TEST_F(Landings, ThatAreDiscardedAreAcknowledgedAndCostNoMoreWrites) {
  for (const size_t bytes : {kForSlot, kForSlot, kForStretches, kForStretches}) land(bytes);
  const std::vector<Landed> all = keeper->unsettled;
  const uint64_t before = writes;
  damage(all[1].bytes);
  EXPECT_EQ(keeper->take(3), Verdict::kSoundSoFar);
  EXPECT_EQ(keeper->take(1), Verdict::kDamaged);
  for (const Landed& each : all) keeper->discard(each.landing);
  poll_briefly();
  ASSERT_EQ(a->transport->backlog_bytes(), 0);
  sent.clear();
  finish();
  EXPECT_EQ(writes, before);
  EXPECT_THAT(b->damages, IsEmpty());
  await_free_slots();
}

TEST_F(Landings, MayBeDiscardedWhileTheNextStretchIsUnderWay) {
  land(kForStretches);
  const Landing landing = keeper->unsettled[0].landing;
  holds_writes = true;
  keeper->take();
  poll_briefly();
  holds_writes = false;
  keeper->discard(landing);
  sent.clear();
  finish();
  await_free_slots();
}

TEST_F(Landings, WhoseSenderHadChangedThemAreWithdrawn) {
  on_write = [](const Card::Write& write) { damage(write.sources[0].bytes); };
  land(kForSlot);
  EXPECT_EQ(keeper->take(), Verdict::kDamaged);
  take_detour();
  EXPECT_EQ(keeper->sent_again, 1);
  EXPECT_TRUE(b->withdrawn == (std::vector<Frame>{{0, sent[0].head}}));
  EXPECT_THAT(b->frames, IsEmpty());
  EXPECT_THAT(b->damages, IsEmpty());
}

TEST_F(Landings, OutlastAnErrorOfTheCard) {
  for (const size_t bytes : {kForSlot, kForSlot, kForStretches}) land(bytes);
  damage(keeper->unsettled[0].bytes);
  b->transport->allow_detours(true);
  card->client->on_failed(0, "the connection was reset");
  poll_briefly();
  a->transport->allow_detours(true);
  finish();
}

TEST_F(Landings, StayWithinTheShareOfSlots) {
  b->transport->share_limits(kMostSlots / kSlotsInSlab);
  EXPECT_FALSE(b->transport->is_short_of_slots());
  after_each_poll = [&](Transport&) { EXPECT_LE(b->transport->slots_granted(), kSlotsInSlab + 1); };
  for (int i = 0; i < 100; ++i) send(kForSlot);
  run_for(20ms);
  await([&] { return b->transport->is_short_of_slots(); });
  finish();
  await_free_slots();
  EXPECT_FALSE(b->transport->is_short_of_slots());
}

TEST_F(Landings, LieInTheReceiversSlabsUntilTheCardHasClosed) {
  const auto memory = std::make_shared<Bytes>(8 * kSlotsInSlab * kSlotBytes);
  size_t used = 0;
  b->transport->take_slabs_from([&](size_t bytes) {
    return Slab{std::span(*memory).subspan(std::exchange(used, used + bytes), bytes), memory};
  });
  for (uint32_t i = 0; i <= kSlotsInSlab; ++i) land(kForSlot);
  for (const Landed& each : keeper->unsettled)
    ASSERT_EQ(each.bytes.data(), memory->data() + each.position);
  finish();
  EXPECT_GT(memory.use_count(), 2);
  b->transport.reset();
  EXPECT_EQ(memory.use_count(), 1);
}

}  // namespace
}  // namespace lc::net::fabric
