#pragma once

// A paused rank lacks only the results that were on their way when it stopped. Those belong to the
// communicators that were used last, and to any with calls in flight beside theirs. Its socket
// could not hold the results of hundreds, so the others count as settled.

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
    for (const auto& [comm, each] : watched) times.push_back(last_use(each.member).began_at);
    std::ranges::nth_element(times, times.begin() + kMostRecent - 1, std::greater());
    since_ = times[kMostRecent - 1];
  }

  bool includes(const Membership& member) const {
    return last_use(member).ended_at.load() >= since_;
  }

  // Never more than those few, even if thousands have not been used at all.
  bool is_among_last(const Membership& member) const {
    return last_use(member).began_at.load() > since_;
  }

 private:
  // Two copies of as many results of 1 KiB take over half of Linux's usual buffer.
  static constexpr size_t kMostRecent = 64;

  static const LastUse& last_use(const Membership& member) {
    static constexpr LastUse kUnknown;
    return member.last_use != nullptr ? *member.last_use : kUnknown;
  }

  Time since_ = Time::min();
};

}  // namespace lc::protocol::recovery
