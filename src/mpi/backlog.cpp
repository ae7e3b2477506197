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

struct StartingRounds {
  StartingRounds() { is_starting_rounds = true; }
  ~StartingRounds() { is_starting_rounds = false; }
};

// In its communicator's order. Ranks may start a persistent request before or after any other call.
bool has_a_place(const CarriedSum& sum) { return !sum.is_persistent(); }

}  // namespace

void Backlog::add(std::shared_ptr<CarriedSum> sum, bool at_once) {
  sum->in_backlog = true;
  {
    const std::lock_guard lock(queue().mutex);
    queue().sums.push_back(std::move(sum));
    has_sums = true;
  }
  start_rounds(at_once || blocked_threads > 0 ? SIZE_MAX : kMostRounds, /*collects=*/!at_once);
}

bool Backlog::holds(MPI_Comm comm, bool counts_barriers) {
  if (is_starting_rounds) return false;
  const std::lock_guard lock(queue().mutex);
  return std::ranges::any_of(queue().sums, [&](const auto& sum) {
    return sum->comm() == comm && has_a_place(*sum) &&
           (counts_barriers ? sum->has_calls_of_mpi_to_start() : sum->has_rounds_to_start());
  });
}

// This only saves memory, of which a barrier needs none. A call that MPI does still flushes.
void Backlog::advance_while_it_holds(MPI_Comm comm) {
  while (holds(comm, /*counts_barriers=*/false) && !LossAlarm::instance().has_sounded()) advance();
}

void Backlog::enter_agreements(const Communicator& comm) {
  if (is_starting_rounds) return;
  const std::lock_guard lock(queue().mutex);
  const StartingRounds starting;
  for (const auto& sum : queue().sums) {
    if (sum->agreeing().get() == &comm) sum->enter_agreement();
  }
}

void Backlog::start_rounds(size_t most, bool collects) {
  if (is_starting_rounds) return;
  // The holder may be waiting for a lock of MPI's that this thread has.
  const auto lock = forbids_progress ? std::unique_lock(queue().mutex, std::try_to_lock)
                                     : std::unique_lock(queue().mutex);
  if (!lock) return;
  const StartingRounds starting;
  std::vector<MPI_Comm> held_up;
  auto& sums = queue().sums;
  for (auto next = sums.begin(); next != sums.end();) {
    const auto entry = next++;
    CarriedSum& sum = **entry;
    if (has_a_place(sum) && std::ranges::count(held_up, sum.comm()) > 0) continue;
    sum.advance(most, collects);
    if (sum.has_started_all()) {
      sum.in_backlog = false;
      sums.erase(entry);
    } else if (has_a_place(sum)) {
      held_up.push_back(sum.comm());
    }
  }
  has_sums = !sums.empty();
}

}  // namespace lc::mpi
