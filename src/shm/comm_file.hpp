#pragma once

// Hands out the space in a communicator's shared file, from the front and without a lock, so that
// the file and its mappings need be no larger than what is used. No space comes back: the pools
// that take blocks reuse them, and a paused rank may write into a failed generation's at any time.
//
// After a shrink, the pages of the failed generation's blocks go back to the system with their last
// user. A paused rank may still have results to read there, and a dead one never says that it is
// done. So each user holds a lock on a byte of the file, which the kernel drops if it dies.
// Since the last user may die too, the users of later generations keep looking.

#include <array>
#include <atomic>

#include "shm/address.hpp"
#include "shm/mapping.hpp"

namespace lc::shm {

class CommFile {
 public:
  static constexpr uint32_t kGenerations = 8192;

  // The start of the file. Offsets are zero until they are set.
  struct Index {
    struct Generation {
      std::atomic<uint64_t> control;
      std::atomic<uint64_t> blocks;     // Where they begin, until their pages have gone back.
      std::atomic<uint64_t> directory;  // For `latecomer status`.
    };

    alignas(kPageBytes) std::atomic<uint64_t> taken_bytes;  // After the index.
    std::array<Generation, kGenerations> generations;
  };

  // `fd` must outlive this object.
  CommFile(int fd, uint32_t generation);
  CommFile(const CommFile&) = delete;
  ~CommFile();

  uint64_t capacity_bytes() const { return capacity_bytes_; }
  // Zeros that nobody else has been given. Starts on a page, and a long range on a huge one.
  Address take(uint64_t bytes);
  // The same for all who ask in this generation, and for the same size.
  uint64_t control_offset(uint64_t bytes);
  void set_directory(Address address) { own().directory = address.offset; }
  // Returns the pages of earlier generations that have no user left. Cheap to call often.
  void sweep(Time now) {
    if (now >= sweep_due_at_) sweep_due_at_ = give_back(generation_) ? kNever : now + kSweepPeriod;
  }

 private:
  static constexpr Duration kSweepPeriod = std::chrono::milliseconds(500);

  // Of the generations before `end`. Returns whether none has pages left.
  bool give_back(uint32_t end);
  Index& index() { return *reinterpret_cast<Index*>(index_.data()); }
  Index::Generation& own() { return index().generations[generation_]; }
  [[noreturn]] void throw_full() const;
  // Returns the type of lock that stands in the way of a query, or -1 if the call failed.
  int lock(uint32_t generation, int command, short type) const;

  int fd_;
  uint64_t capacity_bytes_;
  uint32_t generation_;
  Time sweep_due_at_{0};
  Mapping index_;
};

}  // namespace lc::shm
