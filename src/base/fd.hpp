#pragma once

#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <utility>

#include "base/fork_delay.hpp"

namespace lc {

// A bit for each descriptor that is ours, among all that Linux allows by default. Only the pages in
// use take memory.
inline std::array<std::atomic<uint64_t>, (1 << 20) / 64> owned_descriptors;

inline void note_owned(int fd, bool is_owned) {
  const auto index = static_cast<unsigned>(fd);
  const size_t word = index / 64;
  if (word >= owned_descriptors.size()) return;
  const uint64_t bit = uint64_t{1} << index % 64;
  is_owned ? owned_descriptors[word].fetch_or(bit) : owned_descriptors[word].fetch_and(~bit);
}

// For a forked child: points them all at /dev/null.
void disconnect_owned_descriptors();

// Takes the number of each standard stream that is closed. Otherwise a file of ours would get it,
// and with it whatever the program prints. Writes to such a stream still fail.
void reserve_standard_streams();

// Owns a file descriptor.
class Fd {
 public:
  Fd() = default;
  explicit Fd(int fd) : fd_(fd) { note_owned(fd, true); }
  // For a socket of the job, which no child may keep. `open` is one system call that does not
  // block.
  template <typename Open>
  static Fd opened_by(Open open) {
    const ForkDelay delay;
    return Fd(open());
  }
  Fd(Fd&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Fd& operator=(Fd other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Fd() {
    if (fd_ < 0) return;
    const ForkDelay delay;
    note_owned(fd_, false);
    ::close(fd_);
  }

  int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

}  // namespace lc
