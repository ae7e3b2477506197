#include "runtime/checkpoints/strays.hpp"

#include "base/out_of_memory.hpp"
#include "runtime/failure_monitor.hpp"

namespace lc::runtime::checkpoints {

namespace {

bool has_failed(const FailureMonitor& monitor) {
  return monitor.outcome() != nullptr || monitor.group()->memory->ledger().frozen();
}

}  // namespace

void Strays::watch(const FailureMonitor& monitor) {
  const std::lock_guard lock(mutex_);
  entries_.push_back({&monitor});
  retry_on_bad_alloc([&] { update(); });
}

void Strays::note_end(const FailureMonitor& monitor, bool is_orderly) noexcept {
  const std::lock_guard lock(mutex_);
  const auto entry = std::ranges::find(entries_, &monitor, &Entry::monitor);
  if (entry == entries_.end()) return;
  if (!is_orderly) retry_on_bad_alloc([&] { update(); });
  entry->monitor = nullptr;
  if (is_orderly || !entry->strays) entries_.erase(entry);
}

std::vector<RankSet> Strays::groups() {
  const std::lock_guard lock(mutex_);
  update();
  std::vector<RankSet> groups;
  for (const Entry& entry : entries_) {
    if (entry.strays) groups.push_back(*entry.strays);
  }
  // Survivors wait for one that has yet to shrink.
  for (const Entry& entry : entries_) {
    if (entry.monitor == nullptr || !entry.monitor->is_awaited()) continue;
    const RankSet survivors = RankSet::of(entry.monitor->survivors());
    for (RankSet& group : groups) group.remove(survivors);
  }
  return groups;
}

// A successor speaks for its parent, and the ranks of a healthy communicator are in touch.
void Strays::update() {
  bool has_any = false;
  for (auto& [monitor, strays] : entries_) {
    if (monitor != nullptr && has_failed(*monitor)) {
      if (!strays) strays = RankSet::of(monitor->group()->members);
      const RankSet survivors = RankSet::of(monitor->survivors());
      std::erase_if(*strays, [&](JobRank rank) {
        return monitor->has_made_its_successor() || !survivors.contains(rank);
      });
    }
    has_any |= strays && !strays->empty();
  }
  for (const Entry& healthy : entries_) {
    if (!has_any || healthy.strays) continue;
    const RankSet in_touch = RankSet::of(healthy.monitor->group()->members);
    for (Entry& entry : entries_) {
      if (entry.strays) entry.strays->remove(in_touch);
    }
  }
  std::erase_if(entries_, [](const Entry& each) { return !each.monitor && each.strays->empty(); });
}

}  // namespace lc::runtime::checkpoints
