#pragma once

// A daemon's child, which is the same launcher that a user could have started.

#include <atomic>
#include <set>

#include "hosts/messages.hpp"
#include "launch/pipe_keeper.hpp"
#include "launch/signal_merger.hpp"

namespace lc::hosts {

class LauncherProcess {
 public:
  LauncherProcess();
  LauncherProcess(const LauncherProcess&) = delete;
  // Kills it, and waits for its processes to be gone.
  ~LauncherProcess();

  // Returns our ends of its standard streams. It can be started again once it has ended.
  std::array<Fd, 3> start(const launch::Options& options);
  // Until then, closing our end does not end its input.
  void let_input_end() { input_.release(); }
  // Unlike after SIGKILL, it passes on the output that it holds. It is resumed for that.
  void kill_ranks();
  bool runs() const { return pid_ != 0; }
  bool is_stopped() const { return is_stopped_; }
  // By the reports that have been taken.
  bool has_formed() const { return has_formed_; }
  bool has_ranks_left() const { return runs() && ranks_left_ > 0; }

  void move_rendezvous(net::Endpoint address) { news_->rendezvous = address; }
  void tell_of_a_lost_node();
  // One that does not end the job is kept until there are ranks, unless those replace others.
  void signal(int number, launch::Route route);

  int reports_fd() const { return reports_.get(); }
  std::optional<launch::Report> take_report();
  // Its status, once, when it and its processes have ended.
  std::optional<int> reap();

 private:
  // In memory that is shared with it.
  struct News {
    std::atomic<net::Endpoint> rendezvous;
    std::atomic<bool> has_lost_a_node;
  };

  int become_launcher(launch::Options options, int reports) const;

  News* news_;
  pid_t pid_ = 0;
  Fd reports_;
  launch::PipeKeeper input_;
  bool is_stopped_ = false;
  bool is_replacement_ = false;
  bool has_ranks_ = false;
  bool has_formed_ = false;
  int64_t ranks_left_ = 0;
  std::set<std::pair<int, launch::Route>> kept_signals_;
};

}  // namespace lc::hosts
