#pragma once

#include <functional>

#include "bootstrap/messages.hpp"
#include "launch/reaper.hpp"
#include "launch/signals.hpp"

namespace lc::launch {

// Decides when ranks are made to end: after a signal, after an MPI abort, or when all that remain
// of a job are stopped. A rank's failure is no reason, because the survivors may go on without it.
//
// The grace is for all of the job's processes, and begins at the latest when the last rank ends. A
// rank may be a script, whose program is still saving its state, or whose filter is still writing.
class Shutdown {
 public:
  using Ranks = std::map<pid_t, JobRank>;
  using Voice = std::function<void(const std::string&)>;

  Shutdown(const Reaper& reaper, const Ranks& running, Duration grace, Voice say)
      : reaper_(reaper), running_(running), grace_(grace), say_(std::move(say)) {}

  void handle_signal(Signals::Signal signal, Time now);
  // For a process that is no rank. A filter may catch a signal, tidy up, and then die of it.
  void handle_killed(pid_t pid);
  // These two may be repeated.
  void handle_abort(const bootstrap::Abort& abort, Time now);
  void handle_rank_ended_somewhere(Time now);
  void handle_last_rank_ended(Time now) { kill_at_ = std::min(kill_at_, now + grace_); }

  // For processes that have had their grace, and are about to be killed.
  void report_remains(const std::vector<pid_t>& remains);

  Time next_timer() const { return std::min({abort_at_, check_at_, kill_at_}); }
  void handle_timers(Time now);

  bool begun() const { return begun_; }
  bool has_killed() const { return has_killed_; }
  // Whether a filter was killed, by a signal that we passed on or for outliving the ranks.
  bool cut_output_short() const { return cut_output_short_; }
  // If it was an abort that began it.
  std::optional<int> abort_code() const { return abort_code_; }

 private:
  void note_filters(const std::vector<pid_t>& processes, int signal);
  void begin(Time kill_at);
  void kill();
  bool free_filters();
  Duration check_period() const;
  void check_for_stopped_ranks(Time now);

  const Reaper& reaper_;
  const Ranks& running_;
  Duration grace_;
  Voice say_;
  bool begun_ = false;
  bool has_killed_ = false;
  bool has_freed_filters_ = false;
  bool cut_output_short_ = false;
  std::map<pid_t, std::string> signalled_filters_;  // With their names.
  std::optional<bootstrap::Abort> abort_;
  std::optional<int> abort_code_;
  Time abort_at_ = kNever;
  Time check_at_ = kNever;
  Time kill_at_ = kNever;
  Time all_stopped_since_ = kNever;
};

}  // namespace lc::launch
