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

uint32_t BlockPool::find_free(uint64_t size, Seq over) const {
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
  return index;
}

// The lender names the borrower and then looks for holders. A trimmer becomes a holder and then
// looks at the borrower. So one sees the other, and neither waits if that one is paused.
BlockPool::Loan BlockPool::lend(CommFile& file, uint64_t bytes, Seq seq, Seq over,
                                uint32_t holders) {
  const uint64_t size = block_bytes(bytes);
  uint32_t index = 0;
  do {
    index = find_free(size, over);
    blocks_[index].borrower = seq;
  } while (blocks_[index].holders != 0);
  Block& block = blocks_[index];
  if (block.bytes < size) {
    block.address = file.take(size);
    block.bytes = size;
    if (index == count_) count_ = index + 1;
  }
  block.was_given = block.was_given || holders > 0;
  block.may_be_trimmed = !block.was_given;
  if (holders > 0) block.holders += holders;
  return {index, block.address};
}

// A list that is nearly full is left alone: its lender may count on the one block that is free.
void BlockPool::trim(const Region& file, Seq over) {
  for (uint32_t index = 0; index < count_ && count_ <= blocks_.size() / 2; ++index) {
    Block& block = blocks_[index];
    uint32_t none = 0;
    if (!block.may_be_trimmed || !block.is_free(over) ||
        !block.holders.compare_exchange_strong(none, 1))
      continue;
    if (block.borrower <= over && block.may_be_trimmed.exchange(false))
      file.discard(block.address.offset, block.bytes);
    release(index);
  }
}

}  // namespace lc::shm
