#include "faults/client/process.hpp"

#include <algorithm>
#include <csignal>
#include <ctime>
#include <system_error>

namespace lc::faults {
namespace {

constexpr int64_t kNsPerSecond = 1'000'000'000;

// A rank that never gets through lc_init has only the launcher's word for who it is.
int from_launcher(const char* variable) {
  const char* value = std::getenv(variable);
  return value != nullptr ? std::stoi(value) : -1;
}

void signal_self_at(int signal, int64_t due_ns) {
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = signal;
  // Relative, as the history may use either clock. A delay of zero would disarm the timer.
  const int64_t delay_ns = std::max<int64_t>(1, due_ns - history_clock_ns());
  const itimerspec delay{.it_value = {delay_ns / kNsPerSecond, delay_ns % kNsPerSecond}};
  timer_t timer;
  if (timer_create(CLOCK_MONOTONIC, &event, &timer) != 0 ||
      timer_settime(timer, 0, &delay, nullptr) != 0) {
    throw std::system_error(errno, std::generic_category(), "setting the trap");
  }
}

}  // namespace

Process::Process(Options options, uint32_t rejoins)
    : options_(std::move(options)),
      history_(options_.history_folder, rejoins),
      rejoins_(rejoins),
      rank_(from_launcher("RANK")) {}

void Process::log_start() {
  static const int64_t born_ns = history_clock_ns();
  history_.log("start", {{"rank", rank_},
                         {"node", from_launcher("NODE_RANK")},
                         {"pid", getpid()},
                         {"born_ns", born_ns},
                         {"seed", options_.seed},
                         {"restarted", options_.restarted}});
}

void Process::log_init(lc_status status, nlohmann::json fields) {
  fields.update({{"status", status}, {"text", status == LC_OK ? "" : lc_last_error()}});
  if (status == LC_OK && options_.rejoin_s > 0) {
    // Other inputs in each world, so that a result from an earlier one would be wrong.
    options_.seed = static_cast<uint32_t>(lc_comm_id(world_));
    fields.update({{"world", lc_comm_id(world_)}, {"seed", options_.seed}});
  }
  history_.log("init", std::move(fields));
  if (status != LC_OK) return;
  rank_ = lc_comm_rank(world_);
  size_ = lc_comm_size(world_);
  joined_ns_ = history_clock_ns();
}

lc_comm* Process::join() {
  log_start();
  enter_phase("init");
  log_init(lc_init(nullptr, &world_), nlohmann::json::object());
  return world_;
}

bool Process::rejoin(lc_comm* failed) {
  if (options_.rejoin_s == 0) return false;
  static uint32_t rejoins = 0;
  auto next = std::make_unique<Process>(options_, ++rejoins);
  next->log_start();
  next->enter_phase("rejoin");
  const lc_status status = lc_comm_rejoin(failed, options_.rejoin_s, &next->world_);
  const int* missing = nullptr;
  size_t count = 0;
  lc_comm_missing(failed, &missing, &count);
  next->log_init(
      status, {{"limit_s", options_.rejoin_s}, {"missing", std::vector(missing, missing + count)}});
  if (status == LC_OK) next_ = std::move(next);
  if (status != LC_OK) next->history().log("exit");
  return status == LC_OK;
}

bool Process::wants_to_stop() const {
  if (options_.seconds > 0 && history_clock_ns() - joined_ns_ > options_.seconds * kNsPerSecond) {
    return true;
  }
  return !options_.stop_file.empty() && access(options_.stop_file.c_str(), F_OK) == 0;
}

// 12 MiB for all the rings of a communicator, but always room for the largest batch, twice.
size_t Process::kept_calls() const {
  if (options_.kept_calls != 0) return options_.kept_calls;
  return std::clamp(393'216 / size_, 32, 8'192);
}

void Process::enter_phase(const std::string& phase) {
  if (phase != options_.trap_phase || std::ranges::count(options_.trap_ranks, rank_) == 0) return;
  if (rejoins_ > 1 || from_launcher("LATECOMER_RESTART_COUNT") > 0) return;
  if (trap_set_.test_and_set()) return;
  const int64_t due_ns = history_clock_ns() + int64_t{options_.trap_us} * 1000;
  history_.log("trap", {{"due_ns", due_ns}});
  signal_self_at(options_.trap_signal, due_ns);
}

bool Process::quits(const std::string& communicator) const {
  return std::ranges::count(options_.quits, std::to_string(rank_) + ":" + communicator) != 0;
}

void Process::dawdle() const {
  if (std::ranges::count(options_.dawdling_ranks, rank_) == 0) return;
  std::this_thread::sleep_for(std::chrono::microseconds(options_.dawdle_us));
}

void Process::stay() {
  std::call_once(stayed_, [this] {
    std::this_thread::sleep_for(std::chrono::microseconds(options_.stay_us));
  });
}

}  // namespace lc::faults
