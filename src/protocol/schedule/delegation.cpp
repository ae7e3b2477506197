#include "protocol/schedule/delegation.hpp"

#include <algorithm>
#include <cmath>

namespace lc::protocol {

namespace {
// With a smaller share the lateness is general. The many late nodes then all choose the same few
// delegates, whose lead is used up before the results come.
constexpr double kLeastShare = 0.25;
}  // namespace

Delegation::Delegation(std::span<const double> leads, uint32_t own_position,
                       uint32_t pieces_owned) {
  const double n = leads.size();
  if (n <= 2) return;  // The delegate would be the only recipient.
  const double least = std::max(kLeastLead, *std::ranges::max_element(leads) / 2);
  double total_lead = 0;
  uint32_t late_next_door = 0;
  for (uint32_t i = 1; i < leads.size(); ++i) {
    const uint32_t position = (own_position + i) % leads.size();
    if (leads[position] < least) {
      late_next_door += candidates_.empty();
      continue;
    }
    candidates_.push_back(position);
    total_lead += leads[position];
  }
  const double share = std::min(1.0, total_lead * (n - 1) / (n * (n - 2)));
  if (share >= kLeastShare) delegated_rounds_ = std::lround(share * pieces_owned);
  // Each late node starts with its own neighbour, so that they choose different delegates. But a
  // run of them, such as the followers of a slow leader, have the same one, and must take turns.
  first_turn_ = late_next_door * delegated_rounds_;
}

std::optional<uint32_t> Delegation::delegate(uint32_t round) const {
  if (round >= delegated_rounds_) return std::nullopt;
  return candidates_[(first_turn_ + round) % candidates_.size()];
}

}  // namespace lc::protocol
