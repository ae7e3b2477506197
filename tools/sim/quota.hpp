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

  // When `work` ends that starts at `start` and is charged `weight` times over.
  Time run(Time start, Duration work, double weight) {
    for (;; start = period_end_) {
      advance_to(start);
      const Duration part = std::min({work, period_end_ - start, scaled(left_, 1 / weight)});
      left_ -= std::min(left_, scaled(part, weight));
      work -= part;
      if (work == Duration::zero()) return start + part;
    }
  }

  // A core polls from `start` to `end`, as far as it is let.
  void spin(Time start, Time end) {
    for (; start < end; start = period_end_) {
      advance_to(start);
      left_ -= std::min(left_, std::min(end, period_end_) - start);
    }
  }

 private:
  void advance_to(Time time) {
    if (time < period_end_) return;
    period_end_ += ((time - period_end_) / period_ + 1) * period_;
    left_ = allowance_;
  }

  Duration period_;
  Duration allowance_;
  Time period_end_;
  Duration left_;
};

}  // namespace lc::sim
