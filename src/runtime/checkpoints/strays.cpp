#include "runtime/checkpoints/strays.hpp"

#include "base/out_of_memory.hpp"
#include "runtime/failure_monitor.hpp"

namespace lc::runtime::checkpoints {

namespace {

RankSet members_of(const FailureMonitor& monitor) { return RankSet::of(monitor.group()->members); }

bool is_a_successor(const FailureMonitor& monitor) {
  return monitor.group()->memory->place().generation > 0;
}

}  // namespace

void Strays::watch(const FailureMonitor& monitor) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.insert(entries_.end(), {&monitor});
  retry_on_bad_alloc([&] { excuse_members(entry); });
}

void Strays::note_end(const FailureMonitor& monitor, bool is_orderly) noexcept {
  const std::lock_guard lock(mutex_);
  const auto entry = std::ranges::find(entries_, &monitor, &Entry::monitor);
  if (entry == entries_.end()) return;
  retry_on_bad_alloc([&] {
    if (is_orderly) return excuse_members(entry);
    // One that the program has never taken over ends in good health, and the others go on.
    if (!entry->strays && is_a_successor(monitor)) entry->strays = members_of(monitor);
    update(entry);
  });
  entry->monitor = nullptr;
  if (is_orderly || !entry->strays) entries_.erase(entry);
  std::erase_if(entries_, [](const Entry& each) { return !each.monitor && each.strays->empty(); });
}

std::vector<Strays::Group> Strays::beside(const RankSet& restorers) {
  const std::lock_guard lock(mutex_);
  std::vector<Group> groups;
  for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
    const bool awaits_its_outcome = entry->monitor != nullptr && !entry->monitor->outcome();
    update(entry);
    // A survivor among the restorers knows better than a rank that was blamed.
    if (!entry->strays || (entry->blames_this_rank && entry->strays->meets(restorers))) continue;
    groups.push_back({*entry->strays, entry->given_up, awaits_its_outcome});
    groups.back().ranks.remove(restorers);
  }
  return groups;
}

bool Strays::Entry::has_failed() const {
  return strays || monitor->outcome() != nullptr || monitor->group()->memory->ledger().frozen();
}

// Ranks that go on with this one after a loss are taken not to go on without it as well.
void Strays::excuse_members(Entries::iterator successor) {
  if (!is_a_successor(*successor->monitor)) return;
  const RankSet members = members_of(*successor->monitor);
  for (Entry& older : std::ranges::subrange(entries_.begin(), successor)) {
    if (!older.has_failed()) continue;
    if (!older.strays) older.strays = members_of(*older.monitor);
    older.strays->remove(members);
  }
}

// The blamed cannot go on, and the communicator's own successor speaks for the rest.
void Strays::update(Entries::iterator entry) {
  if (!entry->has_failed()) return;
  if (const FailureMonitor* monitor = entry->monitor) {
    const RankSet survivors = RankSet::of(monitor->survivors());
    const runtime::Group& group = *monitor->group();
    if (monitor->has_successor()) entry->given_up = group.id();
    entry->blames_this_rank = !survivors.contains(group.members[group.info.rank]);
    if (!entry->strays) entry->strays = survivors;
    std::erase_if(*entry->strays, [&](JobRank rank) {
      return monitor->has_made_its_successor() || !survivors.contains(rank);
    });
  }
  for (const Entry& younger : std::ranges::subrange(std::next(entry), entries_.end())) {
    if (!younger.has_failed() && is_a_successor(*younger.monitor))
      entry->strays->remove(members_of(*younger.monitor));
  }
}

}  // namespace lc::runtime::checkpoints
