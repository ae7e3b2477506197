#include "bootstrap/change_watcher.hpp"

#include <poll.h>
#include <sys/epoll.h>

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

ChangeWatcher::ChangeWatcher() : epoll_(::epoll_create1(EPOLL_CLOEXEC)) {
  if (!epoll_) throw_errno(LC_ERR_RESOURCE, "create an epoll instance");
}

void ChangeWatcher::watch(int fd) {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.fd = fd}};
  if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event) != 0) {
    throw_errno(LC_ERR_RESOURCE, "watch a descriptor");
  }
}

std::vector<int> ChangeWatcher::take_changed() {
  std::array<epoll_event, 256> events;
  const int count = ::epoll_wait(epoll_.get(), events.data(), events.size(), 0);
  std::vector<int> changed(std::max(count, 0));
  for (size_t i = 0; i < changed.size(); ++i) changed[i] = events[i].data.fd;
  return changed;
}

}  // namespace lc::bootstrap
