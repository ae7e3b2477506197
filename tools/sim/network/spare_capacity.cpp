#include "sim/network/spare_capacity.hpp"

#include <algorithm>
#include <map>

namespace lc::sim {
namespace {
using Exact = std::chrono::duration<double, std::nano>;
// Shares are added in millionths, so that bursts which overlap leave nothing behind when they end.
constexpr double kWhole = 1e6;
}  // namespace

SpareCapacity::SpareCapacity(std::span<const workload::Burst> bursts) : quiet_until_(0) {
  std::map<Time, int64_t> steps{{Time(0), 0}, {kNever, 0}};
  for (const workload::Burst& burst : bursts) {
    steps[burst.start] += static_cast<int64_t>(burst.share * kWhole);
    steps[burst.start + burst.duration] -= static_cast<int64_t>(burst.share * kWhole);
  }
  int64_t taken = 0;
  for (const auto& [at, step] : steps) {
    taken += step;
    changes_.push_back({at, std::max(0.0, 1 - taken / kWhole)});
  }
}

SpareCapacity::Iterator SpareCapacity::change_before(Time time) const {
  const auto change = std::ranges::upper_bound(changes_, time, {}, &Change::at) - 1;
  if (change->spare == 1) {
    quiet_from_ = change->at;
    quiet_until_ = change[1].at;
  }
  return change;
}

Time SpareCapacity::finish_among_bursts(Time start, Duration work) const {
  Exact left = work;
  for (auto change = change_before(start); left > Exact::zero(); start = (++change)->at) {
    const Exact offered = (change[1].at - start) * change->spare;
    if (offered >= left) return start + std::chrono::ceil<Duration>(left / change->spare);
    left -= offered;
  }
  return start;
}

Duration SpareCapacity::work_among_bursts(Time start, Time end) const {
  Exact work{0};
  for (auto change = change_before(start); start < end; start = (++change)->at) {
    work += (std::min(end, change[1].at) - start) * change->spare;
  }
  return std::chrono::floor<Duration>(work);
}

std::vector<SpareCapacity> spare_capacities(const workload::Workload& workload, Time origin) {
  std::map<NodeId, std::vector<workload::Burst>> by_node;
  for (workload::Burst burst : workload.bursts) {
    burst.start += origin;
    by_node[burst.node].push_back(burst);
  }
  std::vector<SpareCapacity> capacities(workload.nodes());
  for (const auto& [node, bursts] : by_node) capacities[node] = SpareCapacity(bursts);
  return capacities;
}

}  // namespace lc::sim
