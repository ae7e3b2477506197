#include "mpi/backlog.hpp"

#include <algorithm>
#include <mutex>

#include "mpi/carried_sum.hpp"
#include "mpi/loss_alarm.hpp"

namespace lc::mpi {

namespace {

struct Queue {
  std::mutex mutex;
  std::list<std::shared_ptr<CarriedSum>> sums;  // The oldest first.
};

// Never destroyed: a program may reduce in a handler that runs at its exit.
Queue& queue() {
  static auto* const only = new Queue;
  return *only;
}

// While MPI tests a round it may poll a file's request, which makes calls through the shim.
thread_local bool is_starting_rounds = false;

}  // namespace

void Backlog::add(std::shared_ptr<CarriedSum> sum) {
  sum->in_backlog = true;
  {
    const std::lock_guard lock(queue().mutex);
    queue().sums.push_back(std::move(sum));
    has_sums = true;
  }
  start_rounds(blocked_threads > 0 ? SIZE_MAX : kMostRounds);
}

bool Backlog::holds(MPI_Comm comm) {
  if (is_starting_rounds) return false;
  const std::lock_guard lock(queue().mutex);
  return std::ranges::count(queue().sums, comm, &CarriedSum::comm) > 0;
}

void Backlog::advance_while_it_holds(MPI_Comm comm) {
  while (holds(comm) && !LossAlarm::instance().has_sounded()) advance();
}

void Backlog::start_rounds(size_t most) {
  if (is_starting_rounds) return;
  // The holder may be waiting for a lock of MPI's that this thread has.
  const auto lock = forbids_progress ? std::unique_lock(queue().mutex, std::try_to_lock)
                                     : std::unique_lock(queue().mutex);
  if (!lock) return;
  is_starting_rounds = true;
  std::vector<MPI_Comm> held_up;
  auto& sums = queue().sums;
  for (auto next = sums.begin(); next != sums.end();) {
    const auto entry = next++;
    CarriedSum& sum = **entry;
    // A persistent request has no place in the order, so other ranks may wait for it first.
    if (!sum.is_persistent() && std::ranges::count(held_up, sum.comm()) > 0) continue;
    sum.advance(most);
    if (sum.has_started_all()) {
      sum.in_backlog = false;
      sums.erase(entry);
    } else {
      held_up.push_back(sum.comm());
    }
  }
  has_sums = !sums.empty();
  is_starting_rounds = false;
}

}  // namespace lc::mpi
