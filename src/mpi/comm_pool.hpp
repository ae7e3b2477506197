#pragma once

// The library's communicators that stand behind a process's MPI communicators.
//
// Some programs make and free thousands, mostly of the same few groups, and free them in a
// different order on each rank. So freeing only *parks* the library's communicator, which is local.
// The next MPI communicator of the same ranks takes it over if all its members still have it
// parked.

#include <list>
#include <mutex>
#include <vector>

#include "latecomer/latecomer.h"
#include "mpi/meeting.hpp"

namespace lc::mpi {

// An lc_allgather_fn over the real MPI. The context points to an MPI_Comm.
int allgather_over_mpi(const void* mine, void* all, size_t bytes, void* context);

class CommPool {
 public:
  explicit CommPool(lc_comm* world) : world_(world) {}

  lc_comm* world() const { return world_; }

  // What the members must agree on. They take the maximum of each field.
  struct Ballot {
    int64_t parked_serial;  // Zero if there is none.
    int64_t negated_serial;
    int64_t new_serial;
    int64_t full;
  };

  // How the members of a communicator reach each other: in a meeting, or else by its collectives.
  struct Venue {
    MPI_Comm comm;
    Meeting* meeting = nullptr;
    Ballot ballot{};  // As they have agreed on it.
  };

  // Collective over the venue, whose ranks are `members` of the world. Returns null, on all of
  // them, if a new communicator is needed and any has `limit` in use already. Throws, on all of
  // them, if it cannot be made.
  lc_comm* lease(Venue& venue, const std::vector<int>& members, size_t limit);
  // One that is not `usable`, or has failed, is freed instead.
  void park(lc_comm* comm, bool usable = true);
  // Frees all that are parked, which ends the wait of any member that still uses one.
  void drop_parked() { drop_parked_beyond(0); }
  // Collective over the world. Frees every communicator, parked or not.
  void close();

 private:
  struct Entry {
    std::vector<int> members;
    int64_t serial;  // Chosen by the first member, so that with them it names a communicator.
    lc_comm* comm;
    bool parked;
  };

  lc_comm* fill_in(Ballot& ballot, const std::vector<int>& members, size_t limit);
  lc_comm* create(Venue& venue, const std::vector<int>& members, int64_t serial);
  void drop_parked_beyond(size_t kept);
  lc_comm* evict_beyond(size_t kept);

  lc_comm* world_;
  std::mutex mutex_;
  std::list<Entry> entries_;  // The most recently parked last.
  int64_t last_serial_ = 0;
};

}  // namespace lc::mpi
