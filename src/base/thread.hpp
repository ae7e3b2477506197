#pragma once

#include <pthread.h>

#include <atomic>
#include <functional>
#include <optional>
#include <thread>
#include <utility>

namespace lc {

// One of the library's own threads. It blocks every signal, which belong to the program. It is no
// std::thread because that takes a stack of `ulimit -s`, which Fortran users set to gigabytes,
// and leaves almost none of it if the program has that much thread-local data.
class BackgroundThread {
 public:
  // Throws lc::Error if the system refuses.
  void start(const char* name, std::function<void()> body);
  bool joinable() const { return thread_.has_value(); }
  void join() { ::pthread_join(*std::exchange(thread_, std::nullopt), nullptr); }
  // The object must still last as long as the thread.
  void detach() { ::pthread_detach(*std::exchange(thread_, std::nullopt)); }

 private:
  std::function<void()> body_;
  std::optional<pthread_t> thread_;
};

// Asks Linux, from 6.12 on, to give the calling thread its share of a busy core in short slices and
// so without much delay. This needs no privilege, and does not enlarge that share.
void prefer_short_time_slices();

}  // namespace lc
