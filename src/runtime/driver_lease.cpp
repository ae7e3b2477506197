#include "runtime/driver_lease.hpp"

#include <sys/timerfd.h>
#include <unistd.h>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "net/poller.hpp"

namespace lc::runtime {

DriverLease::DriverLease(Duration length)
    : length_(length), timer_(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)) {
  if (!timer_) throw_errno(LC_ERR_RESOURCE, "create a timer");
}

void DriverLease::renew(Time now) {
  end_ = now + length_;
  if (awaited_ && timer_due_.load() < now + length_ / 2) set_timer(now + length_);
}

void DriverLease::give_back() {
  end_ = Time{};
  if (awaited_) set_timer(monotonic_now());
}

void DriverLease::await_end() {
  awaited_ = true;
  set_timer(std::max(end_.load(), monotonic_now()));
  // A rank that has just given the lease back may have set the timer first.
  uint64_t expiries = 0;
  if (is_held(monotonic_now())) (void)!::read(timer_.get(), &expiries, sizeof expiries);
  awaited_ = false;
}

void DriverLease::set_timer(Time when) {
  timer_due_ = when;
  const itimerspec setting{.it_value = net::to_timespec(when)};
  ::timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace lc::runtime
