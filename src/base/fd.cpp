#include "base/fd.hpp"

#include <fcntl.h>

#include <bit>

namespace lc {

// The numbers stay taken, so that what still refers to them can never reach a new file.
void disconnect_owned_descriptors() {
  const int nothing = ::open("/dev/null", O_RDWR | O_CLOEXEC);
  for (size_t word = 0; word < owned_descriptors.size(); ++word) {
    if (owned_descriptors[word].load() == 0) continue;
    for (uint64_t bits = owned_descriptors[word].exchange(0); bits != 0; bits &= bits - 1) {
      const int fd = static_cast<int>(word * 64) + std::countr_zero(bits);
      if (fd != nothing && ::dup3(nothing, fd, O_CLOEXEC) < 0) ::close(fd);
    }
  }
  ::close(nothing);
}

void reserve_standard_streams() {
  for (int stream = 0; stream <= STDERR_FILENO; ++stream) {
    if (::fcntl(stream, F_GETFD) < 0) ::open("/dev/null", O_RDONLY);
  }
}

}  // namespace lc
