#include "bootstrap/change_watcher.hpp"

#include <poll.h>

#include <algorithm>
#include <array>

#include "base/clock.hpp"
#include "base/error.hpp"

namespace lc::bootstrap {

bool await_events(std::initializer_list<int> fds, short events, Time deadline) {
  using namespace std::chrono_literals;
  std::vector<pollfd> entries;
  for (const int fd : fds) entries.push_back({.fd = fd, .events = events});
  while (true) {
    const Duration left = std::min<Duration>(deadline - monotonic_now(), 1h);
    if (left <= 0s) return false;
    const auto left_ms = std::chrono::ceil<std::chrono::milliseconds>(left).count();
    const int ready = ::poll(entries.data(), entries.size(), static_cast<int>(left_ms));
    if (ready > 0) return true;
    if (ready < 0 && errno != EINTR) throw_errno(LC_ERR_RESOURCE, "wait for a socket");
  }
}

std::vector<int> ChangeWatcher::take_changed() {
  std::vector<int> changed;
  for (const epoll_event& event : poller_.wait(Duration::zero())) changed.push_back(event.data.u64);
  return changed;
}

}  // namespace lc::bootstrap
