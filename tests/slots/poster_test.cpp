#include "slots/poster.hpp"

#include <gmock/gmock.h>

#include <set>

#include "script/agreement_script.hpp"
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
    rota_.enter(seq);
    give({1, seq, script::sum_of(1024, 64, 4), {0, 0, 1}, 4, 0, {kBodyBytes}}, {to, urgency});
  }
  // Node 0 is the first witness.
  void order_vote(NodeId to, Seq seq) {
    give({1, seq, script::sum_of(1), {0, 0, 3, script::Topic::kAgreement}, 4, 1, {8}},
         {to, Urgency::kControl});
  }
  // Returns the nodes that it writes to.
  std::vector<NodeId> turn(Duration later = 0s) {
    poster.take_turn(now_ += later);
    return std::exchange(written_, {});
  }
  void finish(NodeId to) { poster.on_written(to, kBodyBytes); }

  std::unique_ptr<protocol::Ledger> ledger = std::make_unique<protocol::Ledger>();
  std::vector<NodeId> reliable;
  std::set<Checksum> digests;  // In trailers.

 private:
  void give(const script::Head& head, script::Send send) {
    const Set set = rota_.set_of(head.seq, head.label.topic);
    ASSERT_THAT(memory_.area().rings()[0].push(head, set, 0, {&send, 1}), IsEmpty());
  }
  Status write(const Parcel& parcel, const Trailer& trailer, uint64_t /*end*/) override {
    digests.insert(trailer.gist.digest);
    written_.push_back(parcel.send.to);
    return Status::kPosted;
  }
  void send_reliably(const Parcel& parcel) override { reliable.push_back(parcel.send.to); }

  NodeMemory memory_{1, 64 * kKiB};
  Keys keys_;
  Rota rota_;
  Time now_{1s};
  std::vector<NodeId> written_;

 protected:
  Poster poster{memory_.area(),
                keys_,
                *ledger,
                *this,
                {0,
                 4,
                 {1, 2 * kBodyBytes},
                 kPatience,
                 [](NodeId node, const protocol::Operation& operation, script::Topic topic) {
                   const protocol::Layout layout = script::layout_of({1, 1, 1, 1});
                   return topic == script::Topic::kPieces
                              ? script::grid_script(layout, node, operation)
                              : script::agreement_script(layout, node);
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
  order(2, Urgency::kFanOut, 1);
  order(3, Urgency::kFanOut, 2);
  order(1, Urgency::kFanOut, 3);
  EXPECT_THAT(turn(), ElementsAre(2, 3));
  finish(2);
  finish(3);
  EXPECT_THAT(turn(), IsEmpty());
  ledger->commit(1);
  EXPECT_THAT(turn(), ElementsAre(1));
  EXPECT_THAT(reliable, IsEmpty());
}

TEST_F(PosterTest, NoLengthOfWaitingFreesASet) {
  for (const NodeId to : {1, 2, 3}) order(to, Urgency::kFanOut, to);
  EXPECT_THAT(turn(), ElementsAre(1, 2));
  finish(1);
  finish(2);
  EXPECT_THAT(turn(10 * kPatience), IsEmpty());
  ledger->commit(1);
  EXPECT_THAT(turn(), ElementsAre(3));
  EXPECT_THAT(reliable, ElementsAre(1, 2)) << "only what was written is repeated";
}

TEST_F(PosterTest, OperationsWithoutPiecesHoldNoSet) {
  order(1, Urgency::kFanOut, 3);
  order(2, Urgency::kFanOut, 6);
  EXPECT_THAT(turn(), ElementsAre(1, 2));
}

TEST_F(PosterTest, AVoteNeedsNoRoomInTheWindow) {
  for (const NodeId to : {1, 2, 3}) order(to);
  EXPECT_THAT(turn(), ElementsAre(1, 2));
  order_vote(1, 2);
  EXPECT_THAT(turn(), ElementsAre(1));
}

TEST_F(PosterTest, AVoteOutlastsItsCommitAndIsRepeatedAtAStandstill) {
  order_vote(1, 1);
  ledger->commit(1);
  EXPECT_THAT(turn(), ElementsAre(1));
  poster.on_written(1, 0);
  ledger->commit(2);
  turn(kPatience);
  EXPECT_THAT(reliable, IsEmpty());
  turn(kPatience);
  EXPECT_THAT(reliable, ElementsAre(1));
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

TEST_F(PosterTest, TrailersDoNotShowThatAShortValueRepeats) {
  order_vote(1, 1);
  order_vote(1, 2);
  EXPECT_THAT(turn(), ElementsAre(1, 1));
  EXPECT_EQ(digests.size(), 2);
}

TEST(Trailer, ItsSealCoversTheWholeHeadAndBothNodes) {
  const Keys keys;
  const auto seal_of = [&](const script::Head& head, NodeId from, NodeId to) {
    Gist gist = Gist::of(head);
    gist.from = from;
    return keys.seal_of(gist, keys.tag_of(head.comm, head.operation), to);
  };
  const script::Head head{1, 2, script::sum_of(1024, 64), {3, 4, 1}, 5, 0, {6, sum::Form::kRaw, 7}};
  std::vector<script::Head> heads(10, head);
  ++heads[1].comm, ++heads[2].seq, ++heads[3].operation.call.op, ++heads[4].label.piece;
  ++heads[5].ranks, ++heads[6].content.bytes, ++heads[7].content.digest, ++heads[9].votes;
  heads[8].content.form = sum::Form::kPartial;
  std::set<Checksum> seals{seal_of(head, 2, 1), seal_of(head, 0, 2)};
  for (const script::Head& each : heads) seals.insert(seal_of(each, 0, 1));
  EXPECT_EQ(seals.size(), heads.size() + 2);
}

}  // namespace
}  // namespace lc::slots
