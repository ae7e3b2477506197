#include "mpi/comm_pool.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace lc::mpi {

namespace {

// Each holds a descriptor, and memory for the largest vectors that it has reduced.
constexpr size_t kMostParked = 32;

// Without waiting for the other members, whose calls on it have all been committed.
void drop(lc_comm* comm) {
  lc_comm_abort(comm);
  lc_comm_free(comm);
}

int vote(CommPool::Venue& venue, size_t ranks) {
  CommPool::Ballot& own = venue.ballot;
  if (!venue.meeting) {
    return LC_REAL(Allreduce)(MPI_IN_PLACE, &own, sizeof own / sizeof(int64_t), MPI_INT64_T,
                              MPI_MAX, venue.comm);
  }
  std::vector<CommPool::Ballot> all(ranks);
  const int code = Meeting::allgather(&own, all.data(), sizeof own, venue.meeting);
  for (const auto& [parked_serial, negated_serial, new_serial, full] : all) {
    own = {std::max(own.parked_serial, parked_serial), std::max(own.negated_serial, negated_serial),
           std::max(own.new_serial, new_serial), std::max(own.full, full)};
  }
  return code;
}

}  // namespace

int allgather_over_mpi(const void* mine, void* all, size_t bytes, void* context) {
  return LC_REAL(Allgather)(mine, bytes, MPI_BYTE, all, bytes, MPI_BYTE,
                            *static_cast<MPI_Comm*>(context));
}

lc_comm* CommPool::lease(Venue& venue, const std::vector<int>& members, size_t limit) {
  Ballot& ballot = venue.ballot;
  lc_comm* offered = fill_in(ballot, members, limit);
  // A late member can finish a meeting's vote from the letters of those who have given up since. It
  // must not go on to MPI alone, and they do not vote again.
  if (vote(venue, members.size()) != MPI_SUCCESS ||
      (ballot.full && venue.meeting && vote(venue, members.size()) != MPI_SUCCESS)) {
    // Other members may have got through, and would wait in it for this one.
    if (offered) park(offered, /*usable=*/false);
    throw Error(LC_ERR_STARTUP, "MPI failed while a communicator was being set up");
  }
  if (offered && ballot.parked_serial == -ballot.negated_serial) return offered;
  if (offered) park(offered);
  return ballot.full ? nullptr : create(venue, members, ballot.new_serial);
}

// Offers the newest match: after a disagreement, that is the one which they then made together.
lc_comm* CommPool::fill_in(Ballot& ballot, const std::vector<int>& members, size_t limit) {
  const std::lock_guard lock(mutex_);
  ballot.full = static_cast<size_t>(std::ranges::count(entries_, false, &Entry::parked)) >= limit;
  if (members.front() == lc_comm_rank(world_)) ballot.new_serial = ++last_serial_;
  Entry* newest = nullptr;
  for (Entry& entry : entries_) {
    if (!entry.parked || entry.members != members) continue;
    if (!newest || entry.serial > newest->serial) newest = &entry;
  }
  if (!newest) return nullptr;
  newest->parked = false;
  ballot.parked_serial = newest->serial;
  ballot.negated_serial = -newest->serial;
  return newest->comm;
}

lc_comm* CommPool::create(Venue& venue, const std::vector<int>& members, int64_t serial) {
  drop_parked_beyond(kMostParked - 1);
  lc_comm* created = nullptr;
  const lc_status status =
      lc_comm_create(world_, members.data(), members.size(),
                     venue.meeting ? Meeting::allgather : allgather_over_mpi,
                     venue.meeting ? static_cast<void*>(venue.meeting) : &venue.comm, &created);
  if (status != LC_OK) throw Error(status, lc_last_error());
  const std::lock_guard lock(mutex_);
  return entries_.emplace_back(Entry{members, serial, created, false}).comm;
}

void CommPool::drop_parked_beyond(size_t kept) {
  while (lc_comm* oldest = evict_beyond(kept)) drop(oldest);
}

lc_comm* CommPool::evict_beyond(size_t kept) {
  const std::lock_guard lock(mutex_);
  const size_t parked = std::ranges::count(entries_, true, &Entry::parked);
  if (parked <= kept) return nullptr;
  const auto oldest = std::ranges::find(entries_, true, &Entry::parked);
  lc_comm* comm = oldest->comm;
  entries_.erase(oldest);
  return comm;
}

void CommPool::park(lc_comm* comm, bool usable) {
  std::unique_lock lock(mutex_);
  const auto entry = std::ranges::find(entries_, comm, &Entry::comm);
  if (entry == entries_.end()) return;  // The pool is closed.
  lc_failure failure{};
  lc_comm_failure(comm, &failure);
  if (usable && failure.cause == LC_CAUSE_NONE) {
    entry->parked = true;
    entries_.splice(entries_.end(), entries_, entry);
  } else {
    entries_.erase(entry);
    lock.unlock();
    drop(comm);
  }
}

void CommPool::close() {
  // Not under the lock: waiting keeps MPI moving, which may end a communicator and so park it.
  std::unique_lock lock(mutex_);
  std::list<Entry> entries = std::exchange(entries_, {});
  lock.unlock();
  // Each is a barrier, so all ranks must take them in one order.
  entries.sort([](const Entry& a, const Entry& b) {
    return std::tie(a.members[0], a.serial) < std::tie(b.members[0], b.serial);
  });
  for (const Entry& entry : entries) lc_comm_free(entry.comm);
}

}  // namespace lc::mpi
