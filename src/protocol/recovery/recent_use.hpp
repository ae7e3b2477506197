#pragma once

// A paused rank lacks only the results that were on their way when it stopped, and those belong to
// the communicators that were used last. Its socket could not hold the results of hundreds, so the
// others count as settled. If a rank lacks one of those after all, it asks, or gets the last try.

#include <algorithm>
#include <functional>
#include <vector>

#include "protocol/recovery/membership.hpp"

namespace lc::protocol::recovery {

class RecentUse {
 public:
  void update(const auto& watched) {
    since_ = Time::min();
    if (watched.size() <= kMostRecent) return;
    std::vector<Time> times;
    times.reserve(watched.size());
    for (const auto& [comm, each] : watched) times.push_back(used_at(each.member));
    std::ranges::nth_element(times, times.begin() + kMostRecent - 1, std::greater());
    since_ = times[kMostRecent - 1];
  }

  bool includes(const Membership& member) const { return used_at(member) >= since_; }

 private:
  // Two copies of as many results of 1 KiB take over half of Linux's usual buffer.
  static constexpr size_t kMostRecent = 64;

  static Time used_at(const Membership& member) {
    return member.used_at != nullptr ? member.used_at->load(std::memory_order_relaxed) : Time(0);
  }

  Time since_ = Time::min();
};

}  // namespace lc::protocol::recovery
