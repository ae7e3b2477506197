#pragma once

// Output that may stall, such as a file on a hung server or a pipe that nobody reads, must not hold
// up a collective or its error. So a spool keeps the text, and a thread writes it out. That thread
// lasts only while there is something to write. `exit` waits for all spools, as it would for stdio.
//
// Programs call `exit` from signal handlers, so writing out must need nothing that an interrupted
// thread may hold: neither our lock, nor a condition variable, nor the heap, nor a stdio stream.

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <functional>
#include <mutex>
#include <string>

#include "base/thread.hpp"
#include "base/types.hpp"

namespace lc {

// Thread-safe. Does nothing in a forked child.
class Spool {
 public:
  using Sink = std::function<void(std::string_view)>;
  // A brief wait ends once the thread has been at work for 0.1 s, whoever started it.
  enum class Wait { kBriefly, kToTheEnd };

  // A spool is never destroyed, since its thread may outlast its user.
  // `end_mark` follows the last text, at `close` or in `exit`, unless a text was refused. Text that
  // comes later in `exit` gets the mark again.
  static Spool& open(Sink sink, std::string end_mark = "");
  static void flush_all_for_exit();
  static bool is_exit_waiting();
  static void sleep_while_exit_waits();

  bool is_inherited() const { return pid_ != ::getpid(); }
  // Returns false, and keeps nothing of the text, if too much is waiting already.
  bool write(std::string_view text);
  // These return whether all has been written. After the last text, `close` destroys the sink.
  bool flush(Wait wait = Wait::kBriefly);
  bool close(Wait wait);

 private:
  // Its holder takes no signal.
  class Mutex {
   public:
    void lock();
    void unlock();

   private:
    std::mutex mutex_;
    sigset_t before_{};
  };

  Spool(Sink sink, std::string end_mark) : end_mark_(std::move(end_mark)), sink_(std::move(sink)) {}
  bool is_end_due() const;
  void start(std::unique_lock<Mutex>& lock);
  bool start_thread();
  void drain(std::unique_lock<Mutex>& lock);

  const pid_t pid_ = ::getpid();
  const std::string end_mark_;
  Spool* next_ = nullptr;
  // Used by whoever has set `draining_`.
  Sink sink_;
  std::string batch_;

  Mutex mutex_;
  std::atomic<uint32_t> drains_ = 0;  // That have ended. A futex.
  std::string waiting_;
  bool closing_ = false;
  bool has_refused_ = false;
  bool has_ended_ = false;  // No text has come since the mark.
  bool draining_ = false;
  std::thread::id drainer_;  // If it is a caller.
  Time started_at_{};
  BackgroundThread thread_;
};

// For threads that others depend on. It waits only briefly.
void print_to_stderr(std::string_view text) noexcept;

}  // namespace lc
