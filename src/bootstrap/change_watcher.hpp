#pragma once

#include <initializer_list>

#include "net/poller.hpp"

namespace lc::bootstrap {

// Waits until one of `fds` has one of poll(2)'s `events`, or an error. False at the deadline.
bool await_events(std::initializer_list<int> fds, short events, Time deadline);

// An edge-triggered epoll set: tells which of many descriptors have changed. Each change is
// reported once, so whoever handles one must read, and write, until that would block.
class ChangeWatcher {
 public:
  // Lasts until the descriptor is closed.
  void watch(int fd) { poller_.add(fd, EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, fd); }
  // Readable while a change is unreported.
  int fd() const { return poller_.fd(); }
  // Does not wait. May leave some for the next call.
  std::vector<int> take_changed();

 private:
  net::Poller poller_;
};

}  // namespace lc::bootstrap
