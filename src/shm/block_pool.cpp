#include "shm/block_pool.hpp"

#include <algorithm>
#include <bit>
#include <functional>

#include "base/error.hpp"

namespace lc::shm {

// A sixteenth over a power of two, because the room for partial sums is always just over one.
uint64_t BlockPool::block_bytes(uint64_t bytes) {
  const uint64_t power = std::bit_ceil(std::max(bytes, kPageBytes));
  const auto own_core = [](uint64_t some) { return some + some / 16 / kPageBytes * kPageBytes; };
  return bytes <= own_core(power / 2) && power > kPageBytes ? own_core(power / 2) : own_core(power);
}

bool BlockPool::is_full(Seq over) const {
  return count_ == blocks_.size() &&
         std::ranges::none_of(blocks_, [&](const Block& block) { return block.is_free(over); });
}

BlockPool::Loan BlockPool::lend(CommFile& file, uint64_t bytes, Seq seq, Seq over,
                                uint32_t holders) {
  const uint64_t size = block_bytes(bytes);
  const auto first_free = [&](auto suits) -> uint32_t {
    const auto is_free = [&](const Block& block) {
      return suits(block.bytes, size) && block.is_free(over);
    };
    return std::find_if(blocks_.begin(), blocks_.begin() + count_, is_free) - blocks_.begin();
  };
  uint32_t index = first_free(std::equal_to());
  // With the list full, a larger block will do, or else one makes way for a larger. As sizes
  // double, those that have made way add up to about as much as those in the list, at most.
  if (index == blocks_.size()) index = first_free(std::greater());
  if (index == blocks_.size()) index = first_free(std::less());
  if (index == blocks_.size()) throw Error(LC_ERR_RESOURCE, "too many shared blocks are in use");
  Block& block = blocks_[index];
  const bool is_new = block.bytes < size;
  if (is_new) {
    block.address = file.take(size);
    block.bytes = size;
    count_ = std::max(count_, index + 1);
  }
  block.borrower = seq;
  block.holders.store(holders);
  return {.block = index, .address = block.address, .lacks_pages = is_new};
}

}  // namespace lc::shm
