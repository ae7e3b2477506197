#pragma once

// Makes one signal of the copies that reach a launcher. It has no processes or clocks.
//
// A batch system may signal the `--hosts` command, each daemon, each launcher, the ranks, or all of
// these. So one signal can come by several *routes*, but by each only once. A copy belongs to the
// oldest recent signal that has not come by its route, and is otherwise a new one. A signal is
// passed on after a short wait, to those processes that have not had it by then.

#include <deque>
#include <optional>
#include <set>

#include "base/types.hpp"

namespace lc::launch {

enum class Route : uint8_t {
  kLauncher,
  kDaemon,
  kHead,
  kGroup,     // Our process group has had it,
  kEveryone,  // or every process of the job.
};

class SignalMerger {
 public:
  // For a sender to go through one machine's processes.
  static constexpr Duration kWait = std::chrono::milliseconds(200);
  // For it to reach all machines, and for the head's copy to arrive.
  static constexpr Duration kWindow = std::chrono::seconds(1);

  struct Due {
    int number;
    bool group_has_it;

    bool operator==(const Due&) const = default;
  };

  void handle(int number, Route route, Time now);
  Time next_timer() const;
  std::optional<Due> poll_due(Time now);

 private:
  struct Sent {
    int number;
    Time first_at;
    std::set<Route> routes;
    bool is_passed_on = false;

    bool is_owed() const;
  };

  std::deque<Sent> recent_;
};

}  // namespace lc::launch
