#pragma once

// Gives the system the pages of a process's idle communicators, so that a node's memory grows only
// with those that are in use. Thread-safe. journal/idle-communicators.md has the reasons.
//
// A communicator is *warm* from a long operation until it is trimmed. The one that was used last
// stays so. Any other is trimmed once it has been idle for its *patience*. That is zero at first,
// and grows whenever the communicator is used again, so a program that takes turns with several
// soon stops paying for new pages.

#include <condition_variable>
#include <list>

#include "base/small_limits.hpp"
#include "base/thread.hpp"
#include "shm/comm_memory.hpp"

namespace lc::runtime {

class Trimmer {
 private:
  struct Use {
    shm::CommMemory* memory = nullptr;
    std::atomic<Seq> seq = 0;  // Of its latest long operation.
    std::atomic<Time> when{};
    std::atomic<bool> is_warm = false;
    Duration patience{};
  };

 public:
  // Shorter operations leave too little behind.
  static constexpr uint64_t kLeastBytes = scaled(64 * kKiB);

  // One communicator's end, for one thread at a time. `memory` must outlive it. If that is null,
  // nothing is trimmed.
  class Client {
   public:
    Client(Trimmer& trimmer, shm::CommMemory* memory);
    Client(const Client&) = delete;
    ~Client();

    void note_use(Seq seq, Time now) noexcept;

   private:
    Trimmer& trimmer_;
    std::optional<std::list<Use>::iterator> use_;
  };

  ~Trimmer();

 private:
  void warm_up(Use& use) noexcept;
  size_t warm_count() const;
  void run();
  void trim(Use& use);

  std::mutex mutex_;
  std::list<Use> uses_;
  BackgroundThread thread_;  // Started when two are first warm at once.
  std::condition_variable changed_;
  bool stopping_ = false;
};

}  // namespace lc::runtime
