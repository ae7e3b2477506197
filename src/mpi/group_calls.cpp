#include "mpi/group_calls.hpp"

#include <algorithm>

#include "mpi/lookouts.hpp"
#include "mpi/session.hpp"

namespace lc::mpi {

namespace {

struct OpenCalls {
  std::mutex mutex;
  std::vector<GroupCall*> calls;
};

// Never destroyed, since the alarm's thread may outlive main.
OpenCalls& open_calls() {
  static auto* const only = new OpenCalls;
  return *only;
}

}  // namespace

Members members_of(MPI_Comm comm) {
  int size = 0;
  if (comm == MPI_COMM_NULL || PMPI_Comm_size(comm, &size) != MPI_SUCCESS) return nullptr;
  std::vector<int> members =
      Session::current() ? world_ranks_in(comm, size) : std::vector<int>(size, MPI_UNDEFINED);
  std::vector<int> outsiders;
  for (int rank = 0; rank < size; ++rank) {
    if (members[rank] == MPI_UNDEFINED) outsiders.push_back(rank);
  }
  if (std::erase(members, MPI_UNDEFINED) > 0)
    std::ranges::copy(numbers_in_lookouts(comm, outsiders), std::back_inserter(members));
  return members.empty() ? nullptr : std::make_shared<std::vector<int>>(std::move(members));
}

const Members& anyone() {
  static const auto* const only = new Members(std::make_shared<std::vector<int>>());
  return *only;
}

GroupCall::GroupCall(Members members) : members_(std::move(members)) {
  if (!members_) return;
  const std::lock_guard lock(open_calls().mutex);
  open_calls().calls.push_back(this);
}

GroupCall::~GroupCall() {
  if (!members_) return;
  const std::lock_guard lock(open_calls().mutex);
  std::erase(open_calls().calls, this);
}

GroupCall::StuckTimes GroupCall::count_stuck_time(Duration period) {
  const std::lock_guard lock(open_calls().mutex);
  StuckTimes times;
  for (GroupCall* call : open_calls().calls) {
    const std::vector<int>& members = *call->members_;
    if (!members.empty() && !LossAlarm::instance().has_lost_any(members)) continue;
    Duration& longest = members.empty() ? times.with_anyone : times.with_the_lost;
    longest = std::max(longest, call->stuck_for_);
    call->stuck_for_ += period;
  }
  return times;
}

}  // namespace lc::mpi
