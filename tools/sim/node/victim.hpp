#pragma once

// One node's part in a second communicator, which does nothing but 8-byte allreduces with a pause
// between them. It shares the engine and the link, so its times show what the step's traffic and
// the bursts do to a bystander. The method is GPCNeT's.

#include "protocol/flow/pacer.hpp"
#include "protocol/participant.hpp"
#include "sim/world.hpp"

namespace lc::sim {

class Victim final : protocol::NodeIo {
 public:
  static constexpr CommId kId = kComm + 1;

  Victim(World& world, NodeId self, protocol::Pacer& pacer);

  void handle_message(NodeId from, protocol::Message&& message);
  void handle_timeout();
  // While it is in a call, its thread drives the engine.
  Time in_call_from() const { return next_call_ == kNever ? called_ : next_call_; }
  Time poll_timeout() const { return std::min(next_call_, participant_.poll_timeout()); }

 private:
  void send(NodeId to, protocol::Urgency urgency, protocol::Message&& message) override;
  void committed(Seq seq) override;
  void complain(protocol::Complaint complaint) override;
  // It has no vectors, halos or deadline.
  protocol::Payload input(Seq, uint32_t, uint32_t) override { return nullptr; }
  void store_result(Seq, uint32_t, const protocol::Payload&) override {}
  void store_halo(Seq, Rank, uint32_t, const protocol::Payload&, uint64_t) override {}
  std::vector<Rank> absent_ranks(Seq) override { return {}; }

  World& world_;
  protocol::Pacer& pacer_;
  protocol::Operation operation_;
  Bytes partial_;  // Of a 1, so that every result is the number of nodes.
  Time called_{0};
  Time next_call_{0};
  Ledgers memory_{1};
  protocol::Ledger& ledger_ = memory_.of(0);
  protocol::Participant participant_;
};

}  // namespace lc::sim
