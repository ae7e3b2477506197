#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <unordered_map>

#include "base/clock.hpp"
#include "base/fd.hpp"
#include "base/mailbox.hpp"
#include "base/settings.hpp"
#include "base/thread.hpp"
#include "bootstrap/roster.hpp"
#include "net/datagram_socket.hpp"
#include "protocol/supervisor.hpp"
#include "runtime/fork_heartbeats.hpp"
#include "runtime/kernel_probes.hpp"
#include "runtime/process_state.hpp"
#include "runtime/running_time.hpp"
#include "runtime/start_watch.hpp"
#include "runtime/watchdog_priority.hpp"

namespace lc::runtime {

// A process's watchdog thread: it runs the protocol's Supervisor, which detects lost ranks and
// drives recovery for every communicator that the process is in, whatever the rank itself is doing.
// All methods are thread-safe.
class Watchdog : protocol::recovery::DatagramSink {
 public:
  // The memory that `Registration::shared` needs on a node with this many of the communicator's
  // ranks.
  static size_t shared_bytes(uint32_t local_ranks, uint32_t rank_count) {
    return protocol::recovery::RecoveryBoard::bytes_for(local_ranks, rank_count);
  }

  // What it refers to must last until `leave` returns.
  struct Registration {
    CommId id;
    Rank self;
    std::shared_ptr<const protocol::Layout> layout;
    std::span<const JobRank> members;  // By rank.
    protocol::Ledger* ledger;
    std::span<std::byte> shared;  // Zero at first, cache-line aligned, the same for the whole node.
    // Ranks leave the rendezvous seconds apart, so until the job's first operation has committed,
    // silence is given the start-up timeout.
    bool starting = false;
    // Called once at most, on the watchdog thread, when this rank's outcome is known. That may also
    // be an orderly end, learned from a peer that has left: then no operation fails. `watch` and
    // `leave` wait for a callback that is running, so it must not wait for their callers.
    std::function<void(protocol::Outcome)> on_outcome;
    // Called likewise, but whenever a peer asks about what a shrink would make of the communicator.
    // What it returns is watched from then on.
    std::function<std::optional<Registration>()> on_join_request;
    const protocol::recovery::LastUse* last_use = nullptr;
    bool all_ranks_send = false;  // As in recovery::Membership.
  };

  // Starts `socket` and the thread. The first two arguments must outlive the watchdog. It runs
  // the transport's `doorkeeper`, so that other nodes' KernelProbes can get in.
  Watchdog(
      const bootstrap::Roster& roster, net::DatagramSocket& socket, const Settings& settings,
      std::function<void()> doorkeeper = [] {});
  // Lingers, for a third of the timeout at most, until the peers no longer need this process.
  ~Watchdog() override;

  // For a rank of this node that is in another container, where its process id may mean nothing:
  // the kernel is asked about it through its /proc/PID. It must come before any watch.
  void look_through(JobRank rank, Fd proc_folder);
  // Does nothing if a join request has done it. Returns false, and must not be left, if the id is
  // that of another communicator which is watched or remembered: the two would hear each other.
  bool watch(Registration registration);
  // Waits until the paths on which a loss would show have opened, for as long as paths may take.
  void await_line(CommId id);
  // Fails the communicator. The ledger is frozen before this returns.
  void raise(CommId id, protocol::Complaint complaint);
  // Ends the watch, once the communicator's last operation has committed or its outcome is known.
  // Peers that are still waiting learn how it ended, and do not take this rank for lost.
  void leave(CommId id);
  // This process will not shrink the failed communicator, so those who do must not wait for it.
  // Ends the watches that join requests began.
  void withdraw(CommId id);
  // Whether others have shrunk it all the same, and asked for this process.
  bool was_missed_after(CommId id);
  // Blocks, after an outcome that was not agreed. Unless it goes on, the caller must withdraw.
  std::optional<protocol::recovery::Verdict> await_verdict(CommId id);

  // From the transport: see net::Receiver. The first only stores the time.
  void note_data(Time now) { data_at_.store(now, std::memory_order_relaxed); }
  void report_stalled(JobRank peer);
  void report_lost(JobRank peer, const std::string& reason, Culprit culprit = Culprit::kPeer);

  // Returns at once, unless this process has been stopped and has not read its alarms since, or is
  // in quarantine. Others may have given up on an operation meanwhile, and this node must then not
  // complete it.
  void await_reading(Time now);
  bool is_in_quarantine(Time now);  // This waits only for the reading.
  // The same without waiting, for a rank that is about to return a success and has no outcome.
  bool may_return_success(const protocol::Ledger& ledger);
  // Leaves out this process's pauses and quarantines.
  Time running_time(Time now) const { return running_time_.at(now); }
  const protocol::recovery::Timing& timing() const { return timing_; }

 private:
  void notify(const auto& event);
  void send(JobRank to, ByteView datagram) override;
  bool begin_watch(Registration&& given);
  ProcessName name_of(JobRank rank) const;
  bool ask_kernel(JobRank rank, bool (ProcessState::*question)() const);
  void wake();
  void run();
  std::unique_lock<std::timed_mutex> lock_without_falling_silent(std::timed_mutex& mutex);
  void show_life_without_the_supervisor();
  void show_life_during_a_fork();
  std::optional<Time> work();
  void look_for_closed_peers();
  void receive();
  void handle_datagram(JobRank from, ByteView datagram);
  void take_reports();
  void report(CommId id, protocol::Outcome outcome);
  void handle_join_request(CommId id);
  void sleep_until(Time due_at);

  net::DatagramSocket& socket_;
  const bootstrap::Roster& roster_;
  const std::function<void()> doorkeeper_;
  const protocol::recovery::Timing timing_;
  RunningTime running_time_{timing_, monotonic_now()};
  std::atomic<Time> read_at_ = monotonic_now();  // All that had come by then has been acted on.
  std::atomic<bool> started_ = false;
  std::atomic<bool> in_quarantine_ = false;
  std::atomic<bool> was_paused_ = false;
  std::atomic<Time> data_at_{};
  WatchdogPriority priority_;
  Fd wake_fd_;
  ForkHeartbeats fork_heartbeats_{timing_, [this] { wake(); }};
  Mailbox<JobRank> stalled_;
  Mailbox<std::tuple<JobRank, std::string, Culprit>> lost_;

  std::vector<JobRank> peers_;  // The thread's copy of Supervisor::watched_peers.
  Time next_tick_{};            // A round begins then, in all the job's processes.
  std::deque<std::pair<JobRank, Bytes>> unhandled_;  // Received while it waited for a mutex.

  std::timed_mutex mutex_;
  KernelProbes kernel_probes_{roster_, [this](JobRank rank) { return supervisor_.needs(rank); }};
  protocol::recovery::Supervisor supervisor_;
  StartWatch start_watch_;
  std::unordered_map<JobRank, ProcessState> local_processes_;
  std::unordered_map<JobRank, Fd> proc_folders_;
  bool exiting_ = false;

  // Held during a callback, so that none runs after `leave`. A callback may still `raise`.
  std::timed_mutex callback_mutex_;
  std::unordered_map<CommId, Registration> registrations_;

  BackgroundThread thread_;
};

}  // namespace lc::runtime
