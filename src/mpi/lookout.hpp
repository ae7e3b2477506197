#pragma once

// One of the jobs of lookouts.hpp.
//
// A rank that leaves must stay until all have heard of that, or one behind a brief cut would take
// it for lost. But the others make no call. So it aborts a second communicator, the *bell*, which
// wakes a thread on every rank. Those threads then free the first communicator together.
// A loss wakes them too, and they shrink it, so that they notice the next.

#include <atomic>
#include <mutex>
#include <string>
#include <vector>

#include "base/thread.hpp"
#include "latecomer/latecomer.h"

namespace lc::mpi {

class Lookout {
 public:
  // Takes both over. If it `goes_on`, those who stay still watch each other after a rank has left.
  // Without a bell, it only reports a loss that has kept that from being made.
  Lookout(lc_comm* comm, lc_comm* bell, bool goes_on);
  Lookout(const Lookout&) = delete;
  // Leaves.
  ~Lookout();

  int size() const { return lost_.size(); }
  bool has_lost(int rank) const { return lost_[rank]; }
  // Whether it watches nobody any more, and has lost nobody.
  bool is_over() const { return is_over_ && !has_lost_any_; }

 private:
  void listen_for_losses();
  void replace_comm(lc_comm* next);
  void listen();
  void note_failure(lc_cause cause, const char* text);
  std::string describe_loss() const;
  void answer_bell();

  const bool goes_on_;
  lc_comm* comm_;
  std::vector<int> survives_;
  std::vector<std::atomic<bool>> lost_;
  std::atomic<bool> has_lost_any_ = false;
  std::atomic<bool> comm_has_lost_ = false;
  std::atomic<bool> is_over_ = false;
  std::atomic<bool> leaves_ = false;
  std::atomic<lc_cause> rung_by_ = LC_CAUSE_NONE;
  std::mutex bell_mutex_;
  lc_comm* bell_;
  BackgroundThread thread_;
};

}  // namespace lc::mpi
