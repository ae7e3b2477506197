#include "mpi/loss_alarm.hpp"

#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <ctime>

#include "base/out_of_memory.hpp"
#include "mpi/communicator.hpp"
#include "mpi/group_calls.hpp"
#include "mpi/lookouts.hpp"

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

void LossAlarm::watch(lc_comm* world, lc_comm* spare, lc_comm* node) {
  MPI_Errhandler initial = MPI_ERRHANDLER_NULL;
  PMPI_Comm_get_errhandler(MPI_COMM_WORLD, &initial);
  note_handler(MPI_COMM_WORLD, initial);
  PMPI_Errhandler_free(&initial);
  survivors_ = new Survivors(lc_comm_size(world), node);
  world_.comm = world;
  spare_.comm = spare;
  const auto on_failure = [](lc_cause cause, const char* text, void* source) {
    only.note_failure(*static_cast<Source*>(source), cause, text);
  };
  for (Source* source : {&world_, &spare_}) lc_comm_on_failure(source->comm, on_failure, source);
}

// The world's verdict goes first, so that all survivors shrink the same communicator.
void LossAlarm::note_failure(Source& failed, lc_cause cause, const char* text) {
  std::snprintf(failed.text.data(), failed.text.size(), "%s", text);
  failed.cause = cause;
  const lc_cause of_world = world_.cause;
  const Source& source = of_world == LC_CAUSE_NONE || of_world == LC_CAUSE_LOST ? world_ : spare_;
  if (source.cause != LC_CAUSE_LOST || has_chosen_source_.exchange(true)) return;
  survivors_->note_first_loss(source.comm);
  if (is_left_to_mpi()) Ulfm::note_loss(source.text.data());
  note_loss(source.text.data());
  if (program_handles_errors())
    survivors_->follow([this](const std::string& more) { note_further_loss(more); });
}

void LossAlarm::release() {
  for (const Source* source : {&world_, &spare_})
    lc_comm_on_failure(source->comm, nullptr, nullptr);
  survivors_->stop_following();
  survivors_->release_world();
}

void LossAlarm::note_handler(MPI_Comm comm, MPI_Errhandler handler) {
  if (comm == MPI_COMM_WORLD) world_returns_ = handler == MPI_ERRORS_RETURN;
  if (!is_fatal(handler)) handled_ = true;
}

// On a watchdog thread, or once that has let go of the world.
void LossAlarm::sound(const char* text) {
  if (is_left_to_mpi() || is_sounding_.exchange(true)) return;
  std::snprintf(first_text_.data(), first_text_.size(), "%s", text);
  text_ = first_text_.data();
  untold_since_ = monotonic_now();
  lost_ = true;
  try {
    static auto* const thread = new BackgroundThread;
    thread->start("lc-loss", [this] { end_job_when_stuck(); });
    thread->detach();
  } catch (const std::exception&) {
    if (!program_handles_errors()) end_job(text_);
  }
}

void LossAlarm::note_loss(const char* text) {
  if (!lost_) return sound(text);
  if_memory_allows([&] { note_further_loss(text); });
}

void LossAlarm::note_further_loss(const std::string& text) {
  text_ = (new std::string(text + ". Before that, " + text_.load()))->c_str();
  untold_since_ = monotonic_now();
}

void LossAlarm::note_error_raised() {
  Ulfm::note_told();
  if (!lost_) return;
  told_at_ = monotonic_now();
  untold_since_ = kNever;
  told_ = true;
}

bool LossAlarm::has_lost_any(std::span<const int> ranks) const {
  return std::ranges::any_of(ranks, [&](int rank) {
    return rank < 0 ? lookouts_have_lost(rank) : has_chosen_source_ && survivors_->has_lost(rank);
  });
}

bool LossAlarm::is_overdue() const {
  return has_news() && monotonic_now() - kOverdueAfter >= untold_since_.load();
}

Duration LossAlarm::patience() const {
  if (finalizing_) return kPatienceToFinalize;
  return told_ ? kPatienceOnceTold : kPatienceAtFirst;
}

int LossAlarm::raise(MPI_Comm comm) const { return raise_on(comm, text_.load()); }

// If further losses cannot be noticed, probes are treated as a wait is.
int LossAlarm::raise_if_untold(MPI_Comm comm) const {
  if (!has_news()) return Ulfm::raise_unnoticed_loss(comm);
  const bool is_due = untold_since_.load() != kNever ||
                      ((!has_chosen_source_ || survivors_->has_lost_track()) && !finalizing_ &&
                       monotonic_now() - told_at_.load() >= patience());
  return is_due ? raise(comm) : MPI_SUCCESS;
}

void LossAlarm::end_job_when_stuck() {
  // Counted in looks, so that a pause of this process is not held against a call.
  Duration slept = kLookPeriod;
  for (Duration since{0}; !finalized_; since += slept) {
    const auto [with_anyone, with_the_lost] = GroupCall::count_stuck_time(slept);
    const bool is_news = untold_since_.load() != kNever && !finalizing_;
    if ((!program_handles_errors() && since >= kPatienceAtFirst) || with_anyone >= patience() ||
        with_the_lost >= (is_news ? kPatienceAtFirst : patience()))
      end_job(text_);
    const Time before = monotonic_now();
    std::this_thread::sleep_for(kLookPeriod);
    // A busy machine makes every sleep longer, which adds up in the long patience to finalize.
    slept = finalizing_ ? std::min(monotonic_now() - before, 2 * kLookPeriod) : kLookPeriod;
  }
}

void LossAlarm::end_job(const char* text) const {
  abort_job(finalizing_ || !survivors_ ? MPI_COMM_NULL : MPI_COMM_WORLD, text,
            program_handles_errors() ? ". MPI is stuck in a call that cannot be interrupted" : "");
}

// MPI_Abort also has the launcher end the ranks that are frozen. But the program's thread may be
// inside MPI, so it could hang.
void abort_job(MPI_Comm comm, const char* text, const char* more) {
  std::fprintf(stderr, "latecomer: %s%s\n", text, more);
  wait_until_stderr_is_read();
  kill_self_after(kLongestAbort);
  if (comm != MPI_COMM_NULL) PMPI_Abort(comm, EXIT_FAILURE);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace lc::mpi
