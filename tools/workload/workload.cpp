#include "workload/workload.hpp"

#include <algorithm>

namespace lc::workload {

std::optional<DataKind> data_kind_named(std::string_view name) {
  const auto* found = std::ranges::find(kDataKindNames, name);
  if (found == kDataKindNames.end()) return std::nullopt;
  return static_cast<DataKind>(found - kDataKindNames.begin());
}

NodeId Workload::node_of(Rank rank) const {
  if (node_ranks.empty()) return rank / ranks_per_node;
  NodeId node = 0;
  while (rank >= node_ranks[node]) rank -= node_ranks[node++];
  return node;
}

std::span<const Lateness> Workload::late_in(uint32_t step) const {
  return {std::ranges::lower_bound(late, step, {}, &Lateness::step),
          std::ranges::upper_bound(late, step, {}, &Lateness::step)};
}

Duration Workload::lateness(uint32_t step, Rank rank) const {
  const auto rows = late_in(step);
  const auto row = std::ranges::lower_bound(rows, rank, {}, &Lateness::rank);
  return row != rows.end() && row->rank == rank ? row->late : Duration{0};
}

Duration Workload::worst_lateness(uint32_t step) const {
  Duration worst{0};
  for (const Lateness& row : late_in(step)) worst = std::max(worst, row.late);
  return worst;
}

}  // namespace lc::workload
