#pragma once

// Output that may stall, such as a file on a hung server or a pipe that nobody reads, must not hold
// up a collective or its error. So a spool keeps the text, and a thread writes it out. That thread
// lasts only while there is something to write. `exit` waits for all spools, as it would for stdio.

#include <unistd.h>

#include <condition_variable>
#include <functional>
#include <mutex>
#include <string>

#include "base/thread.hpp"

namespace lc {

// Thread-safe. Does nothing in a forked child.
class Spool {
 public:
  using Sink = std::function<void(std::string_view)>;
  // A brief wait ends once the thread has been at work for 0.1 s, whoever started it.
  enum class Wait { kBriefly, kToTheEnd };

  // A spool is never destroyed, since its thread may outlast its user.
  static Spool& open(Sink sink);
  static void flush_all_for_exit();

  bool is_inherited() const { return pid_ != ::getpid(); }
  // Returns false, and keeps nothing of the text, if too much is waiting already.
  bool write(std::string_view text);
  // These return whether all has been written. After the last text, `close` destroys the sink.
  bool flush(Wait wait = Wait::kBriefly);
  bool close(Wait wait);

 private:
  explicit Spool(Sink sink) : sink_(std::move(sink)) {}
  void start(std::unique_lock<std::mutex>& lock);
  void drain();

  const pid_t pid_ = ::getpid();
  Spool* next_ = nullptr;
  Sink sink_;  // Used by whoever has set `draining_`.

  std::mutex mutex_;
  std::condition_variable drained_;
  std::string waiting_;
  bool closing_ = false;
  bool draining_ = false;
  std::chrono::steady_clock::time_point started_at_;
  BackgroundThread thread_;
};

// For threads that others depend on. It waits only briefly.
void print_to_stderr(std::string_view text) noexcept;

}  // namespace lc
