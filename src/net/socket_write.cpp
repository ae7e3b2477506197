#include "net/socket_write.hpp"

#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>

namespace lc::net {
namespace {

// sendfile has no MSG_NOSIGNAL, and the thread may be the program's. If that holds the signal back
// itself, one may be pending that is not ours to take.
ssize_t splice_piece(int socket, FilePlace place, size_t bytes) {
  sigset_t broken_pipe{};
  sigset_t before{};
  sigset_t pending{};
  sigaddset(&broken_pipe, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &broken_pipe, &before);
  const bool was_blocked = sigismember(&before, SIGPIPE) != 0;
  if (was_blocked) sigpending(&pending);

  auto offset = static_cast<off_t>(place.offset);
  // Unlike sendmsg, it can be interrupted although the socket does not block.
  const ssize_t result = TEMP_FAILURE_RETRY(::sendfile(socket, place.fd, &offset, bytes));
  const int error = errno;
  // A write that fails after its first bytes raises the signal too.
  if (result != static_cast<ssize_t>(bytes) && sigismember(&pending, SIGPIPE) == 0) {
    const timespec at_once{};
    sigtimedwait(&broken_pipe, nullptr, &at_once);
  }
  if (!was_blocked) pthread_sigmask(SIG_SETMASK, &before, nullptr);
  errno = error;
  return result;
}

ssize_t copy_pieces(int socket, std::span<iovec> pieces, int flags) {
  const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
#ifdef __SANITIZE_THREAD__
  // The peer may answer, and a body be reused, before this thread is back from the kernel. The
  // sanitizer's own sendmsg would take that for a race, since it notes its reads only afterwards.
  return ::syscall(SYS_sendmsg, socket, &message, MSG_NOSIGNAL | flags);
#else
  return ::sendmsg(socket, &message, MSG_NOSIGNAL | flags);
#endif
}

}  // namespace

ssize_t write_pieces(int socket, std::span<iovec> pieces, std::span<const FilePlace> places,
                     int flags) noexcept {
  ssize_t total = 0;
  for (size_t first = 0, end = 0; first < pieces.size(); first = end) {
    const bool spliced = places[first].fd >= 0;
    size_t bytes = pieces[end++].iov_len;
    while (!spliced && end < pieces.size() && places[end].fd < 0) bytes += pieces[end++].iov_len;
    ssize_t result = spliced ? splice_piece(socket, places[first], bytes) : 0;
    // A sandbox may refuse sendfile.
    if (!spliced || (result < 0 && (errno == EINVAL || errno == ENOSYS || errno == EPERM))) {
      result = copy_pieces(socket, pieces.subspan(first, end - first),
                           end < pieces.size() ? flags | MSG_MORE : flags);
    }
    if (result < 0) return total > 0 ? total : result;
    total += result;
    if (result < static_cast<ssize_t>(bytes)) break;
  }
  return total;
}

}  // namespace lc::net
