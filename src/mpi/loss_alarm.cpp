#include "mpi/loss_alarm.hpp"

#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <ctime>

#include "latecomer/extension.h"
#include "mpi/communicator.hpp"
#include "mpi/group_calls.hpp"

namespace lc::mpi {

namespace {

using namespace std::chrono_literals;

constexpr Duration kLookPeriod = 10ms;
// Lets a collective that we have taken report first, since it has more to say.
constexpr Duration kPatienceAtFirst = 40ms;
// The library may take 1.85 s of the 2 s to report a loss.
constexpr Duration kOverdueAfter = 80ms;
constexpr Duration kPatienceOnceTold = 1500ms;
constexpr Duration kPatienceToFinalize = 10s;
constexpr std::chrono::nanoseconds kLongestAbort = 200ms;

void kill_self_after(std::chrono::nanoseconds delay) {
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGKILL;
  const itimerspec when{.it_value = {0, delay.count()}};
  timer_t timer{};
  if (::timer_create(CLOCK_MONOTONIC, &event, &timer) == 0)
    ::timer_settime(timer, 0, &when, nullptr);
}

// MPICH's launcher drops what it has not read by the time of an abort.
void wait_until_stderr_is_read() {
  constexpr Duration kLongestWait = 200ms;
  struct stat file {};
  if (::fstat(STDERR_FILENO, &file) != 0 || !S_ISFIFO(file.st_mode)) return;
  for (Duration waited{0}; waited < kLongestWait; waited += 1ms) {
    int unread_bytes = 0;
    if (::ioctl(STDERR_FILENO, FIONREAD, &unread_bytes) != 0 || unread_bytes == 0) return;
    std::this_thread::sleep_for(1ms);
  }
}

}  // namespace

constinit LossAlarm LossAlarm::only;

void LossAlarm::watch(lc_comm* world) {
  MPI_Errhandler initial = MPI_ERRHANDLER_NULL;
  PMPI_Comm_get_errhandler(MPI_COMM_WORLD, &initial);
  note_handler(MPI_COMM_WORLD, initial);
  PMPI_Errhandler_free(&initial);
  const size_t size = lc_comm_size(world);
  survives_ = {new int[size](), size};
  const auto on_failure = [](lc_cause cause, const char* text, void* failed) {
    if (cause != LC_CAUSE_LOST) return;
    lc_find_survivors(static_cast<lc_comm*>(failed), only.survives_.data());
    only.sound(text);
  };
  lc_comm_on_failure(world, on_failure, world);
}

void LossAlarm::note_handler(MPI_Comm comm, MPI_Errhandler handler) {
  if (comm == MPI_COMM_WORLD) world_returns_ = handler == MPI_ERRORS_RETURN;
  if (handler != MPI_ERRORS_ARE_FATAL) handled_ = true;
}

// On the library's watchdog thread, or once that has let go of the world.
void LossAlarm::sound(const char* text) {
  if (lost_) return;
  std::snprintf(text_.data(), text_.size(), "%s", text);
  lost_ = true;
  try {
    static auto* const thread = new BackgroundThread;
    thread->start("lc-loss", [this] { end_job_when_stuck(); });
    thread->detach();
  } catch (const std::exception&) {
    if (!program_handles_errors()) end_job(text_.data());
  }
}

Duration LossAlarm::patience() const {
  if (finalizing_) return kPatienceToFinalize;
  return told_ ? kPatienceOnceTold : kPatienceAtFirst;
}

int LossAlarm::raise(MPI_Comm comm) const { return raise_on(comm, text_.data()); }

bool LossAlarm::has_lost_any(std::span<const int> ranks) const {
  return std::ranges::any_of(ranks, [&](int rank) { return survives_[rank] == 0; });
}

void LossAlarm::end_job_when_stuck() {
  const Time overdue_at = monotonic_now() + kOverdueAfter;
  // Counted in looks, so that a pause of this process is not held against a call.
  Duration stuck_for{0};
  for (uint64_t ended = calls_ended_; !finalized_; std::this_thread::sleep_for(kLookPeriod)) {
    overdue_ = monotonic_now() >= overdue_at;
    const uint64_t before = std::exchange(ended, calls_ended_);
    const bool same_call = before == ended && calls_begun_ > ended;
    if (program_handles_errors() && !same_call) stuck_for = {};
    const Duration longest = std::max(stuck_for, GroupCall::count_stuck_time(kLookPeriod));
    if (longest >= (program_handles_errors() ? patience() : kPatienceAtFirst))
      end_job(text_.data());
    stuck_for += kLookPeriod;
  }
}

// MPI_Abort also has the launcher end the ranks that are frozen. But the program's thread may be
// inside MPI, so it could hang.
void LossAlarm::end_job(const char* text) const {
  std::fprintf(
      stderr, "latecomer: %s%s\n", text,
      program_handles_errors() ? ". MPI is stuck in a call that cannot be interrupted" : "");
  wait_until_stderr_is_read();
  kill_self_after(kLongestAbort);
  if (!finalizing_) PMPI_Abort(MPI_COMM_WORLD, EXIT_FAILURE);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace lc::mpi
