#include "engine/node_engine.hpp"

#include <gmock/gmock.h>

namespace lc::engine {
namespace {

using protocol::Payload;

// A node none of whose ranks has entered anything.
class IdleNode : public NodeMemory, public NodeCores, public NodeLink {
 public:
  OpView* find(Seq) override { return nullptr; }
  Rank halo(Seq, uint32_t, protocol::HaloLists&) override { return {}; }
  protocol::Arrivals arrivals(Seq) override { return {}; }
  std::vector<Rank> absent_ranks(Seq) override { return {}; }
  Payload input(Seq, uint32_t, uint32_t) override { return {}; }
  Payload partial(Seq, uint32_t, protocol::FoldedPiece) override { return {}; }
  ByteView small_partial(Seq, protocol::FoldedPiece) override { return {}; }
  void store_result(Seq, uint32_t, const Payload&) override {}
  Payload halo_payload(Seq, uint64_t, uint64_t) override { return {}; }
  void store_halo(Seq, Rank, uint32_t, const Payload&, uint64_t) override {}
  void committed(Seq) override {}
  void prepare_task(uint32_t, const protocol::ReduceTask&) override {}
  Payload take_output(uint32_t, const protocol::ReduceTask&) override { return {}; }
  uint32_t awake_ranks() override { return 0; }
  void wake_ranks(uint32_t) override {}
  void wake_engine(uint32_t) override {}
  bool run_task() override { return false; }
  bool fold_final(Seq) override { return false; }
  Payload pack(const Payload&) override { return {}; }
  bool seem_mostly_zeros(const Payload&) override { return false; }
  JobRank address_of(NodeId node) const override { return node; }
  void expect_payload(NodeId) override {}
  MOCK_METHOD(void, complain, (protocol::Complaint), (override));
};

// A participant keeps the payload of an operation that its node has yet to enter.
bool reaches_the_participant(NodeEngine& engine) {
  const Payload payload = make_ref<protocol::Block>();
  engine.handle_message({}, 1, {.seq = 1, .topic = protocol::Contribution{}, .payload = payload});
  return payload.use_count() > 1;
}

TEST(NodeEngine, TellsItsParticipantNothingAfterAnAbort) {
  const protocol::Layout layout(std::vector<uint32_t>{0, 1});
  const auto ledger = std::make_unique<protocol::Ledger>();
  const auto stripes = std::make_unique<StripeBoard>();
  const auto tasks = std::make_unique<TaskQueue>();
  protocol::Pacer pacer({});
  Tally tally;
  IdleNode node;
  NodeEngine engine({1, layout, 0, 1, *ledger, *stripes, *tasks, pacer, tally, node, node, node},
                    {});
  EXPECT_TRUE(reaches_the_participant(engine));

  EXPECT_CALL(node, complain);
  engine.abort("an exception");
  EXPECT_FALSE(reaches_the_participant(engine));
  EXPECT_FALSE(engine.poll({}));
  EXPECT_EQ(engine.poll_timeout(), kNever);
}

}  // namespace
}  // namespace lc::engine
