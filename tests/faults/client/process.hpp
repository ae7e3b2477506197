#pragma once

#include <atomic>
#include <list>
#include <mutex>
#include <thread>

#include "faults/client/history.hpp"
#include "faults/client/options.hpp"

namespace lc::faults {

// What all the communicators of one rank share.
class Process {
 public:
  explicit Process(Options options);

  const Options& options() const { return options_; }
  const History& history() const { return history_; }

  std::list<std::jthread>& threads() { return threads_; }

  // Calls lc_init. Returns null if that fails.
  lc_comm* join();
  bool wants_to_stop() const;
  size_t kept_calls() const;

  // Start-up, a shrink or a shutdown lasts too briefly to be hit from outside. So on entering the
  // phase that the options name, a chosen rank sets a timer that kills or stops it, once.
  void enter_phase(const std::string& phase);

  // Whether this rank frees the failed communicator of that name, although it might shrink it.
  bool quits(const std::string& communicator) const;
  void dawdle() const;
  // Lets the process run on idly, once, so that its exit cannot be what frees the others.
  void stay();

 private:
  Options options_;
  History history_;
  int rank_;
  int size_ = 1;
  int64_t joined_ns_ = 0;
  std::atomic_flag trap_set_;
  std::once_flag stayed_;
  std::list<std::jthread> threads_;
};

}  // namespace lc::faults
