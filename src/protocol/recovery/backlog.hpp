#pragma once

// A recovery's *backlog* is how much longer all gossip takes to reach this process than heartbeats
// did before. The recovery itself may well be the cause: its nodes all begin to talk at once, and
// may share a link or their cores. Gossip is a whole state, so the less of it waits in a queue, the
// sooner news gets through.

#include <algorithm>
#include <optional>
#include <utility>

#include "base/types.hpp"

namespace lc::protocol::recovery {

class Backlog {
 public:
  explicit Backlog(Duration usual_lag) : usual_lag_(usual_lag) {}

  // `lag` is by how much the trouble is older here than the gossip says. Nodes agree on that age
  // only to within the usual lag. One quick datagram shows that the delay is not common to all.
  void note(Duration lag, Time now) {
    const Duration elapsed = now - std::exchange(noted_at_, now).value_or(now);
    length_ = std::clamp(lag - 2 * usual_lag_, Duration(0), length_ + elapsed);
  }
  // It fades once gossip has stopped coming.
  Duration at(Time now) const {
    return std::max(length_ - (now - noted_at_.value_or(now)) / kFadingDivisor, Duration(0));
  }
  Duration usual_lag() const { return usual_lag_; }

 private:
  static constexpr int kFadingDivisor = 4;

  Duration usual_lag_;
  Duration length_{0};
  std::optional<Time> noted_at_;
};

}  // namespace lc::protocol::recovery
