#include "sim/scripts/row_costs.hpp"

#include "sim/machine.hpp"
#include "workload/key_file.hpp"

namespace lc::sim {

RowCosts read_row_costs(const std::filesystem::path& path, double scale) {
  constexpr auto kCosts = std::to_array<std::pair<std::string_view, Duration RowCosts::*>>({
      {"reduce_us", &RowCosts::reduce},
      {"reduce_control_us", &RowCosts::reduce_control},
      {"forward_us", &RowCosts::forward},
      {"take_control_us", &RowCosts::take_control},
      {"take_addend_us", &RowCosts::take_addend},
      {"take_result_us", &RowCosts::take_result},
      {"post_control_us", &RowCosts::post_control},
      {"post_addend_us", &RowCosts::post_addend},
      {"post_result_us", &RowCosts::post_result},
      {"end_us", &RowCosts::end},
      {"closing_report_us", &RowCosts::closing_report},
      {"closing_sum_us", &RowCosts::closing_sum},
      {"closing_forward_us", &RowCosts::closing_forward},
      {"closing_first_take_us", &RowCosts::closing_first_take},
      {"closing_take_us", &RowCosts::closing_take},
      {"closing_post_us", &RowCosts::closing_post},
  });
  std::vector<std::string_view> names;
  names.reserve(kCosts.size());
  for (const auto& [name, member] : kCosts) names.push_back(name);
  const workload::KeyFile keys(path, names);
  RowCosts costs;
  for (const auto& [name, member] : kCosts) costs.*member = scaled(keys.time(name), scale);
  return costs;
}

}  // namespace lc::sim
