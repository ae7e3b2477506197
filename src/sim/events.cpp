#include "sim/events.hpp"

#include <algorithm>
#include <bit>

#include "base/check.hpp"

namespace lc::sim {

void Events::file(const Event& event) {
  LC_CHECK(event.at >= now_);
  const uint64_t at = event.at.count();
  const size_t level = (std::bit_width((at ^ now_.count()) | 1) - 1) / 8;
  const size_t slot = level * kSlots + (at >> 8 * level) % kSlots;
  slots_[slot].push_back(event);
  occupied_[slot / 64] |= uint64_t{1} << slot % 64;
}

bool Events::run_next() {
  if (due_done_ == slots_[due_slot_].size() && !advance()) return false;
  const Event event = slots_[due_slot_][due_done_++];
  cause_ = event.cause;
  ++count_;
  event.handler(event.target, event.argument);
  return true;
}

bool Events::advance() {
  due_done_ = 0;
  for (size_t slot = due_slot_;;) {
    // Slots of the upper levels take turns at holding nearly every event.
    if (slot >= 2 * kSlots) slots_[slot] = std::vector<Event>();
    slots_[slot].clear();
    occupied_[slot / 64] &= ~(uint64_t{1} << slot % 64);

    const auto* word = std::ranges::find_if(occupied_, [](uint64_t bits) { return bits != 0; });
    if (word == occupied_.end()) return false;
    slot = 64 * (word - occupied_.begin()) + std::countr_zero(*word);
    const size_t shift = 8 * (slot / kSlots);
    now_ = Time(slots_[slot].front().at.count() >> shift << shift);
    if (slot < kSlots) {
      due_slot_ = slot;
      return true;
    }
    for (const Event& event : slots_[slot]) file(event);
  }
}

std::vector<Leg> Events::critical_path(Time since) const {
  std::vector<Leg> path;
  for (LinkId id = cause_; id - first_link_ < links_.size();) {
    const Link& link = links_[id - first_link_];
    if (link.end <= since) break;
    if (path.empty() || path.back().stage != link.stage || path.back().node != link.node) {
      path.push_back({link.end, link.stage, link.node});
    }
    id = link.previous;
  }
  std::ranges::reverse(path);
  return path;
}

void Events::forget_causes() {
  first_link_ += links_.size();
  links_.clear();
}

}  // namespace lc::sim
