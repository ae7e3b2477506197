#include "protocol/delegation.hpp"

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
  // Each late node starts with its own neighbour, so that they choose different delegates.
  for (uint32_t i = 1; i < leads.size(); ++i) {
    const uint32_t position = (own_position + i) % leads.size();
    if (leads[position] < least) continue;
    candidates_.push_back(position);
    total_lead += leads[position];
  }
  const double share = std::min(1.0, total_lead * (n - 1) / (n * (n - 2)));
  if (share >= kLeastShare) delegated_rounds_ = std::lround(share * pieces_owned);
}

std::optional<uint32_t> Delegation::delegate(uint32_t round) const {
  if (round >= delegated_rounds_) return std::nullopt;
  return candidates_[round % candidates_.size()];
}

}  // namespace lc::protocol
