#pragma once

// Lets the node's processes read one process's own memory, with process_vm_readv. The kernel allows
// that only to those who could also debug the process, and the library asks for no exception.
//
// A process is named by a thread of the library, since its first thread may end before the others.
// After its death that number can become another's. So a read can be *checked*: it then ends with a
// random word that no other process has at that address, not even a child.
//
// A program may call `exit` with a request in flight. Its destructors then free the input, and
// malloc writes there, while the others are still summing it. So an exit handler that runs before
// all of the program's *rescues* the inputs: it copies them, and later reads go to the copies.

#include <array>
#include <atomic>
#include <memory>

#include "shm/mapping.hpp"

namespace lc::shm {

class PrivateMemory {
 public:
  static constexpr size_t kMostInputs = 64;

  struct Input {
    std::atomic<uint64_t> bytes;  // Zero if this place is free.
    std::atomic<uint64_t> address;
  };
  struct Rescue {
    uint64_t address;
    uint64_t bytes;
    uint64_t address_of_copy;
  };
  // In shared memory, and zero until the owner has filled it in.
  struct Offer {
    std::atomic<pid_t> thread;  // Stored last.
    std::atomic<bool> rescued;
    uint64_t word;
    uint64_t address_of_word;
    alignas(kCacheLineBytes) std::array<Input, kMostInputs> inputs;
    std::array<Rescue, kMostInputs> rescues;  // Once `rescued` is set.
  };
  struct EndLoan {
    void operator()(Input* input) const { input->address = 0, input->bytes = 0; }
  };
  using Loan = std::unique_ptr<Input, EndLoan>;

  explicit PrivateMemory(Offer& offer) : offer_(offer) {}
  ~PrivateMemory();

  // By the owner. `thread` must last as long as any of its communicators.
  void offer(pid_t thread, uint64_t random_word);
  // By the owner, for as long as `input` may be read. Null if the others cannot read it after all:
  // the owner may have dropped privileges, and a driver's mapping or secret memory is never
  // readable.
  Loan lend(ByteView input);
  // By the owner, of an input that is lent. False only if that could not be rescued.
  bool copy_own(ByteView input, std::byte* to) const;

  // Returns zero or an errno: ESRCH if the owner is gone, and EFAULT if it lacks those bytes. A
  // check also vouches for all earlier reads.
  int read(uint64_t address, std::span<std::byte> out, bool checked) const;
  // Whether what the owner has so far read of a lent input may have been freed.
  bool has_rescued() const;
  bool is_readable() const { return read_at(0, {}, /*checked=*/true) == 0; }

 private:
  // Zero if there is none.
  uint64_t rescued_copy(uint64_t address, uint64_t bytes) const;
  int read_at(uint64_t address, std::span<std::byte> out, bool checked) const;
  bool lets_others_read(ByteView bytes) const;
  bool renew_exit_handler();
  void remove_exit_handler();
  void rescue_inputs();

  Offer& offer_;
  // The rest is the owner's.
  pid_t process_ = 0;
  Mapping page_of_word_;
  std::atomic<bool> exiting_ = false;
  std::array<Mapping, kMostInputs> copies_;
};

}  // namespace lc::shm
