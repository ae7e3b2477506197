#pragma once

#include "protocol/recovery/running_clock.hpp"

namespace lc::protocol {

// A time throughout which something was reported again and again.
struct Spell {
  Time first = recovery::kLongAgo;
  Time latest = recovery::kLongAgo;

  // After a longer gap, a new one begins.
  void note(Time at, Duration longest_gap) {
    if (at - latest > longest_gap) first = at;
    latest = std::max(latest, at);
  }
  Duration length() const { return latest - first; }
};

}  // namespace lc::protocol
