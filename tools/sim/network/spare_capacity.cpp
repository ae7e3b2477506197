#include "sim/network/spare_capacity.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/error.hpp"

namespace lc::sim {
namespace {
using Exact = std::chrono::duration<double, std::nano>;
// Shares are added in millionths, so that bursts which overlap leave nothing behind when they end.
constexpr double kWhole = 1e6;
}  // namespace

SpareCapacity::SpareCapacity(std::span<const workload::Burst> bursts, Duration period, Time origin)
    : origin_(origin), quiet_until_(origin) {
  std::map<Time, int64_t> steps{{Time(0), 0}};
  for (const workload::Burst& burst : bursts) {
    steps[burst.start] += static_cast<int64_t>(burst.share * kWhole);
    steps[burst.start + burst.duration] -= static_cast<int64_t>(burst.share * kWhole);
  }
  int64_t taken = 0;
  for (const auto& [at, step] : steps) {
    taken += step;
    changes_.push_back({at, std::max(0.0, 1 - taken / kWhole)});
  }
  const Time end = period > Duration(0) ? period : kNever - origin;
  if (changes_.back().at < end) changes_.push_back({end, 1});
  if (std::all_of(changes_.begin(), changes_.end() - 1,
                  [](Change change) { return change.spare == 0; })) {
    throw Error(
        LC_ERR_ARGUMENT,
        fmt::format("other traffic takes all of node {}'s link throughout, so no step would end",
                    bursts.front().node));
  }
}

SpareCapacity::Stretch SpareCapacity::stretch_at(Time time) const {
  if (time < origin_) return {origin_, 1};
  const Time round = time - (time - origin_) % changes_.back().at;
  const auto change = std::ranges::upper_bound(changes_, time - round, {}, &Change::at) - 1;
  if (change->spare == 1) {
    quiet_from_ = round + change->at;
    quiet_until_ = round + change[1].at;
  }
  return {round + change[1].at, change->spare};
}

Time SpareCapacity::finish_among_bursts(Time start, Duration work) const {
  for (Exact left = work; left > Exact::zero();) {
    const auto [until, spare] = stretch_at(start);
    const Exact offered = (until - start) * spare;
    if (offered >= left) return start + std::chrono::ceil<Duration>(left / spare);
    left -= offered;
    start = until;
  }
  return start;
}

Duration SpareCapacity::work_among_bursts(Time start, Time end) const {
  Exact work{0};
  while (start < end) {
    const auto [until, spare] = stretch_at(start);
    work += (std::min(end, until) - start) * spare;
    start = until;
  }
  return std::chrono::floor<Duration>(work);
}

std::vector<SpareCapacity> spare_capacities(const workload::Workload& workload, Time origin) {
  std::map<NodeId, std::vector<workload::Burst>> by_node;
  for (const workload::Burst& burst : workload.bursts) by_node[burst.node].push_back(burst);
  std::vector<SpareCapacity> capacities(workload.nodes());
  for (const auto& [node, bursts] : by_node)
    capacities[node] = SpareCapacity(bursts, workload.burst_period, origin);
  return capacities;
}

}  // namespace lc::sim
