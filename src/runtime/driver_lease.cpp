#include "runtime/driver_lease.hpp"

#include <algorithm>

namespace lc::runtime {

namespace {
// The thread oversleeps by at most this fraction of the time that ranks have been driving...
constexpr int kOversleepDivisor = 8;
// ...and at most this many leases.
constexpr int kLongestSleepLeases = 10;
}  // namespace

void DriverLease::renew(Time now) {
  if (!is_held(now)) begin_ = now;
  end_ = now + length_;
}

void DriverLease::give_back() {
  end_ = Time{};
  given_back_.wake();
}

Duration DriverLease::time_to_next_look(Time now) const {
  const Duration oversleep =
      std::clamp((now - begin_.load()) / kOversleepDivisor, length_, kLongestSleepLeases * length_);
  return std::max(oversleep, end_.load() - now);
}

void DriverLease::sleep_until_next_look(Time now) {
  given_back_.sleep_unless([&] { return !is_held(now); }, time_to_next_look(now));
}

}  // namespace lc::runtime
