#include "engine/landed_bodies.hpp"

#include <gmock/gmock.h>

#include <thread>

namespace lc::engine {
namespace {

using namespace std::chrono_literals;
using net::Landing;
using net::Verdict;
using protocol::Message;
using protocol::Result;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr uint64_t kBytes = 8192;
constexpr Checksum kSealed = 7;
constexpr Checksum kOfAStretch = 8;
constexpr Checksum kWrong = 9;

// Each body's landing, slot and operation have the same number.
class Landed : public testing::Test, LandedBodies::Host {
 protected:
  protocol::Payload land(Landing landing, Message::Topic topic = Result{},
                         uint64_t body_bytes = kBytes) {
    protocol::Payload place = make_ref<protocol::Block>(body_bytes);
    bodies.keep(now, landing, 1, {.seq = landing, .topic = topic, .payload = place},
                {.from = landing, .to = 1000, .bytes = kBytes, .seq = landing});
    return place;
  }
  Take take(Checksum digest, TakeOrder order = TakeOrder::kStaying) {
    const uint64_t number = board[order].claim().value();
    const Take taken = board[order].at(number);
    board[order].finish(number, digest);
    EXPECT_TRUE(bodies.poll(now));
    return taken;
  }

  Time now{};
  TakeBoard board{};
  Tally tally;
  LandedBodies bodies{*this, board, tally};
  std::vector<Landing> settled;
  std::vector<Landing> discarded;
  std::vector<std::pair<Seq, Checksum>> delivered;

 private:
  Verdict settle(Landing landing, Checksum of_copy) override {
    settled.push_back(landing);
    if (of_copy == kOfAStretch) return Verdict::kSoundSoFar;
    return of_copy == kSealed ? Verdict::kSound : Verdict::kDamaged;
  }
  void discard(Landing landing) override { discarded.push_back(landing); }
  void deliver(Time, NodeId, Message&& message, Checksum digest) override {
    delivered.emplace_back(message.seq, digest);
  }
};

TEST_F(Landed, ABodyIsDeliveredOnceItsTakeHasFinished) {
  const auto place = land(3);
  EXPECT_FALSE(bodies.poll(now));
  EXPECT_THAT(settled, IsEmpty());
  EXPECT_EQ(take(kSealed).from, 3);
  EXPECT_THAT(delivered, ElementsAre(Pair(3, kSealed)));
  EXPECT_TRUE(bodies.empty() && place.use_count() == 1);
  EXPECT_FALSE(bodies.poll(now));
}

TEST_F(Landed, ResultsThatMustGoOnHaveAQueueOfTheirOwn) {
  land(0, protocol::Halo{});
  land(1, Result{});
  land(2, Result{.duty = Result::Duty::kOwner});
  land(3, Result{.duty = Result::Duty::kSubstitute});
  EXPECT_EQ(take(kSealed, TakeOrder::kOnward).from, 2);
  EXPECT_EQ(take(kSealed, TakeOrder::kOnward).from, 3);
  EXPECT_FALSE(board[TakeOrder::kOnward].has_unclaimed());
}

TEST_F(Landed, ADamagedBodyKeepsItsPlaceUntilItIsSentAgainOrWithdrawn) {
  land(0);
  const auto place = land(1);
  take(kWrong);
  take(kWrong);
  EXPECT_THAT(delivered, IsEmpty());
  EXPECT_GT(place.use_count(), 1);
  bodies.handle_sent_again(now, 0);
  bodies.handle_withdrawn(1);
  EXPECT_THAT(delivered, ElementsAre(Pair(0, kNoChecksum)));
  EXPECT_TRUE(bodies.empty() && place.use_count() == 1);
}

TEST_F(Landed, StretchesFollowEachOtherAndTheLastDigestIsNotTheBodys) {
  land(0, Result{}, kBytes + 5);
  take(kOfAStretch);
  EXPECT_THAT(delivered, IsEmpty());
  bodies.keep_next_stretch(now, 0, 77, 5);
  EXPECT_THAT(take(kSealed), testing::FieldsAre(77, 1000 + kBytes, 5, 0));
  EXPECT_THAT(delivered, ElementsAre(Pair(0, kNoChecksum)));
}

TEST_F(Landed, APausedRanksTakeIsNeitherTakenBackNorOverwritten) {
  TakeQueue& queue = board[TakeOrder::kStaying];
  land(0);
  const uint64_t held = queue.claim().value();
  for (uint32_t others = 1; others < TakeQueue::kPlaces; ++others) {
    land(1);
    take(kSealed);
  }
  land(2);
  EXPECT_FALSE(bodies.has_room());
  EXPECT_FALSE(bodies.poll(now += 1h) || queue.has_unclaimed());
  EXPECT_EQ(queue.at(held).from, 0);

  queue.finish(held, kSealed);
  EXPECT_TRUE(bodies.poll(now) && bodies.has_room());
  EXPECT_EQ(take(kSealed).from, 2);
  EXPECT_EQ(delivered.size(), TakeQueue::kPlaces + 1);
}

TEST_F(Landed, TheEngineTakesIfRanksSleepOrGetNowhere) {
  EXPECT_FALSE(bodies.needs_engine(now += 1s, 0));
  land(0);
  land(1);
  EXPECT_TRUE(bodies.needs_engine(now, 0));
  EXPECT_FALSE(bodies.needs_engine(now, 1));
  EXPECT_TRUE(bodies.needs_engine(now += 2 * LandedBodies::kPatience, 1));
  take(kSealed);
  EXPECT_FALSE(bodies.needs_engine(now, 1));
}

TEST_F(Landed, AnEngineWithoutAnOperationWaitsOnceForItsRanks) {
  EXPECT_EQ(bodies.poll_timeout(), kNever);
  land(0);
  land(1);
  const Time due = now + LandedBodies::kPatienceForLateRanks;
  EXPECT_EQ(bodies.poll_timeout(), due);
  EXPECT_FALSE(bodies.needs_engine(due - 1ns, 0, /*has_operation=*/false));
  EXPECT_TRUE(bodies.needs_engine(now = due, 0, /*has_operation=*/false));
  take(kSealed);
  EXPECT_TRUE(bodies.needs_engine(now, 0, /*has_operation=*/false));
  take(kSealed);
  EXPECT_EQ(bodies.poll_timeout(), kNever);
}

TEST_F(Landed, AFailureFreesTheSlotsButNotAPlaceThatARankMayYetWrite) {
  const auto place = land(0);
  land(5);
  const uint64_t held = board[TakeOrder::kStaying].claim().value();
  bodies.discard_all();
  EXPECT_THAT(discarded, ElementsAre(0, 5));
  board[TakeOrder::kStaying].finish(held, kSealed);
  EXPECT_FALSE(bodies.poll(now) || bodies.keeps(0) || place.use_count() == 1);
  EXPECT_THAT(settled, IsEmpty());
}

TEST_F(Landed, ACopyThatComesWhileARankWritesThePlaceBreaksAnInvariant) {
  land(0);
  EXPECT_DEATH(bodies.handle_sent_again(now, 0), "");
}

TEST_F(Landed, EachTakeIsClaimedByOneOfManyThreads) {
  constexpr uint32_t kBodies = 2000;
  std::atomic<uint32_t> claims = 0;
  std::vector<std::jthread> ranks;
  while (ranks.size() < 3) {
    ranks.emplace_back([&](const std::stop_token& stop) {
      for (TakeQueue& queue = board[TakeOrder::kStaying]; !stop.stop_requested();) {
        const auto number = queue.claim();
        claims += number.has_value();
        number ? queue.finish(*number, kSealed) : std::this_thread::yield();
      }
    });
  }
  for (Landing landing = 0; landing < kBodies; ++landing) land(landing);
  for (; !bodies.empty(); std::this_thread::yield()) bodies.poll(now);
  EXPECT_EQ(claims, kBodies);
  EXPECT_EQ(delivered.size(), kBodies);
}

}  // namespace
}  // namespace lc::engine
