#include "protocol/flow/pacing.hpp"

#include "base/environment.hpp"

namespace lc::protocol {

std::optional<Pacing> Pacing::parse(std::string_view text) {
  if (text == "auto") return Pacing{Mode::kAuto};
  if (text == "off") return Pacing{Mode::kOff};
  const uint64_t unit = text.ends_with('K') ? kKiB : text.ends_with('M') ? kMiB : 1;
  const auto count = parse_number<uint32_t>(text.substr(0, text.size() - (unit > 1)));
  if (!count || *count == 0) return std::nullopt;
  return Pacing{Mode::kStatic, *count * unit};
}

}  // namespace lc::protocol
