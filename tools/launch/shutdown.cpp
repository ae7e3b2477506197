#include "launch/shutdown.hpp"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "bootstrap/rank_list.hpp"
#include "launch/process_table.hpp"

namespace lc::launch {

void Shutdown::handle_signal(Signals::Signal signal, Time now) {
  if (signal.number == SIGKILL) {
    signal_together(reaper_.processes(), SIGKILL);  // Before `begin` resumes any.
    return begin(now);
  }
  merger_.handle(signal.number, signal.route, now);
  if (signal.route >= Route::kGroup) return;
  lost_output_.handle_signal(reaper_.processes(), signal.number);
  if (!ends_the_job(signal.number)) return;
  const bool second_ctrl_c = begun_ && signal.from_terminal;
  begin(second_ctrl_c ? now : now + SignalMerger::kWait + grace_);
}

void Shutdown::pass_on(SignalMerger::Due signal) const {
  std::vector<pid_t> processes = reaper_.processes();
  // Not all are in our group: `timeout`, for one, makes its own.
  if (signal.group_has_it)
    std::erase_if(processes, [](pid_t pid) { return ::getpgid(pid) == ::getpgrp(); });
  signal_together(processes, signal.number);
}

void Shutdown::handle_abort(const bootstrap::Abort& abort, Time now) {
  if (abort_ || begun_) return;
  abort_ = abort;
  abort_at_ = now + std::chrono::milliseconds(abort.delay_ms);
}

void Shutdown::handle_loss(Time now) { check_at_ = std::min(check_at_, now + check_period()); }

void Shutdown::handle_job_over(bool seems_over, Time now) {
  if (seems_over) handle_loss(now);
  if (std::exchange(seemed_over_, seems_over) && !seems_over)
    check_at_ = all_stopped_since_ = kNever;
}

void Shutdown::handle_timers(Time now) {
  if (const auto signal = merger_.poll_due(now)) pass_on(*signal);
  if (now >= abort_at_) {
    say_("ending the job: " + abort_->reason);
    abort_code_ = abort_->exit_code;
    signal_together(reaper_.processes(), SIGTERM);
    begin(now + grace_);
  }
  if (now >= check_at_) {
    check_at_ = now + check_period();
    if (!begun_) check_for_stopped_ranks(now);
  }
  if (now < kill_at_) return;
  if (running_.empty() && !begun_ && !std::exchange(has_freed_filters_, true) && free_filters()) {
    kill_at_ = now + grace_;
  } else {
    kill();
  }
}

// A filter cannot finish while something else that the script has left holds its pipe open.
bool Shutdown::free_filters() {
  std::vector<pid_t> others = reaper_.processes();
  const auto is_filter = [](pid_t pid) { return reads_a_pipe(pid); };
  if (std::erase_if(others, is_filter) == 0 || others.empty()) return false;
  lost_output_.handle_leftovers(others);
  signal_together(others, SIGKILL);
  return true;
}

void Shutdown::kill() {
  if (running_.empty() && !has_killed_) lost_output_.handle_leftovers(reaper_.processes());
  kill_at_ = kNever;
  has_killed_ = true;
  signal_together(reaper_.processes(), SIGKILL);
}

void Shutdown::begin(Time kill_at) {
  begun_ = true;
  abort_at_ = kNever;
  kill_at_ = std::min(kill_at_, kill_at);
  reaper_.signal(SIGCONT);  // A stopped rank would not see its signal.
}

// A check reads all of /proc, so there are few, and none if the ranks end at about the same time.
Duration Shutdown::check_period() const {
  return std::max<Duration>(grace_ / 4, std::chrono::milliseconds(100));
}

// A job that is merely suspended may be resumed at any time, so checks start only once it has lost
// a rank: nobody is likely to come back for those that were left behind.
void Shutdown::check_for_stopped_ranks(Time now) {
  const ProcessTable table;
  const auto stopped = [&](const auto& rank) { return table.is_held_up_by_a_stop(rank.first); };
  if (running_.empty() || !std::ranges::all_of(running_, stopped)) {
    all_stopped_since_ = kNever;
    return;
  }
  all_stopped_since_ = std::min(all_stopped_since_, now);
  if (now - all_stopped_since_ < grace_) return;
  std::vector<JobRank> ranks;
  for (const auto& [pid, rank] : running_) ranks.push_back(rank);
  std::ranges::sort(ranks);
  say_("killing what was left stopped: " + bootstrap::name_all("rank", ranks));
  kill();
  begin(kNever);
}

}  // namespace lc::launch
