#pragma once

// Brings the loss of a rank to the survivors that are blocked in MPI's own calls.
//
// Until a rank is lost, nothing runs. Then it depends on the program:
//
//   - If it has never set an error handler, any error ends the job. So a thread of ours does that,
//     whatever the program is doing, and MPI's calls need no checks.
//   - Otherwise, waits and point-to-point calls are made by *polling* their nonblocking forms, and
//     raise the error themselves. That cannot be done for a collective, whose two forms do not
//     match. So such a call is only *watched*, and the thread ends the job if it is stuck.
//   - Under ULFM, such a program hears of losses as ulfm.hpp says.
//
// We cannot tell whom a call waits for. So once the program has had the error, a call gets more
// time, in which the survivors can still talk to each other. Calls whose members are known, and
// probes, hear of each further loss as they do of the first.

#include <atomic>
#include <span>
#include <utility>

#include "base/clock.hpp"
#include "base/thread.hpp"
#include "latecomer/latecomer.h"
#include "mpi/backlog.hpp"
#include "mpi/real_mpi.hpp"
#include "mpi/survivors.hpp"
#include "mpi/ulfm.hpp"

namespace lc::mpi {

// From any thread. `comm` is null if MPI may not be called any more.
[[noreturn]] void abort_job(MPI_Comm comm, const char* text, const char* more = "");

class LossAlarm {
 public:
  // ROMIO makes collectives and waits of its own through the shim. It ignores their errors, and
  // would write on with what they left. So they hear of no loss, and an error ends the job.
  struct InFileCall {
    InFileCall() = default;
    InFileCall(const InFileCall&) = delete;
    ~InFileCall() { holds = held_before; }

    [[gnu::tls_model("initial-exec")]] static inline constinit thread_local bool holds = false;
    const bool held_before = std::exchange(holds, true);
  };

  // Never destroyed, since its thread may outlive main.
  static LossAlarm& instance() { return only; }

  // A communicator fails only once. So `spare`, of the same ranks, is for no call: it reports
  // losses if the world has failed for another cause. For `node`, see survivors.hpp.
  void watch(lc_comm* world, lc_comm* spare, lc_comm* node);
  // Before those are freed.
  void release();
  bool keeps_node() const { return survivors_->has_followed(); }
  // Only the first call counts.
  void sound(const char* text);
  // Sounds it, or else makes this loss news.
  void note_loss(const char* text);
  bool has_sounded() const { return lost_; }
  bool has_news() const { return lost_ && !InFileCall::holds; }
  [[noreturn]] void end_job(const char* text) const;
  void note_handler(MPI_Comm comm, MPI_Errhandler handler);
  void note_error_raised();
  void note_finalizing() { finalizing_ = true; }
  void note_finalized() { finalized_ = true; }

  bool has_handler() const { return handled_.load(std::memory_order_relaxed); }
  // Whether we must bring all losses to it.
  bool program_handles_errors() const { return has_handler() && !Ulfm::is_on(); }
  bool world_returns_errors() const { return world_returns_.load(std::memory_order_relaxed); }

  // Returns MPI's code. `test(done)` is a nonblocking call of the real MPI.
  template <typename Test>
  int poll(MPI_Comm comm, Test test) {
    for (Time limit = kNever;;) {
      int done = 0;
      if (const int code = test(&done); done || code != MPI_SUCCESS) return code;
      Backlog::advance();
      if (const int code = Ulfm::raise_unnoticed_loss(comm); code != MPI_SUCCESS) return code;
      if (!has_news()) continue;
      const Time now = monotonic_now();
      limit = std::min(limit, now + patience());
      if (now >= limit) return raise(comm);
    }
  }
  // How long a call may go on after a loss.
  Duration patience() const;
  bool has_told() const { return told_; }
  // Whether no call has told the program of the latest loss, though there has been time for one.
  bool is_overdue() const;
  // Only once it has sounded. Negative ranks are the numbers of lookouts.hpp.
  bool has_lost_any(std::span<const int> ranks) const;
  const char* text() const { return text_; }
  int raise(MPI_Comm comm) const;
  // For a probe that has found nothing: a program that loops over one is blocked as well.
  int raise_if_untold(MPI_Comm comm) const;

 private:
  struct Source {
    lc_comm* comm = nullptr;
    std::atomic<lc_cause> cause = LC_CAUSE_NONE;
    std::array<char, 1024> text{};  // Written before `cause`.
  };

  static LossAlarm only;

  void note_failure(Source& failed, lc_cause cause, const char* text);
  bool is_left_to_mpi() const { return handled_ && Ulfm::is_on(); }
  void note_further_loss(const std::string& text);
  void end_job_when_stuck();

  std::atomic<bool> handled_ = false;
  std::atomic<bool> world_returns_ = false;
  std::atomic<bool> is_sounding_ = false;
  std::atomic<bool> lost_ = false;
  std::atomic<bool> told_ = false;           // Of any loss.
  std::atomic<Time> told_at_ = Time{};       // The last time.
  std::atomic<Time> untold_since_ = kNever;  // When the latest loss came, until it is raised.
  std::atomic<bool> finalizing_ = false;
  std::atomic<bool> finalized_ = false;
  std::array<char, 1024> first_text_{};
  std::atomic<const char*> text_ = nullptr;  // Set before `lost_`. None is ever freed.
  Source world_;
  Source spare_;
  std::atomic<bool> has_chosen_source_ = false;
  Survivors* survivors_ = nullptr;
};

}  // namespace lc::mpi
