#include "runtime/arena.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace lc::runtime {

namespace {

constexpr uint64_t slab_bytes_for(uint64_t block_bytes) {
  return block_bytes < shm::kPageBytes ? shm::kPageBytes : std::max<uint64_t>(block_bytes, kMiB);
}

}  // namespace

struct Arena::Lease : SharedBlock {
  Lease(Arena& owner, shm::Address place, std::span<std::byte> memory)
      : SharedBlock{{memory.size()}, place, memory.data(), &owner.home_}, arena(owner) {}

  Arena& arena;
  std::optional<uint32_t> slab;  // None for a view.
};

// Every message needs a lease, so those that have been dropped are used again, the warmest first.
// The arena keeps itself alive while any is out.
Ref<Arena::Lease> Arena::lend(shm::Address address, uint64_t bytes) {
  const std::span<std::byte> memory = memory_->at(address, bytes);
  auto* lease = new (leases_.take<Lease>()) Lease(*this, address, memory);
  if (leases_out_++ == 0) self_ = shared_from_this();
  return {lease, take_back};
}

void Arena::take_back(Counted* dropped) noexcept {
  auto* lease = static_cast<Lease*>(dropped);
  Arena& arena = lease->arena;
  if (lease->slab) arena.give_back({lease->address.offset, *lease->slab});
  arena.leases_.give_back(lease);
  if (--arena.leases_out_ == 0) std::exchange(arena.self_, nullptr).reset();
}

Ref<SharedBlock> Arena::view(shm::Address address, uint64_t bytes) { return lend(address, bytes); }

Ref<SharedBlock> Arena::allocate(uint64_t bytes) {
  if (bytes > shm::kLargestFileBytes) throw Error(LC_ERR_RESOURCE, "out of shared memory");
  const uint64_t size = std::bit_ceil(std::max<uint64_t>(bytes, kCacheLineBytes));
  FreeList& list = free_list(size);
  if (list.blocks.empty()) add_slab(size);
  const Block block = list.blocks.back();
  const shm::Address address{shm::Address::kBlocks, 0, block.offset};
  Ref<Lease> lease = lend(address, bytes);
  lease->slab = block.slab;
  ++slabs_[block.slab].blocks_in_use;
  list.blocks.pop_back();
  list.idle = std::min(list.idle, list.blocks.size());
  list.trimmed = std::min(list.trimmed, list.idle);
  return lease;
}

void Arena::give_back(Block block) {
  Slab& slab = slabs_[block.slab];
  --slab.blocks_in_use;
  free_list(slab.block_bytes).blocks.push_back(block);
}

void Arena::add_slab(uint64_t block_bytes) {
  const uint64_t slab_bytes = slab_bytes_for(block_bytes);
  const size_t count = slab_bytes / block_bytes;
  FreeList& list = free_list(block_bytes);
  // With room for all its blocks, the list never has to allocate when one comes back.
  list.blocks.reserve(std::bit_ceil(list.count + count));

  const size_t index = take_spare_slab(slab_bytes).value_or(slabs_.size());
  if (index == slabs_.size()) slabs_.push_back({memory_->file().take(slab_bytes).offset, 0});
  Slab& slab = slabs_[index];
  slab.block_bytes = block_bytes;
  for (size_t i = count; i-- > 0;) list.blocks.push_back({slab.offset + i * block_bytes, index});
  list.count += count;
}

// Each size keeps a slab's worth, so that two which take turns do not pass one back and forth.
std::optional<size_t> Arena::take_spare_slab(uint64_t slab_bytes) {
  const auto spare = std::ranges::find_if(slabs_, [&](const Slab& slab) {
    return slab.blocks_in_use == 0 && slab_bytes_for(slab.block_bytes) == slab_bytes &&
           free_list(slab.block_bytes).blocks.size() * slab.block_bytes >= 2 * slab_bytes;
  });
  if (spare == slabs_.end()) return std::nullopt;

  const size_t index = spare - slabs_.begin();
  FreeList& list = free_list(spare->block_bytes);
  const auto leaves = [index](const Block& block) { return block.slab == index; };
  list.trimmed -= std::ranges::count_if(std::span(list.blocks).first(list.trimmed), leaves);
  list.idle -= std::ranges::count_if(std::span(list.blocks).first(list.idle), leaves);
  list.count -= std::erase_if(list.blocks, leaves);
  return index;
}

void Arena::trim() {
  for (size_t power = std::countr_zero(shm::kPageBytes); power < free_.size(); ++power) {
    FreeList& list = free_[power];
    for (; list.trimmed < list.idle; ++list.trimmed) {
      memory_->discard({shm::Address::kBlocks, 0, list.blocks[list.trimmed].offset},
                       uint64_t{1} << power);
    }
    list.idle = list.blocks.size();
  }
}

}  // namespace lc::runtime
