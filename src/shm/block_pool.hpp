#pragma once

#include <array>
#include <atomic>

#include "shm/comm_file.hpp"
#include "shm/region.hpp"

namespace lc::shm {

// Lends blocks of a communicator's file to operations. Nobody gives a block back: it is free again
// once its operation is over and nobody holds it. Sizes double, and the oldest free block is
// preferred, so a steady loop reuses the same warm pages and the total stays within a small
// multiple of what is in use at once. May live in shared memory, and is zero at first.
class BlockPool {
 public:
  struct Loan {
    uint32_t block;
    Address address;
    Address pool;  // For a result, unless it is from the first: see CommMemory::lend_result.
  };

  // The size of the block that is lent for so many bytes.
  static uint64_t block_bytes(uint64_t bytes);
  // One caller at a time. Operations up to `over` need their blocks no longer.
  Loan lend(CommFile& file, uint64_t bytes, Seq seq, Seq over, uint32_t holders = 0);
  bool is_full(Seq over) const;
  // Where another pool lies that takes over when this one is full. Zero until it is needed.
  Address& next() { return next_; }
  // A later operation uses the same block. One caller at a time, as for lend.
  void extend(uint32_t block, Seq seq) { blocks_[block].borrower = seq; }
  // By each of a loan's holders, at any time.
  void release(uint32_t block) { blocks_[block].holders.fetch_sub(1); }
  // Gives the system the pages of the blocks that are free, unless they have ever had holders. By
  // anybody, at any time.
  void trim(const Region& file, Seq over);

 private:
  struct Block {
    Address address;
    uint64_t bytes;
    std::atomic<Seq> borrower;
    std::atomic<uint32_t> holders;
    std::atomic<bool> may_be_trimmed;
    bool was_given;  // To a program, whose MPI may have registered its pages by their address.

    bool is_free(Seq over) const { return borrower <= over && holders.load() == 0; }
  };

  uint32_t find_free(uint64_t size, Seq over) const;

  std::atomic<uint32_t> count_;
  Address next_;
  std::array<Block, 1024> blocks_;
};

}  // namespace lc::shm
