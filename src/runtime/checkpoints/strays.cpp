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
  if (is_a_successor(monitor)) note_shrink(*monitor.group());
  entries_.push_back({&monitor});
}

void Strays::note_end(const FailureMonitor& monitor, bool is_orderly) noexcept {
  const std::lock_guard lock(mutex_);
  const auto entry = std::ranges::find(entries_, &monitor, &Entry::monitor);
  if (entry == entries_.end()) return;
  retry_on_bad_alloc([&] {
    if (is_orderly) return;
    // One that the program has never taken over ends in good health, and the others go on.
    if (!entry->strays && is_a_successor(monitor)) entry->strays = members_of(monitor);
    entry->update();
  });
  entry->monitor = nullptr;
  if (is_orderly || !entry->strays) entries_.erase(entry);
  std::erase_if(entries_, [](const Entry& each) { return !each.monitor && each.strays->empty(); });
}

std::vector<Strays::Group> Strays::beside(const RankSet& restorers) {
  const std::lock_guard lock(mutex_);
  std::vector<Group> groups;
  for (Entry& entry : entries_) {
    const bool awaits_its_outcome = entry.monitor != nullptr && !entry.monitor->outcome();
    entry.update();
    // A survivor among the restorers knows better than a rank that was blamed.
    if (!entry.strays || (entry.blames_this_rank && entry.strays->meets(restorers))) continue;
    groups.push_back({*entry.strays, entry.given_up, awaits_its_outcome});
    groups.back().ranks.remove(restorers);
  }
  return groups;
}

bool Strays::Entry::has_failed() const {
  return strays || monitor->outcome() != nullptr || monitor->group()->memory->ledger().frozen();
}

// A shrink speaks for every communicator that lies within its own. Its survivors are taken not to
// go on with one that has failed already, and the ranks that it leaves out not with any.
void Strays::note_shrink(const runtime::Group& successor) {
  std::vector<JobRank> ranks = successor.members;
  ranks.insert(ranks.end(), successor.left_out.begin(), successor.left_out.end());
  const RankSet all = RankSet::of(std::move(ranks));
  for (Entry& entry : entries_) {
    const std::vector<JobRank>& theirs =
        entry.strays ? *entry.strays : entry.monitor->group()->members;
    if (!std::ranges::all_of(theirs, [&](JobRank rank) { return all.contains(rank); })) continue;
    if (entry.has_failed()) {
      entry.strays.emplace();
    } else {
      entry.left_out.insert(successor.left_out.begin(), successor.left_out.end());
    }
  }
}

// The blamed cannot go on, and the communicator's own successor speaks for the rest.
void Strays::Entry::update() {
  if (monitor == nullptr || !has_failed()) return;
  const RankSet survivors = RankSet::of(monitor->survivors());
  const runtime::Group& group = *monitor->group();
  if (monitor->has_successor()) given_up = group.id();
  blames_this_rank = !survivors.contains(group.members[group.info.rank]);
  if (!strays) strays = survivors;
  std::erase_if(*strays, [&](JobRank rank) {
    return monitor->has_made_its_successor() || !survivors.contains(rank) ||
           left_out.contains(rank);
  });
}

}  // namespace lc::runtime::checkpoints
