#pragma once

// The progress engine: does a node's communication with other nodes, in the process of a
// communicator's lowest local rank. The next ranks may have one each for a stripe of its vectors
// (protocol/core/stripe.hpp). While its rank waits, that drives the engine itself. Otherwise a
// progress thread does, so nothing waits for that rank to arrive. One engine serves every
// communicator for which its process has such a role, and starts with the first.
//
// Other waiting ranks lend their cores to I/O threads, for which a turn posts its long reads and
// writes. A turn holds a lock, but those do not.

#include <map>
#include <mutex>
#include <thread>
#include <unordered_map>

#include "base/clock.hpp"
#include "base/limits.hpp"
#include "base/thread.hpp"
#include "engine/driver_lease.hpp"
#include "engine/rules.hpp"
#include "net/io_board.hpp"
#include "net/transport.hpp"
#include "protocol/detection/stall_ages.hpp"
#include "runtime/comm_driver.hpp"
#include "runtime/io_thread.hpp"
#include "runtime/link_survey.hpp"
#include "runtime/scripts/players.hpp"
#include "runtime/served.hpp"
#include "shm/wait_queue.hpp"

namespace lc::runtime {

class ProgressEngine final : net::Receiver, net::ReleaseToken::Issuer, IoThread::Engine {
 public:
  // All must outlive the engine.
  struct Dependencies {
    const Settings& settings;
    const protocol::Tuning& tuning;
    const bootstrap::Roster& roster;
    const CoreBudget& core_budget;
    shm::LocalProcess& self;
    Watchdog& watchdog;
    shm::PathLog& paths;
  };

  ProgressEngine(Dependencies dependencies, std::unique_ptr<net::Transport> transport,
                 std::unique_ptr<DatagramCarrier> datagrams);
  // First lets what has been sent reach its peers, for a short while at most.
  ~ProgressEngine() override;

  // The thread stands by until the first `attach`. A loss can make any rank its node's first, and a
  // thread that was started only then would wait for whatever library is being loaded.
  void start();
  // These three may be called from any thread.
  void attach(std::shared_ptr<const Group> group);
  void detach(CommId id);
  // Waits briefly until the messages so far would outlive this process. An exit does that too.
  void flush();

  // A rank of this process that is waiting anyway takes a turn instead of the thread, which saves
  // two switches between threads for every message. Returns whether anything happened.
  bool take_turn(Time now) override { return take_turns(now, /*is_spared=*/false); }
  // The same. A rank that is spared other work stays for more turns while a card keeps it busy.
  bool take_turns(Time now, bool is_spared);
  // Only sends what the players have made, for a rank that has more to do before any read.
  bool send_rows(Time now);
  bool has_pieces_to_send() const { return pieces_are_attended() && players_.has_unsent(); }
  // One of the reads and writes that turns have left to whichever core is free, if any.
  bool run_io() override { return io_board_.run_next(); }
  // The thread resumes by itself soon after the last such turn. This makes it resume at once.
  void hand_back();
  // Ends the thread's wait for the network.
  void wake() { deps_.self.wake_engine(); }
  // For a rank that leaves or sleeps. The thread goes on with the plays that need this process.
  // With `keeps_lease`, it does so only once that has ended, since the rank may soon be back.
  void leave_plays(bool keeps_lease = false);
  Players& players() { return players_; }
  // Whether it may not be watching the network.
  bool thread_is_away(Time now) const { return lease_.is_held(now) || lease_.allows_nap(now); }
  // Whether the latest turn has left frames in the pacer or the transport.
  bool has_backlog() const { return has_backlog_.load(std::memory_order_relaxed); }
  // Before a rank of this process posts an operation: see DriverLease.
  void note_call(bool brief);
  // Before it sends a parcel that may be lost. From then on, the thread wakes often enough to look.
  void note_short_parcel();
  // After a call that has blocked.
  void note_return();
  // Makes sure of an I/O thread for each of the group's ranks that may lend its core. Returns false
  // if there are none, or if the process's limits do not allow them.
  bool start_io_threads(const Group& group);

 private:
  // In case a rank was paused just before it rang the doorbell.
  static constexpr Duration kLongestSleep = std::chrono::milliseconds(100);
  // For a bystander with no exchange open. Its connections owe an acknowledgement at most.
  static constexpr Duration kLongestIdleSleep = std::chrono::seconds(1);

  struct Command {
    CommId id;
    std::shared_ptr<const Group> group;  // None to detach.
  };
  // For a communicator that this process has not made yet.
  struct Unexpected {
    CommId id;
    JobRank from;
    protocol::Message message;
  };
  struct TurnHost;

  void prefetch(JobRank from) const override;
  net::Body place_body(JobRank from, ByteView head, uint64_t body_bytes) override;
  void on_frame(JobRank from, ByteView head, net::Body body) override;
  bool on_landed(JobRank from, ByteView head, const net::Landed& landed) override;
  void on_sent_again(net::Landing landing, ByteView body) override;
  void on_withdrawn(JobRank from, ByteView head) override;
  void on_damaged(JobRank from) override;
  void on_packets_lost(JobRank peer) override { pacer_.handle_loss(peer); }
  void on_stalled(JobRank peer) override;
  void on_lost(JobRank peer, const std::string& reason) override {
    deps_.watchdog.report_lost(peer, reason);
  }
  void on_cut_off(JobRank peer, const std::string& reason, Culprit node) override;
  void on_released(const net::ReleaseToken::Label& payload) noexcept override;

  void begin_io() override { ++io_threads_at_work_; }
  void end_io() override;
  bool is_driver() const override { return driver_.load() == std::this_thread::get_id(); }
  bool is_unattended(Time now) const override;
  bool is_leased(Time now) const;
  bool pieces_are_attended() const { return over_tcp_ && players_.pieces_are_attended(); }
  template <typename Work>
  bool drive(Time now, Work work);
  bool post_io();

  void submit(Command command);
  void prepare_thread() const;
  void stand_by();
  void run();
  bool work(Spinner& spinner);
  bool is_bystander() const;
  bool has_work() const;
  bool has_unsent() const;
  bool lets_plays_wait();
  bool take_threads_turn(bool may_sleep);
  bool run_turn(Time now, bool may_sleep);
  bool poll_engines();
  bool receive(Duration timeout);
  void abort_all(const std::exception& error) noexcept;
  void run_commands();
  void begin_serving(const std::shared_ptr<const Group>& group);
  void add_driver(const std::shared_ptr<const Group>& group, uint32_t number);
  void stop_serving(CommId id);
  void trim_memory();
  CommDriver* find(CommId id);
  Landings& keeper_of(net::Landing landing);
  // The largest communicator with `peer` that has not failed, if any.
  const Group* group_in_use_with(JobRank peer) const;
  std::span<const JobRank> members_with(JobRank peer) const;
  void age_report(Time now);
  Time time_of_arrival(bool has_payload);
  uint64_t backlog_of_others() const;
  void publish_backlog();
  void prefetch_for_next_envelope();
  bool link_needs_all_ranks(const Group& group) const;
  bool on_row(JobRank from, ByteView head, const net::Body& body);
  void on_row_withdrawn(JobRank from, const script::Head& head);
  const Group* find_group(CommId id) const;
  bool pace_rows();
  bool send_envelopes();
  void send(protocol::Envelope& envelope, net::Lane for_control);
  net::Body take_body(protocol::Envelope& envelope, CommDriver* driver);
  net::Lane bulk_lane_for(const protocol::Envelope& envelope, const CommDriver& driver);
  Duration time_to_sleep(Time now);
  void drain();
  void enlist_for_exit();
  void delist_for_exit();
  void flush_in_turn();

  Dependencies deps_;
  const bool over_tcp_ = deps_.settings.over_tcp();
  const bool shares_slots_;

  std::mutex mutex_;
  std::atomic<bool> has_served_ = false;
  std::vector<Command> commands_;
  std::atomic<bool> commands_waiting_ = false;
  std::atomic<bool> stopping_ = false;
  std::atomic<bool> has_backlog_ = false;
  std::atomic<bool> has_drivers_ = false;
  std::atomic<bool> sends_short_parcels_ = false;
  std::atomic<uint64_t> flushes_wanted_ = 0;
  std::atomic<uint64_t> flushes_done_ = 0;
  BackgroundThread thread_;
  std::mutex io_threads_mutex_;
  std::map<JobRank, IoThread> io_threads_;  // By the rank that lends its core.
  bool io_threads_refused_ = address_space_limit_bytes() != kUnlimited;
  std::atomic<uint32_t> io_threads_at_work_ = 0;
  std::atomic<bool> lenders_have_left_ = false;  // Since the thread last had nothing to do.
  std::atomic<std::thread::id> driver_;          // Of the latest turn but the thread's.
  net::IoBoard io_board_;
  Players players_;

  std::mutex turn_mutex_;
  engine::DriverLease lease_;
  shm::WaitQueue lease_given_back_{};

  // The rest belongs to whoever has the turn.
  Time now_{};                                    // When the clock was last read.
  bool has_timed_arrival_ = false;                // In this poll of the transport.
  bool is_driven_ = false;                        // By a rank that waits.
  Fifo<std::pair<CommId, Seq>> completed_sends_;  // Payloads that have left the node.
  bool lost_a_completion_ = false;                // For lack of memory.
  std::optional<std::string> failure_;            // What a turn has thrown.
  protocol::Pacer pacer_;
  std::unique_ptr<net::Transport> transport_;  // Drops release tokens, so it must go before those.
  engine::Tally tally_;
  protocol::StallAges stall_ages_;
  LinkSurvey survey_{deps_.settings.timeout};
  std::unordered_map<CommId, std::shared_ptr<const Group>> groups_;  // With a driver or without.
  Served<CommDriver> drivers_{deps_.self.bells()};
  // A card that has registered a page would go on using it after it had been given back.
  Time next_trim_ = over_tcp_ ? Time(0) : kNever;
  std::vector<Unexpected> unexpected_;
  Bytes head_;
  protocol::Envelope incoming_{};
  protocol::MessageParts incoming_parts_;
  std::unordered_map<JobRank, uint32_t> payloads_spread_;  // By peer.
};

}  // namespace lc::runtime
