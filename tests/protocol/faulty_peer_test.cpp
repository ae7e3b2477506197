// Messages that no healthy peer sends. tests/fuzz looks for more.

#include <gmock/gmock.h>

#include "baselines/baselines.hpp"
#include "protocol/participant.hpp"
#include "protocol/plan/planner.hpp"
#include "protocol/test_node.hpp"

namespace lc::protocol {
namespace {

// Node 0, a witness, of four nodes in one row.
class FaultyPeer : public testing::Test, NodeIo {
 protected:
  void enter(Algorithm algorithm, Kind kind, uint64_t count) {
    if (!participant)
      participant.emplace(layout, 0, ledger, host(), Participant::Options{.algorithm = algorithm});
    operation = plan_operation({count, 0, kind, LC_FLOAT64, LC_SUM}, 0, layout,
                               {.piece_bytes = piece_bytes, .butterfly = butterfly}, algorithm);
    participant->handle_entry({}, ++seq, operation);
    participant->handle_arrival({}, seq, {});
  }
  void receive(NodeId from, Message::Topic topic, Payload payload = nullptr) {
    participant->handle_message({}, from,
                                {seq, operation, topic, std::move(payload), make_ref<Annex>()});
  }
  static Payload piece() { return make_ref<Block>(Block{512}); }
  static Addend addend() { return {piece(), sum::Form::kRaw, 1}; }

  Layout layout = layout_of({1, 1, 1, 1});
  Ledger ledger{};
  std::optional<Participant> participant;
  uint32_t piece_bytes = 512;
  bool butterfly = false;
  Seq seq = 0;
  Operation operation;
  std::vector<NodeId> destinations;
  std::vector<Rank> blamed;

  NodeIo& host() { return *this; }

 private:
  void send(NodeId to, Urgency /*urgency*/, Message&& /*message*/) override {
    destinations.push_back(to);
  }
  Payload input(Seq /*seq*/, uint32_t /*index*/, uint32_t /*piece*/) override { return nullptr; }
  void store_result(Seq /*seq*/, uint32_t /*piece*/, const Payload& /*payload*/) override {}
  void store_halo(Seq /*seq*/, Rank /*rank*/, uint32_t /*index*/, const Payload&,
                  uint64_t /*offset*/) override {}
  void committed(Seq /*seq*/) override {}
  void start_stripes(Seq /*seq*/, std::span<const NodeId> /*declined*/) override {
    throw std::bad_alloc();
  }
  std::vector<Rank> absent_ranks(Seq /*seq*/) override { return {}; }
  void complain(Complaint complaint) override { blamed.push_back(complaint.blamed.at(0)); }
};

TEST_F(FaultyPeer, AButterflySumsOnlyItsPartnersWholeGroupAndThatOnce) {
  butterfly = true;
  enter(Algorithm::kLatecomer, Kind::kAllreduce, 64);
  participant->handle_local({}, seq, 0, addend());
  receive(3, Contribution{0, 1, 0, 1}, piece());
  receive(1, Contribution{0, 2, 0, 0}, piece());
  receive(1, Result{0}, piece());
  EXPECT_FALSE(participant->poll_task(Priority::kNeeded));

  for (int times = 0; times < 2; ++times) receive(1, Contribution{0, 1, 0, 1}, piece());
  EXPECT_EQ(participant->poll_task(Priority::kNeeded).value().ranks(), 2);
  EXPECT_FALSE(participant->poll_task(Priority::kNeeded));
  EXPECT_THAT(blamed, testing::ElementsAre(3, 1, 1));
}

TEST_F(FaultyPeer, IsBlamedForWhatWouldStallASum) {
  enter(Algorithm::kLatecomer, Kind::kAllreduce, 256);
  receive(1, Contribution{0, 3, 0, 0}, piece());
  EXPECT_THAT(blamed, testing::IsEmpty());
  receive(2, Contribution{0, 2, 0, 0}, piece());
  receive(3, Contribution{99, 1, 0, 1}, piece());
  EXPECT_THAT(blamed, testing::ElementsAre(2, 3));
}

TEST_F(FaultyPeer, GetsNoResultThatLacksARank) {
  enter(Algorithm::kLatecomer, Kind::kAllreduce, 256);
  participant->handle_task_done({}, {.seq = seq, .addends = {addend()}, .final = true}, piece());
  EXPECT_THAT(blamed, testing::ElementsAre(0));
}

TEST_F(FaultyPeer, AButterflyTakesAResultOnlyFromTheNodeThatItGaveThePiece) {
  butterfly = true;
  piece_bytes = kMiB;
  enter(Algorithm::kLatecomer, Kind::kAllreduce, kMiB / 8);
  ASSERT_EQ(operation.piece_count(), 2);
  receive(1, Result{1}, piece());
  for (const uint32_t index : {0, 1}) participant->handle_local({}, seq, index, addend());
  receive(2, Result{1}, piece());
  receive(1, Result{0}, piece());
  EXPECT_FALSE(participant->poll_task(Priority::kNeeded));

  for (int times = 0; times < 2; ++times) receive(1, Result{1}, piece());
  EXPECT_EQ(participant->poll_task(Priority::kNeeded).value().kind, ReduceTask::Kind::kUnpack);
  EXPECT_FALSE(participant->poll_task(Priority::kNeeded));
}

TEST_F(FaultyPeer, MayDeclineAnOperationWhoseEntryAnExceptionCutShort) {
  participant.emplace(layout, 0, ledger, host(), Participant::Options{.role = {.count = 3}});
  piece_bytes = kLeastDividedBytes / 32;
  EXPECT_THROW(enter(Algorithm::kLatecomer, Kind::kAllreduce, kLeastDividedBytes / 8),
               std::bad_alloc);
  receive(1, Lease{1, 5});
}

TEST_F(FaultyPeer, DeclinesForEver) {
  enter(Algorithm::kLatecomer, Kind::kAllreduce, 256);
  for (const NodeId from : {0, 1, 2, 3}) receive(from, Lease{0, UINT64_MAX});
  for (uint32_t piece = 0; piece < 4; ++piece) participant->handle_local({}, seq, piece, addend());
  EXPECT_THAT(destinations, testing::IsEmpty()) << "and nobody can decline for this node";
}

TEST_F(FaultyPeer, CommitsWhatThisWitnessHasNotVotedFor) {
  enter(baselines::kGrid, Kind::kBarrier, 0);
  receive(1, Commit{});
  EXPECT_EQ(ledger.committed(), 0);
}

TEST_F(FaultyPeer, EndsAnOperationBeforeThisNodeHasDoneItsPart) {
  enter(baselines::kGrid, Kind::kAllreduce, 64);
  receive(1, Result{}, piece());
  EXPECT_NO_THROW(participant->handle_local({}, seq, 0, addend()));
  EXPECT_NO_THROW(participant->handle_task_done({}, {.seq = seq}, piece()));
}

}  // namespace
}  // namespace lc::protocol
