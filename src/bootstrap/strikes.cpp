#include "bootstrap/strikes.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/spool.hpp"
#include "bootstrap/attendance.hpp"

namespace lc::bootstrap {

bool Strikes::add(uint32_t member, uint64_t launcher, uint64_t generation, Time now) {
  std::vector<Strike>& strikes = strikes_[member];
  if (!strikes.empty() && strikes.back().generation == generation) return false;
  if (strikes.size() == kUntilSick) strikes.clear();
  std::erase_if(strikes, [&](const Strike& each) {
    return each.launcher != launcher || now - each.at > std::chrono::hours(1);
  });
  strikes.push_back({launcher, generation, now});
  return strikes.size() == kUntilSick;
}

void Strikes::add_all(const Selection& selection, std::span<const uint32_t> replaced,
                      uint64_t generation, Time now) {
  const RankBits blamed = blamed_ranks(selection, generation);
  const auto is_blamed = [&](JobRank rank) { return blamed.contains(rank); };
  for (const Presence* each : selection.chosen) {
    const uint32_t member = each->join.member;
    if (std::ranges::none_of(each->waiting, is_blamed) ||
        std::ranges::count(replaced, member) > 0 || !add(member, each->launcher, generation, now))
      continue;
    print_to_stderr(fmt::format("latecomer: node {} ({}) has been blamed {} times in an hour\n",
                                member, each->host, kUntilSick));
  }
}

uint32_t Strikes::sick_member(uint64_t generation, Time since) const {
  for (const auto& [member, strikes] : strikes_) {
    if (member != 0 && strikes.size() == kUntilSick && strikes.back().generation == generation &&
        strikes.back().at >= since)
      return member;
  }
  return 0;
}

}  // namespace lc::bootstrap
