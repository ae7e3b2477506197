#include "launch/fuse_keeper.hpp"

#include <sched.h>

#include <future>

#include "base/fd_envelope.hpp"
#include "base/system_calls.hpp"

namespace lc::launch {
namespace {

// A container may forbid it.
bool get_a_table_of_descriptors() {
#ifdef __SANITIZE_THREAD__
  return false;  // That takes equal numbers in two tables for one descriptor.
#else
  return ::unshare(CLONE_FILES) == 0;
#endif
}

}  // namespace

bool send_fuse(const Fd& socket, uint32_t number, const Fd& writing_end) {
  FdEnvelope<uint32_t> envelope;
  envelope.payload = number;
  envelope.enclose(writing_end.get());
  return ::sendmsg(socket.get(), &envelope.header, MSG_NOSIGNAL) > 0;
}

std::map<uint32_t, Fd> receive_fuses(int socket, long below) {
  std::map<uint32_t, Fd> fuses;
  while (true) {
    FdEnvelope<uint32_t> envelope;
    if (::recvmsg(socket, &envelope.header, MSG_CMSG_CLOEXEC) <= 0) return fuses;
    int fd = -1;
    if (const cmsghdr* rights = CMSG_FIRSTHDR(&envelope.header))
      std::memcpy(&fd, CMSG_DATA(rights), sizeof fd);
    if (Fd fuse(fd); fd < below) fuses[envelope.payload] = std::move(fuse);
  }
}

FuseKeeper::FuseKeeper() {
  std::packaged_task<bool()> set_apart([socket = socket_.theirs.get()] {
    if (!get_a_table_of_descriptors()) return false;
    ::dup2(socket, STDIN_FILENO);
    close_descriptors_from(STDIN_FILENO + 1);
    return true;
  });
  const std::shared_future<bool> is_apart = set_apart.get_future();
  thread_ = std::jthread([this, is_apart, set_apart = std::move(set_apart)]() mutable {
    set_apart();
    is_apart.get() ? receive_fuses(STDIN_FILENO)
                   : receive_fuses(socket_.theirs.get(), ::sysconf(_SC_OPEN_MAX) / 8);
  });
  is_apart.wait();
}

}  // namespace lc::launch
