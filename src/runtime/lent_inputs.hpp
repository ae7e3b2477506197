#pragma once

// The private inputs that one rank has left for the others to read.
//
// The kernel may refuse a read after all: a reader has lost the right, or a page is one that only
// its owner can read. The reader then says so, and waits. Every rank stages what it has lent, and
// lends nothing more on this communicator. A thread does that, since the rank may be computing, or
// waiting elsewhere for that very reader.

#include <mutex>

#include "base/thread.hpp"
#include "shm/comm_memory.hpp"

namespace lc::runtime {

class LentInputs {
 public:
  LentInputs(shm::CommMemory& memory, uint32_t local_index)
      : memory_(memory), local_index_(local_index) {}
  ~LentInputs();

  // Returns false if `input` must be staged now. Otherwise `spare` is where it would be later.
  bool lend(Seq seq, ByteView input, shm::Address spare);
  // From now on, neither the inputs nor the spares of the operations up to `last` are touched.
  void take_back(Seq last) noexcept;

 private:
  struct Loan {
    Seq seq = 0;
    ByteView input;
    shm::Address spare{};
    std::byte* spare_data = nullptr;
    shm::PrivateMemory::Loan of_process;
  };

  bool has_thread();
  void stage_once_refused();
  shm::PrivateMemory& own_memory() { return memory_.local_process(local_index_)->private_memory(); }

  shm::CommMemory& memory_;
  uint32_t local_index_;
  Seq newest_ = 0;  // Zero if none is lent.
  std::atomic<bool> stopping_ = false;
  BackgroundThread thread_;
  std::mutex mutex_;
  std::array<Loan, protocol::kWindow> loans_;  // By slot.
};

}  // namespace lc::runtime
