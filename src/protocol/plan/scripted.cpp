#include "protocol/plan/scripted.hpp"

#include <ranges>

#include "base/error.hpp"

namespace lc::protocol {

Scripted Scripted::parse(std::string_view names) {
  Scripted scripted;
  for (const auto part : std::views::split(names, ',')) {
    const std::string_view name(part.begin(), part.end());
    if (name != "short" && name != "long" && name != "halo")
      throw Error(LC_ERR_ARGUMENT, "LATECOMER_SCRIPTS must list short, long or halo, with commas");
    scripted.short_calls |= name != "long";  // A halo ends with their agreement.
    scripted.long_sums |= name == "long";
    scripted.halos |= name == "halo";
  }
  return scripted;
}

}  // namespace lc::protocol
