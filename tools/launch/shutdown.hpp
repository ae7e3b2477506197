#pragma once

#include "bootstrap/messages.hpp"
#include "launch/lost_output.hpp"
#include "launch/reaper.hpp"
#include "launch/signals.hpp"

namespace lc::launch {

// Decides when ranks are made to end: after a signal, after an MPI abort, or when all that remain
// after a loss are stopped. The loss alone is no reason, because the survivors may go on.
//
// The grace is for all of the job's processes, and begins at the latest when the last rank ends. A
// rank may be a script, whose program is still saving its state, or whose filter is still writing.
class Shutdown {
 public:
  Shutdown(const Reaper& reaper, const RunningRanks& running, LostOutput& lost_output,
           Duration grace, Voice say)
      : reaper_(reaper),
        running_(running),
        lost_output_(lost_output),
        grace_(grace),
        say_(std::move(say)) {}

  void handle_signal(Signals::Signal signal, Time now);
  // These three may be repeated. A job that seemed over may go on with a replacement.
  void handle_job_over(bool seems_over, Time now);
  void handle_abort(const bootstrap::Abort& abort, Time now);
  void handle_loss(Time now);
  void handle_last_rank_ended(Time now) { kill_at_ = std::min(kill_at_, now + grace_); }

  Time next_timer() const {
    return std::min({merger_.next_timer(), abort_at_, check_at_, kill_at_});
  }
  void handle_timers(Time now);

  bool begun() const { return begun_; }
  bool has_killed() const { return has_killed_; }
  // If it was an abort that began it.
  std::optional<int> abort_code() const { return abort_code_; }

 private:
  void pass_on(SignalMerger::Due signal) const;
  void begin(Time kill_at);
  void kill();
  bool free_filters();
  Duration check_period() const;
  void check_for_stopped_ranks(Time now);

  const Reaper& reaper_;
  const RunningRanks& running_;
  LostOutput& lost_output_;
  Duration grace_;
  Voice say_;
  SignalMerger merger_;
  bool begun_ = false;
  bool seemed_over_ = false;
  bool has_killed_ = false;
  bool has_freed_filters_ = false;
  std::optional<bootstrap::Abort> abort_;
  std::optional<int> abort_code_;
  Time abort_at_ = kNever;
  Time check_at_ = kNever;
  Time kill_at_ = kNever;
  Time all_stopped_since_ = kNever;
};

}  // namespace lc::launch
