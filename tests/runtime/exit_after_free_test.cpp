// Once lc_comm_free has returned, a rank may exit at once, even if its last datagrams were lost and
// it has other communicators left. Nor does a return from main without a free fail the last call.

#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "datagram_sockets.hpp"
#include "latecomer/latecomer.h"

namespace {

std::atomic<int> datagrams_to_pass = INT32_MAX;

// Heartbeats are left alone. Packets are encrypted, so only their thread tells them apart.
bool is_the_watchdog() {
  char name[16];
  ::prctl(PR_GET_NAME, name);
  return std::strcmp(name, "lc-watchdog") == 0;
}

void require(bool holds, const char* otherwise) {
  if (holds) return;
  std::puts(otherwise);
  std::fflush(stdout);
  ::_exit(1);
}

void require_success(lc_status status) { require(status == LC_OK, lc_last_error()); }

}  // namespace

// In place of the C library's.
extern "C" [[gnu::visibility("default")]] ssize_t sendto(int socket, const void* packet,
                                                         size_t bytes, int flags,
                                                         const sockaddr* to, socklen_t to_bytes) {
  if (to != nullptr && !is_the_watchdog() && datagrams_to_pass-- <= 0)
    return static_cast<ssize_t>(bytes);
  return ::syscall(SYS_sendto, socket, packet, bytes, flags, to, to_bytes);
}

extern "C" [[gnu::visibility("default")]] ssize_t send(int socket, const void* packet, size_t bytes,
                                                       int flags) {
  if (lc::test::is_datagram_socket(socket) && datagrams_to_pass-- <= 0)
    return static_cast<ssize_t>(bytes);
  return ::syscall(SYS_sendto, socket, packet, bytes, flags, nullptr, 0);
}

int main() {
  lc_comm* world = nullptr;
  lc_comm* comm = nullptr;
  require_success(lc_init(nullptr, &world));
  require_success(lc_comm_dup(world, &comm));
  for (int step = 0; step < 2000; ++step) require_success(lc_barrier(comm));
  require(datagrams_to_pass < INT32_MAX, "no message went as a datagram");

  // Its report passes, and its vote does not.
  if (lc_comm_rank(comm) == 0) datagrams_to_pass = 1;
  if (std::getenv("LC_TEST_WITHOUT_FREE") != nullptr) {
    require_success(lc_barrier(comm));
    return 0;
  }
  require_success(lc_comm_free(comm));
  ::_exit(0);
}
