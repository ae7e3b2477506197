#include "protocol/core/mechanisms.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/error.hpp"

namespace lc::protocol {

MechanismSet parse_mechanisms(std::string_view names) {
  MechanismSet set = 0;
  while (!names.empty()) {
    const std::string_view name = names.substr(0, names.find(','));
    names.remove_prefix(std::min(name.size() + 1, names.size()));
    const auto* known = std::ranges::find(kMechanismNames, name);
    if (known == kMechanismNames.end()) {
      throw Error(LC_ERR_ARGUMENT, fmt::format("\"{}\" cannot be disabled; these can: {}", name,
                                               fmt::join(kMechanismNames, ", ")));
    }
    set |= MechanismSet{1} << (known - kMechanismNames.begin());
  }
  return set;
}

MechanismUses Mechanisms::uses() const {
  MechanismUses uses;
  std::ranges::transform(counters_, uses.begin(),
                         [](const Counter& counter) { return counter.uses.load(); });
  return uses;
}

}  // namespace lc::protocol
