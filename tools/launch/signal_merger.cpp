#include "launch/signal_merger.hpp"

#include <algorithm>

namespace lc::launch {

// One that has passed the launcher and those above it by is not ours to pass on.
bool SignalMerger::Sent::is_owed() const {
  return !is_passed_on && *routes.begin() < Route::kGroup && !routes.contains(Route::kEveryone);
}

void SignalMerger::handle(int number, Route route, Time now) {
  std::erase_if(recent_,
                [&](const Sent& sent) { return now - sent.first_at > kWindow && !sent.is_owed(); });
  for (Sent& sent : recent_) {
    if (sent.number == number && sent.routes.insert(route).second) return;
  }
  recent_.push_back({number, now, {route}});
}

Time SignalMerger::next_timer() const {
  const auto owed = std::ranges::find_if(recent_, &Sent::is_owed);
  return owed == recent_.end() ? kNever : owed->first_at + kWait;
}

std::optional<SignalMerger::Due> SignalMerger::poll_due(Time now) {
  if (now < next_timer()) return std::nullopt;
  Sent& owed = *std::ranges::find_if(recent_, &Sent::is_owed);
  owed.is_passed_on = true;
  return Due{owed.number, owed.routes.contains(Route::kGroup)};
}

}  // namespace lc::launch
