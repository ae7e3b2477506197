#include "net/poller.hpp"

#include <poll.h>
#include <sys/syscall.h>

#include <cerrno>

#include "base/error.hpp"

namespace lc::net {
namespace {

void control(int epoll, int operation, int fd, uint32_t events, uint64_t tag) {
  epoll_event event{.events = events, .data = {.u64 = tag}};
  if (::epoll_ctl(epoll, operation, fd, &event) != 0)
    throw_errno(LC_ERR_RESOURCE, "watch a socket");
}

}  // namespace

timespec to_timespec(Duration duration) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(duration);
  return {.tv_sec = seconds.count(), .tv_nsec = (duration - seconds).count()};
}

Poller::Poller() : epoll_(::epoll_create1(EPOLL_CLOEXEC)) {
  if (!epoll_) throw_errno(LC_ERR_RESOURCE, "create an epoll set");
}

void Poller::add(int fd, uint32_t events, uint64_t tag) {
  control(epoll_.get(), EPOLL_CTL_ADD, fd, events, tag);
}

void Poller::change(int fd, uint32_t events, uint64_t tag) {
  control(epoll_.get(), EPOLL_CTL_MOD, fd, events, tag);
}

void Poller::remove(int fd) { ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, fd, nullptr); }

std::span<const epoll_event> Poller::wait(Duration timeout) {
  const int count = timeout > Duration::zero()
                        ? wait_for(timeout)
                        : ::epoll_wait(epoll_.get(), events_.data(), events_.size(), 0);
  return {events_.data(), static_cast<size_t>(std::max(count, 0))};
}

// epoll_wait counts whole milliseconds, and a whole step takes little more than one.
int Poller::wait_for(Duration timeout) {
  const timespec span = to_timespec(timeout);
#ifdef SYS_epoll_pwait2
  if (has_pwait2_) {
    const long count = ::syscall(SYS_epoll_pwait2, epoll_.get(), events_.data(), events_.size(),
                                 &span, nullptr, size_t{0});
    if (count >= 0 || errno == EINTR) return static_cast<int>(count);
    has_pwait2_ = false;  // Linux before 5.11, or a container that filters it.
  }
#endif
  pollfd self{.fd = epoll_.get(), .events = POLLIN};
  if (::ppoll(&self, 1, &span, nullptr) <= 0) return 0;
  return ::epoll_wait(epoll_.get(), events_.data(), events_.size(), 0);
}

PolledSocket::PolledSocket(Poller& poller, Fd socket, uint64_t tag)
    : poller_(poller), socket_(std::move(socket)), tag_(tag) {
  poller_.add(socket_.get(), EPOLLIN, tag_);
}

PolledSocket::~PolledSocket() {
  if (socket_) poller_.remove(socket_.get());
}

void PolledSocket::watch(uint32_t events) { poller_.change(socket_.get(), events, tag_); }

Fd PolledSocket::release() {
  poller_.remove(socket_.get());
  return std::move(socket_);
}

}  // namespace lc::net
