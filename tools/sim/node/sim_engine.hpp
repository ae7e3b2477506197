#pragma once

// The thread that runs a node's NodeEngine, and its card. It takes the same turns as the runtime's,
// one thing at a time, and pays for all that the engine counts (engine_costs.hpp). While the rank
// of its process waits and has a core of its own, that rank *drives*: it is this thread.
//
// A card that reads payloads by itself keeps each until the receiver has acknowledged it. Where a
// core copies them, as into a socket, they are free at once, and count as backlog until they have
// left the node.

#include "base/pool.hpp"
#include "engine/landed_bodies.hpp"
#include "engine/node_engine.hpp"
#include "engine/rules.hpp"
#include "engine/turn.hpp"
#include "sim/network/sim_wire.hpp"
#include "sim/node/engine_thread.hpp"
#include "sim/node/sim_memory.hpp"
#include "sim/node/victim.hpp"

namespace lc::sim {

class Node;

class SimEngine final : engine::NodeCores, engine::NodeLink, engine::LandedBodies::Host {
 public:
  SimEngine(World& world, Node& node, uint32_t number);

  static uint32_t number_of(uint32_t receipt) { return receipt % protocol::kMostEngines; }

  // These three only note an event: a change in the node's memory, a message, and a payload that
  // has gone.
  void wake() { has_news_ = true; }
  void deliver(const Transfer& transfer);
  void note_gone(uint32_t receipt);
  void note_loss(NodeId to) { pacer_.handle_loss(address_of(to)); }
  // Unless the thread is busy: goes on until it is, or has nothing to do.
  void proceed();
  void prefetch_messages();

  // Whether its rank is in the middle of a turn.
  bool holds_driver() const { return busy_ && driven_; }
  void note_driver_came() { thread_.note_driver_came(world_.now()); }
  void note_driver_left() { thread_.note_driver_left(world_.now()); }
  void hand_back() { thread_.hand_back(world_.now()); }

  // The steps of an engine::Turn. Those that take time only start here.
  bool poll_engines();
  bool send_envelopes();
  void tell_ranks_of_commits() { engine_.tell_ranks_of_commit(); }
  bool help();
  bool receive(bool idle);

  // With its process. `end` may be never.
  void suspend(Time end);
  uint64_t backlog_bytes() const { return backlog_bytes_ - gone_bytes_; }
  uint64_t window_bytes() const { return pacer_.window_bytes(); }

 private:
  struct Outgoing {
    Seq seq;
    uint64_t bytes;
    JobRank to;
    Time departure;
  };

  void prepare_task(uint32_t place, const protocol::ReduceTask& task) override;
  protocol::Payload take_output(uint32_t place, const protocol::ReduceTask& task) override;
  uint32_t awake_ranks() override;
  void wake_ranks(uint32_t count) override;
  void wake_engine(uint32_t number) override;
  bool run_task() override;
  bool fold_final(Seq last) override;
  protocol::Payload pack(const protocol::Payload& doubles) override;
  bool seem_mostly_zeros(const protocol::Payload& doubles) override;

  JobRank address_of(NodeId node) const override { return world_.layout.ranks_on(node)[number_]; }
  void expect_payload(NodeId to) override {
    if (wire_) wire_->expect_body(to);
  }
  void complain(protocol::Complaint complaint) override;

  net::Verdict settle(net::Landing landing, Checksum /*of_copy*/) override {
    return discard(landing), net::Verdict::kSound;
  }
  void discard(net::Landing landing) override { landings_.take(landing); }
  void deliver(Time now, NodeId from, protocol::Message&& message, Checksum /*digest*/) override {
    engine_.handle_message(now, from, std::move(message));
  }

  bool is_free() const { return !busy_ && world_.now() >= suspended_until_; }
  bool is_asleep() const;
  void catch_up_if_spinning();
  Time timeout() const;
  bool has_reason_for_turn() const;
  void begin_turn();
  void go_on_with_turn();
  Duration take_bill();
  void end_turn();

  bool start_sending();
  bool start_receiving();
  bool start_work(std::optional<Work> work);
  template <auto Then>
  void occupy(Stage stage, Effort effort);
  void vacate();
  void start_posting(Parcel&& parcel);
  Effort effort_of_body(const Parcel& parcel, bool receiving) const;
  Effort effort_of_copying(const Parcel& parcel, bool receiving) const;
  bool has_measured_body(const Parcel& parcel) const;
  bool find_taker();
  void check_sent_once(const protocol::Message& message);
  Duration byte_cost(uint64_t bytes) const;
  Duration checksum_cost(const protocol::Envelope& envelope) const;
  void set_alarm(Time due);

  void on_posted(uint32_t);
  void on_received(uint32_t);
  void on_worked(uint32_t);
  void on_free(uint32_t);
  void on_alarm(uint32_t);

  World& world_;
  Node& node_;
  const uint32_t number_;
  const bool copies_payloads_;
  const EngineCosts& costs_;
  std::optional<engine::Turn> turn_;
  Duration turn_cost_{0};  // Paid with the first thing that is counted in it.
  bool sending_ = false;
  bool receiving_ = false;
  bool busy_ = false;
  bool driven_ = false;
  bool holds_core_ = false;
  bool has_news_ = false;
  uint32_t unread_control_ = 0;  // Of those that had arrived when it last listened.
  uint32_t unread_bulk_ = 0;
  Time listened_{0};
  Time worked_until_{0};
  Time idle_since_{0};  // Also counts news that cost nothing.
  EngineThread thread_;
  Time link_check_ = kNever;
  Time suspended_until_{0};
  Time alarm_ = kNever;
  uint64_t zero_samples_ = 0;
  Effort packing_;  // Done, but not paid for yet.

  uint64_t backlog_bytes_ = 0;  // As far as the thread knows.
  uint64_t others_backlog_bytes_ = 0;
  uint64_t gone_bytes_ = 0;    // Since it last looked.
  std::vector<Seq> released_;  // The operations of payloads that the card has finished with.
  Pool<Outgoing> outgoing_;    // By receipt.
  Fifo<Transfer> arrived_control_;
  Fifo<Transfer> arrived_bulk_;
  Pool<std::monostate> landings_;
  Time woke_takers_at_ = -std::chrono::seconds(1);
  Transfer transfer_{};      // The one in hand.
  bool keeps_body_ = false;  // Of that.
  std::optional<Work> work_;
  std::optional<SimWire> wire_;  // Where our own code's costs are charged.
  std::unique_ptr<Victim> victim_;
  protocol::Pacer pacer_;
  engine::Tally tally_;  // Not paid for yet.
  engine::NodeEngine engine_;
  engine::LandedBodies landed_;
};

}  // namespace lc::sim
