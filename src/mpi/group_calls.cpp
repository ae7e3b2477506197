#include "mpi/group_calls.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "base/out_of_memory.hpp"
#include "base/system_calls.hpp"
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

Duration cpu_time_of(pthread_t thread) {
  clockid_t clock{};
  timespec time{};
  if (::pthread_getcpuclockid(thread, &clock) == 0) ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

bool is_runnable(pid_t thread_id) {
  std::string status;
  if_memory_allows([&] {
    std::getline(std::ifstream(fmt::format("/proc/self/task/{}/status", thread_id)), status, '\0');
  });
  return status.find("State:\tR") != std::string::npos;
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
  static thread_local const pid_t own_id = own_thread_id();
  thread_id_ = own_id;
  const std::lock_guard lock(open_calls().mutex);
  open_calls().calls.push_back(this);
}

GroupCall::~GroupCall() {
  if (!members_) return;
  has_returned_ = true;
  const std::lock_guard lock(open_calls().mutex);
  std::erase(open_calls().calls, this);
}

void GroupCall::forget_those_of_this_thread() {
  const std::lock_guard lock(open_calls().mutex);
  std::erase_if(open_calls().calls,
                [](const GroupCall* call) { return call->thread_ == ::pthread_self(); });
}

// A thread that has only been waiting for a core may be in a call that would return at once.
bool GroupCall::has_had_a_turn() {
  const Duration cpu_time = cpu_time_of(thread_);
  if (!first_cpu_time_) first_cpu_time_ = cpu_time;
  return cpu_time > *first_cpu_time_ || !is_runnable(thread_id_);
}

GroupCall::StuckTimes GroupCall::count_stuck_time(Duration period) {
  const std::lock_guard lock(open_calls().mutex);
  StuckTimes times;
  for (GroupCall* call : open_calls().calls) {
    const std::vector<int>& members = *call->members_;
    if (!members.empty() && !LossAlarm::instance().has_lost_any(members)) continue;
    Duration& longest = members.empty() ? times.with_anyone : times.with_the_lost;
    if (call->has_had_a_turn() && !call->has_returned_)
      longest = std::max(longest, call->stuck_for_);
    call->stuck_for_ += period;
  }
  return times;
}

}  // namespace lc::mpi
