#include "node/block_pool.hpp"

#include <algorithm>
#include <bit>

#include "base/error.hpp"
#include "node/region.hpp"

namespace lc::node {

BlockPool::Loan BlockPool::lend(uint64_t bytes, Seq seq, Seq over, uint32_t holders) {
  const uint64_t size = std::bit_ceil(std::max(bytes, kPageBytes));
  const auto is_free = [&](const Block& block) {
    return block.bytes == size && block.borrower <= over && block.holders.load() == 0;
  };
  const uint32_t index =
      std::find_if(blocks_.begin(), blocks_.begin() + count_, is_free) - blocks_.begin();
  if (index == blocks_.size()) {
    throw Error(LC_ERR_RESOURCE, "too many shared results are held; pass some to lc_release");
  }
  Block& block = blocks_[index];
  if (index == count_) {
    if (size > kRegionBytes - end_offset_) throw Error(LC_ERR_RESOURCE, "out of shared memory");
    block.offset = end_offset_;
    block.bytes = size;
    end_offset_ += size;
    ++count_;
  }
  block.borrower = seq;
  block.holders.store(holders);
  return {index, block.offset};
}

}  // namespace lc::node
