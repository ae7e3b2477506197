#include "slots/poster.hpp"

#include <gmock/gmock.h>

#include <set>

#include "script/grid_script.hpp"
#include "script/layouts.hpp"
#include "slots/node_memory.hpp"

namespace lc::slots {
namespace {

using namespace std::chrono_literals;
using script::Urgency;
using testing::ElementsAre;
using testing::IsEmpty;

// Node 0 of a row of four sends results, for which each peer has four slots.
class PosterTest : public testing::Test, Wire {
 protected:
  static constexpr uint32_t kBodyBytes = 512;
  static constexpr Duration kPatience = 40ms;

  void order(NodeId to, Urgency urgency = Urgency::kFanOut, Seq seq = 1) {
    const script::Head head{1, seq, script::sum_of(1024, 64, 4), {0, 0, 1}, 4, 0, {kBodyBytes}};
    const script::Send send{to, urgency};
    ASSERT_THAT(memory_.area().rings()[0].push(head, 0, {&send, 1}), IsEmpty());
  }
  // Returns the nodes that it writes to.
  std::vector<NodeId> turn(Duration later = 0s) {
    poster.take_turn(now_ += later);
    return std::exchange(written_, {});
  }
  void finish(NodeId to) { poster.on_written(to, kBodyBytes); }

  std::unique_ptr<protocol::Ledger> ledger = std::make_unique<protocol::Ledger>();
  std::vector<NodeId> reliable;

 private:
  Status write(const Parcel& parcel, const Trailer& /*trailer*/, uint64_t /*end*/) override {
    written_.push_back(parcel.send.to);
    return Status::kPosted;
  }
  void send_reliably(const Parcel& parcel) override { reliable.push_back(parcel.send.to); }

  NodeMemory memory_{1, 64 * kKiB};
  Keys keys_;
  Time now_{1s};
  std::vector<NodeId> written_;

 protected:
  Poster poster{
      memory_.area(),
      keys_,
      *ledger,
      *this,
      {0, 4, {1, 2 * kBodyBytes}, kPatience, [](NodeId node, const protocol::Operation& operation) {
         return script::grid_script(script::layout_of({1, 1, 1, 1}), node, operation);
       }}};
};

TEST_F(PosterTest, WritesTheMostUrgentFirstWithinItsWindow) {
  order(1);
  order(2, Urgency::kContribution);
  order(3, Urgency::kUpward);
  order(3, Urgency::kUpward);
  EXPECT_THAT(turn(), ElementsAre(3, 2));
  EXPECT_THAT(turn(), IsEmpty());
  finish(2);
  EXPECT_THAT(turn(), ElementsAre(1));
  finish(3);
  EXPECT_THAT(turn(), ElementsAre(3));
  EXPECT_THAT(reliable, IsEmpty());
}

TEST_F(PosterTest, LeavesASetAloneUntilItsLastOperationHasCommitted) {
  order(1, Urgency::kFanOut, 1 + kSets);
  EXPECT_THAT(turn(10 * kPatience), IsEmpty());
  ledger->commit(1);
  EXPECT_THAT(turn(), ElementsAre(1));
  EXPECT_THAT(reliable, IsEmpty());
}

TEST_F(PosterTest, RepeatsAWriteOnceUnlessItsOperationCommits) {
  order(1);
  order(2, Urgency::kFanOut, 2);
  EXPECT_THAT(turn(), ElementsAre(1, 2));
  finish(1);
  finish(2);
  ledger->commit(1);
  turn(kPatience - 1ns);
  EXPECT_THAT(reliable, IsEmpty());
  turn(1ns);
  turn(10 * kPatience);
  EXPECT_THAT(reliable, ElementsAre(2));
  EXPECT_FALSE(poster.is_busy());
}

TEST_F(PosterTest, PeersThatTakeNothingGiveUpTheWindow) {
  for (const NodeId to : {1, 2, 3, 1}) order(to);
  EXPECT_THAT(turn(), ElementsAre(1, 2));
  EXPECT_THAT(turn(kPatience), ElementsAre(3));
  EXPECT_THAT(reliable, testing::UnorderedElementsAre(1, 1, 2));
}

TEST_F(PosterTest, AvoidsAFailedLinkForAWhile) {
  order(1);
  turn();
  poster.on_failed(1);
  finish(1);
  order(1);
  EXPECT_THAT(turn(), IsEmpty());
  EXPECT_THAT(reliable, ElementsAre(1, 1));
  order(1);
  EXPECT_THAT(turn(10 * kPatience), ElementsAre(1));
}

TEST(Trailer, ItsSealCoversTheWholeHeadAndBothNodes) {
  const DigestKey key;
  const script::Head head{1, 2, script::sum_of(1024, 64), {3, 4, 1}, 5, 0, {6, sum::Form::kRaw, 7}};
  std::vector<script::Head> heads(9, head);
  ++heads[1].comm, ++heads[2].seq, ++heads[3].operation.call.op, ++heads[4].label.piece;
  ++heads[5].ranks, ++heads[6].content.bytes, ++heads[7].content.digest;
  heads[8].content.form = sum::Form::kPartial;
  std::set<Checksum> seals{trailer_of(key, head, {2, 1}).seal, trailer_of(key, head, {0, 2}).seal};
  for (const script::Head& each : heads) seals.insert(trailer_of(key, each, {0, 1}).seal);
  EXPECT_EQ(seals.size(), heads.size() + 2);
}

}  // namespace
}  // namespace lc::slots
