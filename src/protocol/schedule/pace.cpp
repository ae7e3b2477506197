#include "protocol/schedule/pace.hpp"

#include <algorithm>
#include <array>

#include "base/hash.hpp"

namespace lc::protocol {

namespace {
// The fewest of which a median leaves one out.
constexpr uint32_t kOwnersTiming = 3;
}  // namespace

void PaceMeter::restart(Seq seq) {
  std::ranges::fill(owners_, Owner{});
  rotation_ = mix(seq) % owners_.size();
  first_contribution_ = last_contribution_ = kNever;
}

// They are spread evenly, since neighbours are often slow together.
bool PaceMeter::is_timed(uint32_t distance) const {
  return (distance + rotation_) * kOwnersTiming % (owners_.size() - 1) < kOwnersTiming;
}

void PaceMeter::note_contribution(Time now) {
  first_contribution_ = std::min(first_contribution_, now);
  last_contribution_ = now;
}

Pace PaceMeter::pace() const {
  if (!has_begun()) return {};
  Pace pace{.folding = last_contribution_ - first_contribution_};
  std::array<Duration, kOwnersTiming> turnarounds;
  turnarounds.fill(Duration::max());
  size_t count = 0;
  for (const auto& [last_result, held] : owners_) {
    const Duration in_all = last_result - first_contribution_;
    if (held > Duration::zero() && held < in_all && count < turnarounds.size())
      turnarounds[count++] = in_all - held;
  }
  std::ranges::sort(turnarounds);
  if (count > 0) pace.turnaround = turnarounds[(count - 1) / 2];
  return pace;
}

}  // namespace lc::protocol
