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
  std::weak_ptr<const protocol::Block> land(Landing landing, Message::Topic topic = Result{},
                                            uint64_t body_bytes = kBytes) {
    const auto place = std::make_shared<protocol::Block>(protocol::Block{body_bytes});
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

  // The node's own addend, and two that have just landed.
  protocol::ReduceTask landed_sum() {
    return {.seq = 1,
            .addends = {{std::make_shared<protocol::Block>()},
                        {land(1, protocol::Contribution{}).lock()},
                        {land(2, protocol::Contribution{}).lock()}}};
  }
  bool end_sum(const protocol::ReduceTask& task, Checksum of_first, Checksum of_second) {
    as_read_ = {kWrong, of_first, of_second};
    return bodies.end_sum(now, 0, task);
  }

  bool slots_are_short = false;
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
  void deliver(Time, NodeId, Message&& message) override {
    delivered.emplace_back(message.seq, std::exchange(noted_, kNoChecksum));
  }
  void note_digest(const protocol::Payload&, Checksum digest) override { noted_ = digest; }
  bool is_short_of_slots() const override { return slots_are_short; }
  bool is_sound(Landing, Checksum of_copy) const override { return of_copy == kSealed; }
  Checksum digest_of_addend(uint32_t, size_t index) const override { return as_read_.at(index); }

  Checksum noted_ = kNoChecksum;
  std::vector<Checksum> as_read_;
};

TEST_F(Landed, ABodyIsDeliveredOnceItsTakeHasFinished) {
  const auto place = land(3);
  EXPECT_FALSE(bodies.poll(now));
  EXPECT_THAT(settled, IsEmpty());
  EXPECT_EQ(take(kSealed).from, 3);
  EXPECT_THAT(delivered, ElementsAre(Pair(3, kSealed)));
  EXPECT_TRUE(bodies.empty() && place.expired());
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
  EXPECT_FALSE(place.expired());
  bodies.handle_sent_again(now, 0);
  bodies.handle_withdrawn(1);
  EXPECT_THAT(delivered, ElementsAre(Pair(0, kNoChecksum)));
  EXPECT_TRUE(bodies.empty() && place.expired());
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

TEST_F(Landed, AFailureFreesTheSlotsButNotAPlaceThatARankMayYetWrite) {
  const auto place = land(0);
  land(5);
  const uint64_t held = board[TakeOrder::kStaying].claim().value();
  bodies.discard_all();
  EXPECT_THAT(discarded, ElementsAre(0, 5));
  board[TakeOrder::kStaying].finish(held, kSealed);
  EXPECT_FALSE(bodies.poll(now) || bodies.keeps(0) || place.expired());
  EXPECT_THAT(settled, IsEmpty());
}

TEST_F(Landed, ACopyThatComesWhileARankWritesThePlaceBreaksAnInvariant) {
  land(0);
  EXPECT_DEATH(bodies.handle_sent_again(now, 0), "");
}

TEST_F(Landed, AddendsAreDeliveredAtOnceAndVerifiedByTheirSum) {
  const protocol::ReduceTask task = landed_sum();
  EXPECT_EQ(delivered.size(), 2);
  EXPECT_TRUE(bodies.begin_sum(task));
  EXPECT_EQ(bodies.slot_of(*task.addends[2].payload), 2);
  EXPECT_FALSE(bodies.poll(now += 1h) || board.has_unclaimed());
  EXPECT_THAT(settled, IsEmpty());
  EXPECT_TRUE(end_sum(task, kSealed, kSealed));
  EXPECT_THAT(settled, ElementsAre(1, 2));
  EXPECT_TRUE(bodies.empty());
  EXPECT_DEATH(bodies.begin_sum(task), "") << "their blocks have never had the bytes";
}

TEST_F(Landed, ASumOfADamagedAddendIsMadeAgainFromVerifiedCopies) {
  const protocol::ReduceTask task = landed_sum();
  bodies.begin_sum(task);
  EXPECT_FALSE(end_sum(task, kSealed, kWrong));
  EXPECT_THAT(settled, ElementsAre(2)) << "the sound one is still needed";
  EXPECT_EQ(take(kSealed, TakeOrder::kOnward).from, 1);
  bodies.park_sum(protocol::ReduceTask(task));
  EXPECT_FALSE(bodies.resume_sum(0));
  bodies.handle_sent_again(now, 2);
  EXPECT_TRUE(bodies.empty() && bodies.resume_sum(0) && end_sum(task, kWrong, kWrong));
  EXPECT_EQ(delivered.size(), 2);
}

TEST_F(Landed, AWithdrawnAddendIsNeverSummed) {
  const protocol::ReduceTask task = landed_sum();
  bodies.begin_sum(task);
  end_sum(task, kWrong, kWrong);
  bodies.handle_sent_again(now, 1);
  bodies.handle_withdrawn(2);
  land(2, protocol::Contribution{});
  EXPECT_FALSE(bodies.begin_sum(task));
}

TEST_F(Landed, ASumThatEndsAfterAFailureDoesNotCount) {
  const protocol::ReduceTask task = landed_sum();
  bodies.begin_sum(task);
  bodies.discard_all();
  EXPECT_FALSE(end_sum(task, kSealed, kSealed) || bodies.begin_sum(task));
  EXPECT_THAT(settled, IsEmpty());
}

TEST_F(Landed, NoSlotWaitsForALateSum) {
  const protocol::ReduceTask task = landed_sum();
  EXPECT_FALSE(bodies.poll(now));
  EXPECT_EQ(bodies.poll_timeout(), now + LandedBodies::kLongestUnread);
  EXPECT_TRUE(bodies.poll(now = bodies.poll_timeout()));
  take(kSealed);
  EXPECT_FALSE(bodies.begin_sum(task));
  take(kSealed);
  EXPECT_TRUE(bodies.empty() && bodies.begin_sum(task));
  EXPECT_EQ(bodies.poll_timeout(), kNever);
}

TEST_F(Landed, AnAddendIsTakenAtOnceToBeSentOrIfSlotsAreShort) {
  const protocol::ReduceTask task = landed_sum();
  bodies.park_send({.to = 9, .message = {.payload = task.addends[2].payload}});
  EXPECT_FALSE(bodies.resume_send(now));
  take(kSealed, TakeOrder::kOnward);
  EXPECT_EQ(bodies.resume_send(now).value().to, 9);
  EXPECT_FALSE(bodies.resume_send(now));
  slots_are_short = true;
  bodies.poll(now);
  EXPECT_EQ(take(kSealed).from, 1);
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
