#include "node/comm_file.hpp"

#include <fmt/format.h>

#include "base/error.hpp"
#include "node/region.hpp"

namespace lc::node {

CommFile::CommFile(int fd, uint32_t generation)
    : capacity_bytes_(file_bytes(fd)), generation_(generation), index_(fd, 0, sizeof(Index)) {
  if (capacity_bytes_ < sizeof(Index)) throw_full();
  if (generation >= kGenerations)
    throw Error(LC_ERR_RESOURCE, "this communicator has been shrunk too often; duplicate it first");
}

Address CommFile::take(uint64_t bytes) {
  const uint64_t room_bytes = capacity_bytes_ - sizeof(Index);
  if (bytes > room_bytes) throw_full();
  const uint64_t length = round_up(bytes, kPageBytes);
  uint64_t taken = index().taken_bytes.load();
  do {
    if (taken + length > room_bytes) throw_full();
  } while (!index().taken_bytes.compare_exchange_weak(taken, taken + length));
  return {Address::kBlocks, 0, sizeof(Index) + taken};
}

uint64_t CommFile::control_offset(uint64_t bytes) {
  uint64_t offset = own().control.load();
  if (offset != 0) return offset;
  const uint64_t taken = take(bytes).offset;
  return own().control.compare_exchange_strong(offset, taken) ? taken : offset;
}

void CommFile::throw_full() const {
  if (capacity_bytes_ == kLargestFileBytes) throw Error(LC_ERR_RESOURCE, "out of shared memory");
  throw Error(LC_ERR_RESOURCE,
              fmt::format("the communicator's shared memory has reached the limit on file size "
                          "(ulimit -f) of {} MiB",
                          capacity_bytes_ / kMiB));
}

}  // namespace lc::node
