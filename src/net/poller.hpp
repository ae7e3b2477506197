#pragma once

#include <sys/epoll.h>

#include <array>

#include "base/fd.hpp"
#include "base/types.hpp"

namespace lc::net {

timespec to_timespec(Duration duration);

// A level-triggered epoll set. Each descriptor has a tag, which its events carry in `data.u64`.
class Poller {
 public:
  Poller();

  // Readable while any member has an event, so that one poller can be a member of another.
  int fd() const { return epoll_.get(); }

  void add(int fd, uint32_t events, uint64_t tag);
  void change(int fd, uint32_t events, uint64_t tag);
  void remove(int fd);

  // The result is valid until the next wait. A signal may end the wait early.
  std::span<const epoll_event> wait(Duration timeout);

 private:
  int wait_for(Duration timeout);

  Fd epoll_;
  bool has_pwait2_ = true;
  std::array<epoll_event, 128> events_{};
};

// A socket that leaves its poller before it closes. Closing alone would not do: if the program has
// forked, the child's copy keeps the socket in the set.
class PolledSocket {
 public:
  PolledSocket(Poller& poller, Fd socket, uint64_t tag);
  PolledSocket(const PolledSocket&) = delete;
  ~PolledSocket();

  int get() const { return socket_.get(); }
  // At first, input is watched.
  void watch(uint32_t events);
  Fd release();

 private:
  Poller& poller_;
  Fd socket_;
  uint64_t tag_;
};

}  // namespace lc::net
