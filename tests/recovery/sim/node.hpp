#pragma once

// The thread that runs a node's real NodeEngine and Pacer in real Turns, in the process of the
// node's lowest rank. It stands where the runtime has its ProgressEngine.

#include "engine/node_engine.hpp"
#include "recovery/sim/node_ranks.hpp"

namespace lc::faultsim {

class Node final : engine::NodeLink {
 public:
  Node(World& world, NodeId self);

  void handle_call(Rank rank) { ranks_.handle_call(rank); }
  const protocol::TestResults& results() const { return ranks_.results(); }

  NodePlayers& players() { return ranks_.players(); }

  // The steps of an engine::Turn.
  bool poll_engines();
  bool send_envelopes();
  void tell_ranks_of_commits() { engine_.tell_ranks_of_commit(); }
  bool help() { return engine_.help(); }
  bool receive(bool idle);

 private:
  struct Frame {
    NodeId from;
    Bytes head;
    protocol::Payload body;
  };
  // A payload that has left.
  struct Release {
    Seq seq;
    JobRank to;
    Time departure;
    uint64_t bytes;
  };

  JobRank address_of(NodeId node) const override;
  void expect_payload(NodeId /*to*/) override {}
  void note_sent(NodeId to, const protocol::Message& message) override;
  void complain(protocol::Complaint complaint) override;

  Time now() const;
  bool has_joined() const;
  void wake_at(Time when);
  void take_turn();
  void decline_at_random();
  void send(const protocol::Envelope& envelope);
  void put_in_inbox(const Frame& frame);
  void handle_frame(const Frame& frame);
  void stop_at_every_other_point();

  World& world_;
  NodeId self_;
  Rank leader_;
  Dice dice_;
  NodeRanks ranks_;
  engine::StripeBoard stripes_{};
  engine::Tally tally_;
  protocol::Pacer pacer_;
  engine::NodeEngine engine_;
  std::vector<Frame> inbox_;
  std::vector<Release> releases_;
  uint64_t backlog_bytes_ = 0;
  Time wakes_at_ = kNever;
  Seq declined_in_ = 0;
};

}  // namespace lc::faultsim
