#include "protocol/plan/scripted.hpp"

#include <ranges>

#include "base/error.hpp"

namespace lc::protocol {

Scripted Scripted::parse(std::string_view names) {
  Scripted scripted;
  for (const auto part : std::views::split(names, ',')) {
    const std::string_view name(part.begin(), part.end());
    if (name != "short" && name != "long" && name != "halo" && name != "late")
      throw Error(LC_ERR_ARGUMENT,
                  "LATECOMER_SCRIPTS must list short, long, halo or late, with commas");
    scripted.short_calls |= name == "short" || name == "halo";  // A halo ends with their agreement.
    scripted.long_sums |= name == "long" || name == "late";
    scripted.late_nodes |= name == "late";
    scripted.halos |= name == "halo";
  }
  return scripted;
}

}  // namespace lc::protocol
