#include "runtime/checkpoints/strays.hpp"

#include "base/out_of_memory.hpp"
#include "runtime/failure_monitor.hpp"

namespace lc::runtime::checkpoints {

namespace {

RankSet members_of(const FailureMonitor& monitor) { return RankSet::of(monitor.group()->members); }

}  // namespace

void Strays::watch(const FailureMonitor& monitor) {
  const std::lock_guard lock(mutex_);
  note_touch(monitor);
  entries_.push_back({&monitor});
}

void Strays::note_end(const FailureMonitor& monitor, bool is_orderly) noexcept {
  const std::lock_guard lock(mutex_);
  const auto entry = std::ranges::find(entries_, &monitor, &Entry::monitor);
  if (entry == entries_.end()) return;
  retry_on_bad_alloc([&] { is_orderly ? note_touch(monitor) : update(*entry); });
  entry->monitor = nullptr;
  if (is_orderly || !entry->strays) entries_.erase(entry);
  std::erase_if(entries_, [](const Entry& each) { return !each.monitor && each.strays->empty(); });
}

std::vector<RankSet> Strays::groups() {
  const std::lock_guard lock(mutex_);
  std::vector<RankSet> groups;
  for (Entry& entry : entries_) {
    update(entry);
    if (entry.strays && !entry.strays->empty()) groups.push_back(*entry.strays);
  }
  // Survivors wait for one that has yet to shrink.
  for (const Entry& entry : entries_) {
    if (entry.monitor == nullptr || !entry.monitor->is_awaited()) continue;
    const RankSet survivors = RankSet::of(entry.monitor->survivors());
    for (RankSet& group : groups) group.remove(survivors);
  }
  return groups;
}

bool Strays::Entry::has_failed() const {
  return strays || monitor->outcome() != nullptr || monitor->group()->memory->ledger().frozen();
}

void Strays::note_touch(const FailureMonitor& healthy) {
  for (Entry& entry : entries_) {
    if (!entry.has_failed()) continue;
    if (!entry.strays) entry.strays = members_of(*entry.monitor);
    if (!entry.strays->empty()) entry.strays->remove(members_of(healthy));
  }
}

// The blamed cannot go on, and a successor speaks for the rest.
void Strays::update(Entry& entry) {
  if (!entry.has_failed()) return;
  if (!entry.strays) entry.strays = members_of(*entry.monitor);
  if (entry.monitor != nullptr) {
    const RankSet survivors = RankSet::of(entry.monitor->survivors());
    std::erase_if(*entry.strays, [&](JobRank rank) {
      return entry.monitor->has_made_its_successor() || !survivors.contains(rank);
    });
  }
  for (const Entry& other : entries_) {
    if (entry.strays->empty()) return;
    if (!other.has_failed()) entry.strays->remove(members_of(*other.monitor));
  }
}

}  // namespace lc::runtime::checkpoints
