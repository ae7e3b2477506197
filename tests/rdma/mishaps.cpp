#include "rdma/mishaps.hpp"

#include <dlfcn.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <span>
#include <string>

namespace {

constexpr size_t kLongWriteBytes = 8192;
constexpr size_t kInLength = 11;  // In the header of the net provider.
constexpr size_t kInData = 4000;

std::atomic<bool> allowed;
std::atomic<int> pause_us;

bool is_set(const char* name, std::string_view value) {
  const char* found = std::getenv(name);
  return found != nullptr && found == value;
}

bool strikes(std::string_view mishap) {
  return is_set("MISHAP", mishap) && is_set("RANK", "1") && allowed.exchange(false) &&
         std::puts("STRUCK") != EOF;
}

template <typename Function>
Function* real(Function* /*ours*/, const char* name, void* library = RTLD_NEXT) {
  return reinterpret_cast<Function*>(::dlsym(library, name));
}

}  // namespace

void lc::test::allow_mishap() { allowed = true; }

#pragma GCC visibility push(default)
extern "C" {

ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  static const auto send_message = real(sendmsg, "sendmsg");
  std::string bytes;
  for (const iovec& part : std::span(message->msg_iov, message->msg_iovlen))
    bytes.append(static_cast<const char*>(part.iov_base), part.iov_len);
  if (bytes.size() < kLongWriteBytes) return send_message(socket, message, flags);
  if (strikes("bit")) bytes[kInData] ^= 1;
  if (strikes("length")) bytes[kInLength] ^= 1;
  if (strikes("loss")) return std::ssize(bytes);
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  if (strikes("reset")) ::connect(socket, &nowhere, sizeof nowhere);
  return ::send(socket, bytes.data(), bytes.size(), flags);
}

int rdma_get_cm_event(void* channel, void** event) {
  static const auto get_event =
      real(rdma_get_cm_event, "rdma_get_cm_event", ::dlopen("librdmacm.so.1", RTLD_NOW));
  if (strikes("pause")) std::raise(SIGSTOP);
  return get_event(channel, event);
}

// Rank 3 inherits an engine, and is the first to come back.
int accept(int listener, sockaddr* address, socklen_t* size) {
  const int socket = real(accept, "accept")(listener, address, size);
  if (socket >= 0 && is_set("MISHAP", "slow-accept"))
    pause_us = is_set("RANK", "3") ? 10'000 : 40'000;
  return socket;
}

int epoll_wait(int set, epoll_event* events, int most, int timeout_ms) {
  static const auto wait = real(epoll_wait, "epoll_wait");
  if (const int us = pause_us.exchange(0)) ::usleep(us);
  return wait(set, events, most, timeout_ms);
}
}
#pragma GCC visibility pop
