#include "shm/comm_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/error.hpp"
#include "shm/region.hpp"

namespace lc::shm {

CommFile::CommFile(int fd, uint32_t generation)
    : fd_(fd),
      capacity_bytes_(file_bytes(fd)),
      generation_(generation),
      index_(fd, 0, sizeof(Index)) {
  if (capacity_bytes_ < sizeof(Index)) throw_full();
  if (generation >= kGenerations)
    throw Error(LC_ERR_RESOURCE, "this communicator has been shrunk too often; duplicate it first");
  if (lock(generation_, F_OFD_SETLK, F_RDLCK) < 0)
    throw_errno(LC_ERR_RESOURCE, "lock shared memory");
}

CommFile::~CommFile() {
  lock(generation_, F_OFD_SETLK, F_UNLCK);
  give_back(std::min(generation_ + 1, kGenerations - 1));
}

// The control area stays, for a rank that comes to its generation late, and finds it frozen.
bool CommFile::give_back(uint32_t end) {
  bool all = true;
  for (uint32_t old = 0; old < end; ++old) {
    std::atomic<uint64_t>& blocks = index().generations[old].blocks;
    const uint64_t from = blocks.load();
    const uint64_t to = index().generations[old + 1].control.load();
    if (from == 0 || to <= from) continue;
    // Unlike F_OFD_GETLK, this also sees the locks taken through the same descriptor.
    if (lock(old, F_GETLK, F_WRLCK) != F_UNLCK) {
      all = false;
      continue;
    }
    ::fallocate(fd_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, from, to - from);
    blocks = 0;
  }
  return all;
}

int CommFile::lock(uint32_t generation, int command, short type) const {
  struct flock range = {.l_type = type, .l_whence = SEEK_SET, .l_start = generation, .l_len = 1};
  return ::fcntl(fd_, command, &range) == 0 ? range.l_type : -1;
}

Address CommFile::take(uint64_t bytes) {
  const uint64_t room_bytes = capacity_bytes_ - sizeof(Index);
  if (bytes > room_bytes) throw_full();
  const uint64_t length = round_up(bytes, kPageBytes);
  const bool aligns = length >= kHugePageBytes && capacity_bytes_ == kLargestFileBytes;
  uint64_t taken = index().taken_bytes.load();
  uint64_t first = 0;
  do {
    first = round_up(sizeof(Index) + taken, aligns ? kHugePageBytes : 1) - sizeof(Index);
    if (first + length > room_bytes) throw_full();
  } while (!index().taken_bytes.compare_exchange_weak(taken, first + length));
  return {Address::kBlocks, 0, sizeof(Index) + first};
}

uint64_t CommFile::control_offset(uint64_t bytes) {
  uint64_t offset = own().control.load();
  if (offset == 0) {
    const uint64_t taken = take(bytes).offset;
    if (own().control.compare_exchange_strong(offset, taken)) offset = taken;
  }
  own().blocks = offset + round_up(bytes, kPageBytes);
  return offset;
}

void CommFile::throw_full() const {
  if (capacity_bytes_ == kLargestFileBytes) throw Error(LC_ERR_RESOURCE, "out of shared memory");
  throw Error(LC_ERR_RESOURCE,
              fmt::format("the communicator's shared memory has reached the limit on file size "
                          "(ulimit -f) of {} MiB",
                          capacity_bytes_ / kMiB));
}

}  // namespace lc::shm
