#pragma once

// The thread that drives a node's network side: the participant, the pacer and the card. It does
// one thing at a time, and pays for every message that it sends or receives.

#include "protocol/pacer.hpp"
#include "protocol/participant.hpp"
#include "sim/victim.hpp"
#include "sim/workbench.hpp"

namespace lc::sim {

class Node;

// What the engine learns of, other than messages. Each stands for a call of the participant.
namespace notice {
struct Entry {
  Seq seq;
};
struct Halo {
  Seq seq;
  Rank rank;
};
struct Local {
  Seq seq;
  uint32_t piece;
  protocol::Addend addend;
};
struct Arrival {
  Seq seq;
  Bytes partial;
};
struct JobDone {
  protocol::Job job;
  protocol::Payload output;
};
struct Sent {};
}  // namespace notice

class Engine final : protocol::Host {
 public:
  using Notice = std::variant<notice::Entry, notice::Halo, notice::Local, notice::Arrival,
                              notice::JobDone, notice::Sent>;

  Engine(World& world, Node& node);

  // These two only queue.
  void notify(Notice notice) { notices_.push(std::move(notice)); }
  void deliver(const Transfer& transfer);

  // Unless the engine is busy: tells the participant the news.
  void catch_up();
  // Unless the engine is busy: starts to send, if it can. Returns whether it is sending a message
  // without a payload, such as a commit, which the runtime does before it wakes any rank.
  bool send_first();
  // Unless the engine is busy: starts its next piece of work.
  void proceed();

  // With its process. `end` may be never.
  void suspend(Time end);
  const protocol::Selector& selector() const { return participant_.selector(); }
  uint64_t backlog_bytes() const { return backlog_bytes_; }
  uint64_t window_bytes() const { return pacer_.window_bytes(world_.now()); }

  // A needed one if there is any, and otherwise a spare one.
  std::optional<protocol::Job> poll_job();

 private:
  void send(NodeId to, protocol::Urgency urgency, protocol::Message message) override;
  void store_result(Seq seq, uint32_t piece, const protocol::Payload& payload) override;
  void store_halo(Seq seq, Rank rank, uint32_t index, const protocol::Payload& payload) override;
  void output_arrived() override;
  void committed(Seq seq) override;
  std::vector<Rank> absent_ranks(Seq seq) override;
  void complain(protocol::Complaint complaint) override;

  // For telling it something. It is asked for jobs and timeouts only after that.
  protocol::Participant& participant() {
    may_have_jobs_ = timeout_stale_ = true;
    return participant_;
  }
  void handle(notice::Entry entry);
  void handle(notice::Halo halo);
  void handle(notice::Local local);
  void handle(notice::Arrival arrival);
  void handle(notice::JobDone done);
  void handle(notice::Sent sent);

  bool can_act() const { return !busy_ && world_.now() >= suspended_until_; }
  void send_ahead();
  bool any_arrived() const { return !arrived_control_.empty() || !arrived_bulk_.empty(); }
  Time victim_timeout() const { return victim_ ? victim_->poll_timeout() : kNever; }
  bool start_sending();
  void note_payload_read();
  bool start_receiving(Fifo<Transfer>& arrived);
  void start_work(Work work);
  template <auto Then>
  void occupy(Stage stage, Effort effort);
  void vacate();
  Duration byte_cost(uint64_t bytes) const;
  void set_alarm();

  void on_posted(uint32_t);
  void on_received(uint32_t);
  void on_worked(uint32_t);
  void on_free(uint32_t);
  void on_alarm(uint32_t);
  void on_resumed(uint32_t);

  World& world_;
  Node& node_;
  bool busy_ = false;
  bool holds_core_ = false;
  bool sending_control_ = false;
  bool may_have_jobs_ = false;
  bool timeout_stale_ = false;
  Time worked_until_{0};
  Time idle_since_{0};  // Also counts news that cost nothing.
  Time suspended_until_{0};
  Time alarm_ = kNever;
  Time timeout_ = kNever;
  Fifo<std::pair<Seq, uint64_t>> in_card_;  // Each payload's operation and bytes.
  uint64_t backlog_bytes_ = 0;
  Fifo<Notice> notices_;
  Fifo<Transfer> arrived_control_;
  Fifo<Transfer> arrived_bulk_;
  Time polled_{0};
  size_t unread_of_poll_ = 0;
  Transfer transfer_{};            // The one in hand.
  protocol::Payload last_packed_;  // A result goes to many nodes in a row, and is packed once.
  std::optional<Work> work_;
  protocol::Pacer pacer_;
  protocol::Participant participant_;
  std::unique_ptr<Victim> victim_;
};

}  // namespace lc::sim
