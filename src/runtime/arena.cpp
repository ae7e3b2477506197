#include "runtime/arena.hpp"

#include <algorithm>
#include <bit>

#include "base/error.hpp"

namespace lc::runtime {

struct Arena::Lease : SharedBlock {
  Lease(std::shared_ptr<Arena> owner, node::Address place, uint64_t size)
      : SharedBlock{{size}, place, owner->memory_->at(place, size).data()},
        arena(std::move(owner)) {}
  Lease(const Lease&) = delete;
  ~Lease() {
    if (free_list) free_list->push_back(address.offset);
  }

  std::shared_ptr<Arena> arena;
  std::vector<uint64_t>* free_list = nullptr;
};

std::shared_ptr<SharedBlock> Arena::view(node::Address address, uint64_t bytes) {
  return std::make_shared<Lease>(shared_from_this(), address, bytes);
}

std::shared_ptr<SharedBlock> Arena::allocate(uint64_t bytes) {
  if (bytes > node::kLargestFileBytes) throw Error(LC_ERR_RESOURCE, "out of shared memory");
  const uint64_t size = std::bit_ceil(std::max<uint64_t>(bytes, kCacheLineBytes));
  FreeList& blocks = free_[std::countr_zero(size)];
  std::vector<uint64_t>& free_list = blocks.offsets;
  if (free_list.empty()) {
    // With room for all its blocks, the list never has to allocate when one comes back.
    free_list.reserve(std::bit_ceil(blocks.count + 1));
    free_list.push_back(carve(size));
    ++blocks.count;
  }
  const node::Address address{node::Address::kBlocks, 0, free_list.back()};
  auto lease = std::make_shared<Lease>(shared_from_this(), address, bytes);
  free_list.pop_back();
  blocks.idle = std::min(blocks.idle, free_list.size());
  blocks.trimmed = std::min(blocks.trimmed, blocks.idle);
  lease->free_list = &free_list;
  return lease;
}

uint64_t Arena::carve(uint64_t size) {
  if (size >= node::kPageBytes) return memory_->file().take(size).offset;
  if (size > page_rest_bytes_) {
    page_end_offset_ = memory_->file().take(node::kPageBytes).offset + node::kPageBytes;
    page_rest_bytes_ = node::kPageBytes;
  }
  page_rest_bytes_ -= size;
  return page_end_offset_ - page_rest_bytes_ - size;
}

void Arena::trim() {
  for (size_t power = std::countr_zero(node::kPageBytes); power < free_.size(); ++power) {
    FreeList& blocks = free_[power];
    for (; blocks.trimmed < blocks.idle; ++blocks.trimmed) {
      memory_->discard({node::Address::kBlocks, 0, blocks.offsets[blocks.trimmed]},
                       uint64_t{1} << power);
    }
    blocks.idle = blocks.offsets.size();
  }
}

}  // namespace lc::runtime
