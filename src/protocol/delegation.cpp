#include "protocol/delegation.hpp"

#include <algorithm>

namespace lc::protocol {

Delegation::Delegation(std::span<const double> leads, uint32_t own_position) {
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
  share_ = std::min(1.0, total_lead * (n - 1) / (n * (n - 2)));
}

std::optional<uint32_t> Delegation::next() {
  credit_ += share_;
  if (credit_ < 1) return std::nullopt;
  credit_ -= 1;
  return candidates_[turn_++ % candidates_.size()];
}

}  // namespace lc::protocol
