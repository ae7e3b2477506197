#pragma once

// Writing to a stream socket without the kernel's copy.
//
// For an ordinary write the kernel takes new pages, clears them on most systems, and copies to
// them. That is half or more of what TCP costs a node. Bytes that lie in a file of shared memory
// are instead *spliced*: the socket refers to their pages, until the packets have arrived. So they
// must not change before the peer has them, which resending demands of a body in any case. If they
// do change, its digest fails.

#include <sys/uio.h>

#include <span>

#include "base/types.hpp"

namespace lc::net {

// Where some bytes lie in a file, if they do.
struct FilePlace {
  int fd = -1;
  uint64_t offset = 0;
};

// As sendmsg on a socket that does not block, with no signal. `places` has one entry for each of
// the `pieces`, and those that have a file are spliced.
ssize_t write_pieces(int socket, std::span<iovec> pieces, std::span<const FilePlace> places,
                     int flags) noexcept;

}  // namespace lc::net
