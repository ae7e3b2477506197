#pragma once

// The simulated job. Each rank is a Process with the real Supervisor, and each node has the real
// NodeEngine, which runs in its lowest rank's process, and a real Ledger and RecoveryBoard.

#include <deque>

#include "protocol/supervisor.hpp"
#include "recovery/node_memory.hpp"
#include "recovery/sim/network.hpp"
#include "recovery/sim/node.hpp"

namespace lc::faultsim {

inline constexpr CommId kComm = 7;

class World;

// A rank's program, and its watchdog thread.
class Process : protocol::recovery::DatagramSink {
 public:
  Process(World& world, Rank self);

  Seq entered() const { return program_.calls.size(); }
  bool is_member() const { return program_.joined_at != kNever && program_.left_at == kNever; }
  bool has_calls_pending() const { return !finished_ && returned_ < entered(); }
  bool computes() const { return call_scheduled_; }

  // Has the program look at the ledger.
  void nudge();
  // Passes an event to the supervisor, as soon as the process runs.
  void notify(std::function<void(protocol::recovery::Supervisor&, Time)> event);

 private:
  void send(JobRank to, ByteView datagram) override;
  void deliver(JobRank from, std::shared_ptr<const Bytes> datagram);
  void wake_at(Time when);
  bool may_starve() const;
  void run_control_thread();
  void attempt(const std::function<void()>& step, bool retry_on_bad_alloc = true);

  void join();
  void schedule_call();
  void start_call();
  void return_calls();
  void take_ready_values();
  bool settle(Seq seq, History::Call& call);
  bool may_return_success() const;
  void finish(bool failed);
  void begin_shrink();
  void end_shrink(bool goes_on, const protocol::Complaint& complaint);
  void leave(Duration after);

  World& world_;
  Scheduler& scheduler_;
  Rank self_;
  NodeId node_;
  History::Program& program_;
  protocol::recovery::Timing timing_;
  protocol::recovery::Supervisor supervisor_;
  std::vector<std::pair<JobRank, std::shared_ptr<const Bytes>>> socket_;
  Time wakes_at_ = kNever;
  Time starved_until_{0};
  Time read_at_{0};
  bool holds_success_ = false;
  bool awaits_verdict_ = false;
  bool exiting_ = false;

  std::optional<protocol::Outcome> outcome_;
  Time outcome_at_{};
  Seq returned_ = 0;
  Seq ready_ = 0;
  bool call_scheduled_ = false;
  bool finished_ = false;
};

class World : Network::Listener {
 public:
  World(const Scenario& plan, bool tracing);
  History run();

  // For processes and nodes.
  const Scenario& scenario;
  const std::shared_ptr<const protocol::Layout> layout;
  std::vector<JobRank> members;
  History history;
  Scheduler scheduler;
  Network network;
  Dice dice;
  std::deque<protocol::recovery::NodeMemory> memories;  // By node.
  std::deque<Node> nodes;
  std::deque<Process> processes;

  void on_entry(Rank rank, Seq seq);
  // Ahead of the commit. Returns nothing unless the node has the whole result.
  std::optional<Bytes> take_output(Rank rank, Seq seq);
  void overwrite_input(Rank rank, Seq seq);
  void on_datagram(Rank from, Rank to, ByteView datagram);
  void on_exit(Rank rank, bool silently);
  // The node's copy of a large result, or of any committed one.
  Bytes stored_result(NodeId node, Seq seq) const;
  const protocol::Operation& operation(Seq seq) const { return operations_[seq - 1]; }
  bool is_bulk(Seq seq) const { return operation(seq).is_bulk(); }
  bool is_halo(Seq seq) const { return scenario.calls[seq - 1].is_halo; }
  bool is_scripted(Seq seq) const { return scenario.tuning.scripted.covers(operation(seq)); }
  ByteView input(Rank rank, Seq seq) const { return inputs_[seq - 1][rank]; }
  void nudge_ranks(NodeId node);
  void trace(Rank rank, const std::string& event) const;

 private:
  void on_stalled(NodeId node, NodeId peer) override;
  void on_lost(NodeId node, NodeId peer) override;

  Time now() const { return scheduler.now(); }
  Rank leader_of(NodeId node) const { return layout->ranks_on(node).front(); }
  void commit_alone(Rank rank, Seq seq);

  void reach(Fault::Anchor anchor, size_t index);
  void aim(size_t index);
  void strike(size_t index);

  bool tracing_;
  std::vector<protocol::Operation> operations_;
  std::vector<std::vector<Bytes>> inputs_;  // By call, then by rank.
  std::vector<uint32_t> entries_;           // By call.
  std::map<Seq, Bytes> lone_results_;       // Of a job on one node.
  std::vector<bool> aimed_;                 // By fault.
};

}  // namespace lc::faultsim
