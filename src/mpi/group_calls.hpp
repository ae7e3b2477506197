#pragma once

// Calls on a file or a window wait only for its members. They are watched as loss_alarm.hpp says,
// but only if one of those is lost: a long call among survivors may be writing the checkpoint.

#include <pthread.h>

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "mpi/loss_alarm.hpp"

namespace lc::mpi {

// Ranks of the world, and others by their numbers (lookouts.hpp). Null if there are none to watch.
using Members = std::shared_ptr<const std::vector<int>>;

Members members_of(MPI_Comm comm);
// An empty list, for a call that may wait for any rank.
const Members& anyone();

// Lasts as long as the call.
class GroupCall {
 public:
  explicit GroupCall(Members members);
  GroupCall(const GroupCall&) = delete;
  ~GroupCall();

  // Before an error handler runs, since that may jump out of them.
  static void forget_those_of_this_thread();

  struct StuckTimes {
    Duration with_anyone{0};
    Duration with_the_lost{0};
  };
  // Adds `period` to the calls that may wait for a lost rank. Returns the longest they had before.
  static StuckTimes count_stuck_time(Duration period);

 private:
  bool has_had_a_turn();

  Backlog::Blocked blocked_;
  Members members_;
  Duration stuck_for_{0};
  pthread_t thread_ = ::pthread_self();
  pid_t thread_id_ = 0;
  std::optional<Duration> first_cpu_time_;
  std::atomic<bool> has_returned_ = false;
};

// For a call that cannot be polled, and whose members are not known.
template <typename Call>
int watch_over(Call call) {
  const Backlog::Blocked blocked;
  if (!LossAlarm::instance().program_handles_errors() || LossAlarm::InFileCall::holds)
    return call();
  const GroupCall watched(anyone());
  return call();
}

// The members of the open files, or of the windows. Thread-safe.
template <typename Handle>
class Memberships {
 public:
  // Never destroyed: a program may finalize in a handler that runs at its exit.
  static Memberships& instance() {
    static auto* const only = new Memberships;
    return *only;
  }

  Members find(Handle handle) {
    const std::lock_guard lock(mutex_);
    const auto entry = members_.find(handle);
    return entry == members_.end() ? nullptr : entry->second;
  }

  // Each returns the code of `call`, which is the real MPI's.
  template <typename Call>
  int make(MPI_Comm comm, const Handle* made, Call call) {
    Members members = members_of(comm);
    const GroupCall watched(members);
    const int code = call();
    const std::lock_guard lock(mutex_);
    if (code == MPI_SUCCESS) members_[*made] = std::move(members);
    return code;
  }
  template <typename Call>
  int use(Handle handle, Call call) {
    const Backlog::Blocked blocked;
    if (!LossAlarm::instance().program_handles_errors()) return call();
    const GroupCall watched(find(handle));
    return call();
  }
  template <typename Call>
  int free(const Handle* handle, Call call) {
    const GroupCall watched(handle ? take(*handle) : nullptr);
    return call();
  }

 private:
  Members take(Handle handle) {
    const std::lock_guard lock(mutex_);
    const auto entry = members_.extract(handle);
    return entry ? entry.mapped() : nullptr;
  }

  std::mutex mutex_;
  std::map<Handle, Members> members_;
};

}  // namespace lc::mpi
