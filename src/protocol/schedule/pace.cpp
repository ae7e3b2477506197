#include "protocol/schedule/pace.hpp"

#include <algorithm>

namespace lc::protocol {

void PaceMeter::note_contribution(Time now) {
  first_contribution_ = std::min(first_contribution_, now);
  last_contribution_ = now;
}

void PaceMeter::note_result(Time now, const Result& result) {
  if (result.held_ns == 0 || !has_begun()) return;
  const Duration turnaround = now - first_contribution_ - Duration(result.held_ns);
  if (turnaround > Duration::zero()) samples_.push_back({turnaround, result.slowdown_permille});
}

Pace PaceMeter::pace() {
  if (samples_.empty()) return {};
  const auto median = [&](auto Sample::*field) {
    const auto middle = samples_.begin() + (std::ssize(samples_) - 1) / 2;
    std::ranges::nth_element(samples_, middle, {}, field);
    return (*middle).*field;
  };
  return {.turnaround = median(&Sample::turnaround),
          .folding = last_contribution_ - first_contribution_,
          .median_slowdown_permille = median(&Sample::slowdown_permille),
          .worst_slowdown_permille =
              std::ranges::max(samples_, {}, &Sample::slowdown_permille).slowdown_permille};
}

}  // namespace lc::protocol
