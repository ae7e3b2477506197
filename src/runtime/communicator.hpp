#pragma once

// One rank's end of a communicator. A request waits in the queue until all its operations have been
// posted, as slots and memory allow, and ends when the last has been committed and copied out. A
// thread that waits for a request works for the whole node meanwhile.
//
// Between nodes a success becomes final only when the user asks for it, or for a later one. A rank
// that is paused until then can still share the error of those who gave up meanwhile.
//
// With local completion, operations are copied out in order as soon as this rank's output is on the
// node (result_copier.hpp). The request is then *ready*, and stays in the queue until it ends.

#include <condition_variable>
#include <list>

#include "base/fifo.hpp"
#include "base/polite_mutex.hpp"
#include "base/thread.hpp"
#include "protocol/plan/learner.hpp"
#include "runtime/failure_monitor.hpp"
#include "runtime/history.hpp"
#include "runtime/input_stager.hpp"
#include "runtime/queued_input.hpp"
#include "runtime/result_copier.hpp"

namespace lc::runtime {

class Communicator {
 public:
  // `starting` is for the job's first communicator.
  Communicator(std::shared_ptr<Process> process, std::shared_ptr<FailureMonitor> monitor,
               bool starting);
  // Unless the last barrier has been passed, the communicator is aborted.
  ~Communicator();
  // Aborts one that was never handed out. Its end then waits for no verdict: nothing is in flight.
  void discard() noexcept;
  const std::weak_ptr<Keeper>& keeper() const { return keeper_; }
  // From now on `comm` lasts only as long as somebody holds its keeper.
  static std::shared_ptr<Keeper> give_to_keeper(std::unique_ptr<Communicator> comm) {
    std::shared_ptr<Keeper> keeper = std::move(comm->own_keeper_);
    *keeper = std::move(comm);
    return keeper;
  }

  const std::shared_ptr<Process>& process() const { return process_; }
  const Group& group() const { return *group_; }
  FailureMonitor& monitor() { return *monitor_; }

  // Throws LC_ERR_ARGUMENT if another communicator's use of its buffers rules `request` out.
  void check_buffers(const Request& request) const;
  // The rank is reading the input of its next call, so the deadline does not find it absent.
  void note_call_in_preparation();
  // `request` must stay where it is until it has ended. It advances even if nobody waits for it.
  // Only a request that has not been queued is ever left by an exception: from then on, whatever
  // goes wrong fails the communicator, and so ends the request.
  void start(Request& request);
  // Has the output that would go to `from` go to `to`, unless some of it has been written already,
  // or another request uses that memory.
  bool move_output(Request& request, const std::byte* from, std::span<std::byte> to);
  // These three return once the request has ended, at `limit`, or as soon as there is nothing to
  // do.
  void run(Request& request);
  // As `run`, but after `patience` as `start`.
  void run_for(Request& request, Duration patience);
  void wait(Request& request, Time limit = kNever);
  void test(Request& request);
  // For a call that takes two collectives. The first runs, and the second takes the next place in
  // the order, whatever other threads call. It and all behind it wait for `run_held`.
  void run_and_hold(Request& first, Request& second);
  void run_held(Request& second);
  // As wait and test, but they also stop once the request is ready.
  void wait_local(Request& request, Time limit = kNever);
  void test_local(Request& request);
  // Waits until all requests so far have ended, and throws the first error among them.
  void agree();
  // Takes the place of a call whose arguments were wrong, and returns that call's number.
  uint64_t refuse();
  // The number of the latest call.
  uint64_t calls() const;

  // Enforces a deadline that the caller keeps.
  void declare_overdue(const Request& request);

  bool release(const void* shared_result);
  void abort(const char* reason) noexcept;
  void abort(const std::exception& error) noexcept;
  // Fails the communicator as `abort` does, but blames another rank, which is known to be gone.
  void report_lost(Rank rank, const char* reason) noexcept;
  // If the communicator is failing, waits until it has. Null if it is not.
  const protocol::Outcome* outcome();
  lc_failure failure();
  // Whether some call has told the program of it.
  std::atomic<bool>& failure_told() { return *failure_told_; }
  lc_suspicion suspicion();
  // The job ranks that the latest rejoin has waited for in vain.
  std::vector<int>& missing_ranks() { return missing_ranks_; }
  std::string dump();

 private:
  enum class WorkScope : uint8_t { kOwnRequests, kOwnResults, kIdleDriver, kWholeNode };

  static constexpr Duration kLongestSleep = std::chrono::milliseconds(100);

  void enqueue(Request& request);
  void take_buffers(Request& request);
  bool is_left_in_private_memory(const Request& request) const;
  void protect_unread_input(Request& request) noexcept;
  bool has_backlog() const { return unposted_ < queue_.size(); }
  void block_on(Request& request);
  void leave_to_others();
  void wake_if_all_arrived();
  Posted post(Request& request, const protocol::Operation& operation, Time now);
  void check_entries();
  void stream_backlog();
  template <typename Done>
  void work_until(Done done, bool may_spin, Time limit = kNever);
  template <typename Step>
  void sleep_unless(Step step, bool drives, Duration timeout);
  template <typename Done>
  bool confirm_at_once(Done done);
  Spinner make_spinner() const;
  void call_idle_hook_if_due(Time now, const Spinner& spinner, Time& due, Time limit);
  void call_idle_hook(std::atomic<bool>* in_test);
  void let_others_advance();
  bool takes_over_engine();
  bool engine_carries_pieces() const;
  bool ranks_lend_cores();  // Needs the mutex.
  // Null unless this rank lends its core while it waits.
  shm::CoreLoan* loan_of_core();
  WorkScope scope_of_driver(bool idle);
  void watch_only_operation();
  bool watch_agreement(Spinner& spinner, bool drives);
  template <typename Done>
  void poll_briefly(Done done);
  std::optional<ByteView> small_result_of(const Posted& posted);
  bool only_exchanges() const;
  void set_awake(bool awake);
  void leave_work_to_engine();
  void leave_plays();  // Needs the mutex.
  void await_locally(const Request& request);
  void leave_unconfirmed();
  bool may_put_off_agreements() const;  // Needs the mutex.
  bool awaits_parcels() const;          // Likewise.
  bool carries_parcels() const;         // Likewise.
  bool awaits_frames(const Posted& posted) const;
  void send_parcels();
  bool drive_engine(Time now, bool is_spared);

  // Each of these needs the mutex, and returns whether it achieved anything.
  bool progress(Time now, WorkScope scope);
  bool complete_next(Time now);
  bool deliver_next();
  bool post_next(Time now);
  bool copy_ahead();
  bool help(Time now, WorkScope scope);
  bool play(Time now);

  void check_health(Time now);
  void restart_deadline(Time now);
  void enforce_deadline();
  void deliver(const Posted& posted, ByteView small_result);
  // Ends a completed request and those before it, if it may. Returns whether the request has ended.
  bool conclude(const Request& request);
  void succeed_up_to(Seq last);
  // Completes every operation that the outcome lets succeed, and only then fails the rest.
  void follow_outcome(Time now) noexcept;
  void fail_all(Time now) noexcept;
  template <typename MakeComplaint>
  void raise(MakeComplaint make) noexcept;
  std::string dump_locked(Time now);
  Duration time_to_sleep(Time now, Duration waited);
  Duration fold_delay() const;

  std::shared_ptr<Keeper> own_keeper_ = std::make_shared<Keeper>();
  const std::weak_ptr<Keeper> keeper_ = own_keeper_;
  std::shared_ptr<Process> process_;
  std::shared_ptr<FailureMonitor> monitor_;
  std::shared_ptr<const Group> group_;
  shm::CommMemory& memory_;
  uint64_t most_bytes_in_flight_;
  std::atomic<bool> raised_ = false;
  std::atomic<bool> test_is_in_idle_hook_ = false;

  mutable PoliteMutex mutex_;
  shm::SmallExchange exchange_;
  shm::LocalReducer reducer_;
  InputStager stager_;
  InputGuard input_guard_;
  ResultCopier copier_;
  const protocol::Shapes first_shapes_;
  std::shared_ptr<CommPlayer> player_;          // Null unless some operations have scripts.
  std::unique_ptr<protocol::Learner> learner_;  // Likewise, and only the node's first rank has one.
  History history_;
  uint64_t calls_ = 0;
  Fifo<Request*> queue_;            // Pending, in order.
  size_t completed_ = 0;            // The first in the queue, which wait only to be concluded.
  size_t unposted_ = 0;             // The first in the queue with operations left to post.
  std::vector<Posted> in_flight_;   // A window at most.
  size_t delivered_ = 0;            // So many of those have been copied out before their commits.
  uint64_t awaited_locally_ = 0;    // The latest call that the user wants as soon as it is ready.
  protocol::Shapes call_shapes_{};  // Of the call that is being posted.
  uint64_t bytes_in_flight_ = 0;
  Seq last_watched_ = 0;
  std::list<Request> refused_;
  Time oldest_since_{};  // The running time at which the oldest operation became the oldest.
  bool closed_ = false;  // The last barrier has been passed, or none is needed.
  std::optional<lc_failure> failure_;
  const std::shared_ptr<std::atomic<bool>> failure_told_ = std::make_shared<std::atomic<bool>>();
  std::string first_error_;
  std::vector<int> missing_ranks_;
  std::vector<int> named_;  // Blamed, or only suspected.

  // Posts the backlog while the user computes. Started the first time that there is a backlog.
  BackgroundThread streamer_;
  std::condition_variable_any backlog_or_stop_;
  bool stopping_ = false;
};

}  // namespace lc::runtime
