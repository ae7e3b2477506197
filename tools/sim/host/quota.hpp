#pragma once

// A hypervisor's limit on a virtual machine, as Linux enforces one: so much core time in each
// *period*, and none until the next once that is spent. The hypervisor's own work on the machine's
// packets runs on other cores but is charged too, so a machine under load works in fits.

#include <algorithm>

#include "sim/machine.hpp"

namespace lc::sim {

class Quota {
 public:
  // Periods start at `phase`, which is less than one of them.
  Quota(Duration period, Duration allowance, Duration phase)
      : period_(period), allowance_(allowance), period_end_(phase), left_(allowance) {}

  // The first moment from `time` on at which the machine may run.
  Time resume(Time time) const {
    return left_ > Duration::zero() ? time : std::max(time, period_end_);
  }

  // Charges so many `cores` from `start`, at which the machine may run, until `end`. Stops early
  // where the period or the allowance ends, and returns how far it got.
  Time charge(Time start, Time end, double cores) {
    if (start >= period_end_) {
      period_end_ += ((start - period_end_) / period_ + 1) * period_;
      left_ = allowance_;
    }
    end = std::min(end, period_end_);
    const Duration cost = scaled(end - start, cores);
    if (cost >= left_) end = start + scaled(left_, 1 / cores);
    left_ -= std::min(cost, left_);
    return end;
  }

 private:
  Duration period_;
  Duration allowance_;
  Time period_end_;
  Duration left_;
};

}  // namespace lc::sim
