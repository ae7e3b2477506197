#include "mpi/survivors.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include "latecomer/extension.h"
#include "mpi/real_mpi.hpp"

namespace lc::mpi {

namespace {

constexpr std::chrono::milliseconds kLookPeriod{5};

// A thread that a watchdog starts has its priority, as would those of a shrink. They spin, and the
// program's thread would get a hundredth of a core just when it must return the error.
void take_programs_priority() {
  sched_param programs{};
  ::sched_getparam(::getpid(), &programs);
  ::sched_setscheduler(0, ::sched_getscheduler(::getpid()), &programs);
  ::setpriority(PRIO_PROCESS, 0, ::getpriority(PRIO_PROCESS, ::getpid()));
}

lc_comm* shrunk(lc_comm* failed) {
  lc_comm* smaller = nullptr;
  return lc_comm_shrink(failed, &smaller) == LC_OK ? smaller : nullptr;
}

}  // namespace

std::string name_of_member(const lc_comm* comm, int index) {
  return fmt::format("rank {} on {}", lc_comm_job_rank(comm, index), lc_comm_host(comm, index));
}

Survivors::Survivors(int size, lc_comm* node) : node_(node), survives_(size), lost_later_(size) {}

void Survivors::note_first_loss(lc_comm* world) {
  world_ = world;
  lc_find_survivors(world, survives_.data());
}

void Survivors::follow(std::function<void(const std::string&)> on_loss) {
  has_followed_ = true;
  uses_world_ = true;
  try {
    thread_.start("lc-survivors", [this, on_loss = std::move(on_loss)] {
      take_programs_priority();
      forbids_progress = true;
      lc_comm* first = shrunk(world_);
      uses_world_ = false;
      try {
        run(first, on_loss);
        lost_track_ = true;
        run(node_, on_loss);
      } catch (const std::bad_alloc&) {
        // Further losses go unnoticed.
      }
      lost_track_ = true;
    });
    thread_.detach();
  } catch (const std::exception&) {
    uses_world_ = false;
    lost_track_ = true;
  }
}

void Survivors::release_world() const {
  while (uses_world_) std::this_thread::sleep_for(kLookPeriod);
}

void Survivors::run(lc_comm* comm, const std::function<void(const std::string&)>& on_loss) {
  for (; comm != nullptr && await_loss(comm); comm = shrunk(comm)) {
    std::vector<int> survives(lc_comm_size(comm));
    lc_find_survivors(comm, survives.data());
    std::vector<std::string> names;
    for (int index = 0; index < std::ssize(survives); ++index) {
      const int rank = lc_comm_job_rank(comm, index);
      if (survives[index] != 0 || has_lost(rank)) continue;
      lost_later_[rank] = true;
      names.push_back(name_of_member(comm, index));
    }
    if (!names.empty()) on_loss(fmt::format("this rank has also lost {}", fmt::join(names, ", ")));
  }
}

bool Survivors::await_loss(lc_comm* comm) {
  cause_ = LC_CAUSE_NONE;
  const auto note = [](lc_cause cause, const char*, void* self) {
    static_cast<Survivors*>(self)->cause_ = cause;
  };
  lc_comm_on_failure(comm, note, this);
  while (!stopped_ && cause_ == LC_CAUSE_NONE) std::this_thread::sleep_for(kLookPeriod);
  return !stopped_ && cause_ == LC_CAUSE_LOST;
}

}  // namespace lc::mpi
