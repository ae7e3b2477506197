#pragma once

// Lets the node's processes read one process's own memory, with process_vm_readv. The kernel allows
// that only to those who could also debug the process, and the library asks for no exception.
//
// A process is named by a thread of the library, since its first thread may end before the others.
// After its death that number can become another's. So a read can be *checked*: it then ends with a
// random word that no other process has at that address, not even a child.

#include <atomic>

#include "shm/mapping.hpp"

namespace lc::shm {

class PrivateMemory {
 public:
  // In shared memory, and zero until the owner has filled it in.
  struct Offer {
    std::atomic<pid_t> thread;  // Stored last.
    uint64_t word;
    uint64_t address_of_word;
  };

  explicit PrivateMemory(Offer& offer) : offer_(offer) {}

  // By the owner. `thread` must last as long as any of its communicators.
  void offer(pid_t thread, uint64_t random_word);

  // Returns zero or an errno: ESRCH if the owner is gone, and EFAULT if it lacks those bytes. A
  // check also vouches for all earlier reads.
  int read(uint64_t address, std::span<std::byte> out, bool checked) const;
  bool is_readable() const { return read(0, {}, /*checked=*/true) == 0; }
  // For the owner: whether those who could read its memory before can now read these bytes. It may
  // have dropped privileges since, and a driver's mapping or secret memory is never readable.
  bool lets_others_read(ByteView bytes) const;

 private:
  Offer& offer_;
  Mapping page_of_word_;
};

}  // namespace lc::shm
