#pragma once

#include <atomic>
#include <list>
#include <mutex>
#include <thread>

#include "faults/client/history.hpp"
#include "faults/client/options.hpp"

namespace lc::faults {

// What all the communicators of one rank share, until it rejoins.
class Process {
 public:
  explicit Process(Options options, uint32_t rejoins = 0);

  const Options& options() const { return options_; }
  const History& history() const { return history_; }

  std::list<std::jthread>& threads() { return threads_; }

  // Calls lc_init. Returns null if that fails.
  lc_comm* join();
  // Calls lc_comm_rejoin, and returns whether that has made a world for `next` to play on.
  bool rejoin(lc_comm* failed);
  std::unique_ptr<Process> take_next() { return std::move(next_); }
  lc_comm* world() const { return world_; }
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
  void log_start();
  void log_init(lc_status status, nlohmann::json fields);

  Options options_;
  History history_;
  uint32_t rejoins_;
  lc_comm* world_ = nullptr;
  std::unique_ptr<Process> next_;
  int rank_;
  int size_ = 1;
  int64_t joined_ns_ = 0;
  std::atomic_flag trap_set_;
  std::once_flag stayed_;
  std::list<std::jthread> threads_;
};

}  // namespace lc::faults
