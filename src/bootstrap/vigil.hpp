#pragma once

// Finds losses while a job starts, before there are heartbeats.
//
// A starting process may get no core for seconds, so its silence says nothing. Only kernels are
// believed, which answer however busy the cores are:
// - A process has *ended* if its kernel has closed its link in good order.
// - It is *stopped* if /proc says so to its launcher, or to another rank on its machine.
// - It is *cut off* if its kernel answers neither the pulses on its link nor new calls, or if that
//   link has been reset and cannot be made again. A firewall resets and refuses just as the kernel
//   of a dead process does, so neither counts until it has lasted.

#include <map>

#include "base/settings.hpp"
#include "bootstrap/link.hpp"
#include "net/socket.hpp"

namespace lc::bootstrap {

// Of the process with that folder in /proc. Tells one stop from the next, and is empty while it
// runs.
std::string current_stop(const std::string& folder);

class Vigil {
 public:
  // Of the calls of `is_cut` and `find_stopped`. Longer gaps are pauses, and count for little.
  static constexpr Duration kPeriod = std::chrono::milliseconds(50);

  explicit Vigil(const Settings& settings)
      : path_setup_(settings.path_setup), open_port_(net::parse_port_range(settings.ports).last) {
    set_timeout(settings.timeout);
  }

  // TCP's own timers allow for none below the default.
  void set_timeout(Duration timeout) { timeout_ = std::max(timeout, Settings().timeout); }
  // For a stop, and for the mending of a link.
  Duration patience() const { return timeout_ * 7 / 10; }

  bool is_cut(Link& link) const;

  void watch(JobRank rank, pid_t pid) { neighbours_[rank].pid = pid; }
  void forget_ranks() { neighbours_.clear(); }
  // The text of the error, if one of those has been stopped for too long.
  std::optional<std::string> find_stopped();
  // Whether that has found another running for a good while. If all are stopped, nobody waits.
  bool is_any_running() const;

 private:
  struct Process {
    pid_t pid = 0;
    std::string stop;
    Duration steady_for{0};  // In that stop, or running.
  };

  bool knock(Link& link, Duration period) const;

  Duration timeout_{0};
  Duration path_setup_;
  uint16_t open_port_;  // One that a firewall lets through, or zero.
  std::map<JobRank, Process> neighbours_;
  Time checked_at_{0};
};

}  // namespace lc::bootstrap
