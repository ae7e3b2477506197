#include "mpi/group_calls.hpp"

#include <algorithm>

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
  if (!Session::current() || comm == MPI_COMM_NULL || PMPI_Comm_size(comm, &size) != MPI_SUCCESS)
    return nullptr;
  auto members = std::make_shared<std::vector<int>>(world_ranks_in(comm, size));
  std::erase(*members, MPI_UNDEFINED);
  return members;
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
