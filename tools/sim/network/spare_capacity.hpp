#pragma once

#include <span>
#include <vector>

#include "workload/workload.hpp"

namespace lc::sim {

// What the bursts leave of one node's link. *Work* is the time that bytes take on an idle link.
class SpareCapacity {
 public:
  SpareCapacity() = default;
  SpareCapacity(std::span<const workload::Burst> bursts, Duration period, Time origin);

  double share_at(Time time) const { return changes_.empty() ? 1 : stretch_at(time).spare; }
  // When `work` is done that starts at `start`.
  Time finish(Time start, Duration work) const {
    return is_quiet(start, start + work) ? start + work : finish_among_bursts(start, work);
  }
  Duration work_between(Time start, Time end) const {
    return is_quiet(start, end) ? end - start : work_among_bursts(start, end);
  }

 private:
  struct Change {
    Time at;
    double spare;  // From then on.
  };
  struct Stretch {
    Time until;
    double spare;
  };

  bool is_quiet(Time start, Time end) const { return quiet_from_ <= start && end <= quiet_until_; }
  Stretch stretch_at(Time time) const;
  Time finish_among_bursts(Time start, Duration work) const;
  Duration work_among_bursts(Time start, Time end) const;

  Time origin_{0};
  std::vector<Change> changes_;  // Since the origin. At the last, they begin again.
  // The last stretch without bursts that anyone asked about, which spares most calls a search.
  mutable Time quiet_from_{0};
  mutable Time quiet_until_ = kNever;
};

// For each node of the workload, if its clock starts at `origin`.
std::vector<SpareCapacity> spare_capacities(const workload::Workload& workload, Time origin = {});

}  // namespace lc::sim
