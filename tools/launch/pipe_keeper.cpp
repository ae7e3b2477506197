#include "launch/pipe_keeper.hpp"

#include <fcntl.h>

#include "base/fd_envelope.hpp"

namespace lc::launch {

PipeKeeper::PipeKeeper() { ::fcntl(fd(), F_SETFD, 0); }

void PipeKeeper::keep(int writing_end) {
  release();
  FdEnvelope<char> envelope;
  envelope.enclose(writing_end);
  if (::sendmsg(socket_.ours.get(), &envelope.header, 0) < 0)
    throw_errno(LC_ERR_RESOURCE, "pass the standard input on");
}

// The kernel closes a descriptor for which the receiver has no room.
void PipeKeeper::release() {
  char nothing = 0;
  ::recv(socket_.theirs.get(), &nothing, 1, MSG_DONTWAIT);
}

}  // namespace lc::launch
