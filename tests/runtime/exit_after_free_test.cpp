// Once lc_comm_free has returned, a rank may exit at once, even if its last datagrams were lost and
// it has other communicators left. Nor does a return from main without a free fail the last call.

#include <dlfcn.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "latecomer/latecomer.h"

namespace {

std::atomic<int> datagrams_to_pass = INT32_MAX;
thread_local bool sealed_a_numbered_one = false;

// Heartbeats are left alone.
bool is_numbered(const void* packet, size_t bytes) {
  constexpr uint32_t kNumbered = UINT32_MAX - 4;  // As in net/express_lane.cpp.
  return ::memmem(packet, bytes, &kNumbered, sizeof kNumbered) != nullptr;
}

void require(bool holds, const char* otherwise) {
  if (holds) return;
  std::puts(otherwise);
  std::fflush(stdout);
  ::_exit(1);
}

void require_success(lc_status status) { require(status == LC_OK, lc_last_error()); }

}  // namespace

// In place of libsodium's, which is the last to see a datagram in the clear.
extern "C" [[gnu::visibility("default")]] int crypto_aead_chacha20poly1305_ietf_encrypt_detached(
    void* out, void* mac, void* mac_bytes, const void* payload, uint64_t bytes, const void* extra,
    uint64_t extra_bytes, const void* unused, const void* nonce, const void* key) {
  static const auto encrypt =
      reinterpret_cast<decltype(&crypto_aead_chacha20poly1305_ietf_encrypt_detached)>(
          ::dlsym(RTLD_NEXT, "crypto_aead_chacha20poly1305_ietf_encrypt_detached"));
  sealed_a_numbered_one = is_numbered(payload, bytes);
  return encrypt(out, mac, mac_bytes, payload, bytes, extra, extra_bytes, unused, nonce, key);
}

// In place of the C library's.
extern "C" [[gnu::visibility("default")]] ssize_t sendto(int socket, const void* packet,
                                                         size_t bytes, int flags,
                                                         const sockaddr* to, socklen_t to_bytes) {
  if (sealed_a_numbered_one && datagrams_to_pass-- <= 0) return static_cast<ssize_t>(bytes);
  return ::syscall(SYS_sendto, socket, packet, bytes, flags, to, to_bytes);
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
