#pragma once

// The ranks of the world that are not lost.
//
// A communicator reports only its first failure. So after one, a thread of every survivor shrinks
// the world, and listens to the result, and so on. No call of the program's uses those
// communicators. They are never freed: a rank that left one would count as lost. Without a quorum
// there is no shrink, and all other nodes count as lost. The thread then goes on with a
// communicator of its own node, which always has one.

#include <atomic>
#include <functional>
#include <string>
#include <vector>

#include "base/thread.hpp"
#include "latecomer/latecomer.h"

namespace lc::mpi {

// By its rank in the library's job.
std::string name_of_member(const lc_comm* comm, int index);

// Thread-safe. Never destroyed, since its thread may outlive main.
class Survivors {
 public:
  // `node` has the ranks of this node, or is null.
  Survivors(int size, lc_comm* node);

  // `world` has all ranks. May be called in its lc_failure_fn.
  void note_first_loss(lc_comm* world);
  bool has_lost(int rank) const { return survives_[rank] == 0 || lost_later_[rank]; }

  // After the first loss. Starts the thread, which gives `on_loss` the text of each further one.
  void follow(std::function<void(const std::string&)> on_loss);
  // If so, `node` must not be freed.
  bool has_followed() const { return has_followed_; }
  // Returns once the world may be freed. Its listener must have been dropped.
  void release_world() const;
  // The other ranks may exit from now on.
  void stop_following() { stopped_ = true; }
  // Whether a further loss on another node would go unnoticed, as it does without a quorum.
  bool has_lost_track() const { return lost_track_; }

 private:
  void run(lc_comm* comm, const std::function<void(const std::string&)>& on_loss);
  // Returns false unless ranks are lost.
  bool await_loss(lc_comm* comm);

  lc_comm* world_ = nullptr;
  lc_comm* node_;
  BackgroundThread thread_;
  std::vector<int> survives_;  // The first loss, by rank. Written once.
  std::vector<std::atomic<bool>> lost_later_;
  std::atomic<lc_cause> cause_ = LC_CAUSE_NONE;  // Of the latest communicator's failure.
  std::atomic<bool> has_followed_ = false;
  std::atomic<bool> uses_world_ = false;
  std::atomic<bool> stopped_ = false;
  std::atomic<bool> lost_track_ = false;
};

}  // namespace lc::mpi
