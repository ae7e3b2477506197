#include "runtime/slot_pool.hpp"

namespace lc::runtime {

struct SlotPool::Loan : SharedBlock {
  Loan(SlotPool& owner, uint32_t number, const SharedBlock& block)
      : SharedBlock(block), pool(owner), slot(number) {}
  Loan(const Loan&) = delete;
  ~Loan() {
    if (!forfeited) pool.free_slots.push_back(slot);
  }

  SlotPool& pool;
  uint32_t slot;
  mutable bool forfeited = false;
};

// Slots only save time, so a heap that has no room for them is no error.
std::span<std::byte> SlotPool::add_slab() {
  const std::optional<shm::Heap::Reserved> slab = heap_.reserve(kSlotsInSlab * kSlotBytes);
  if (!slab) return {};
  slab_offsets_.push_back(slab->offset);
  return slab->bytes;
}

net::Body SlotPool::lend(uint32_t slot, std::span<std::byte> body) {
  const uint64_t offset = slab_offsets_[slot / kSlotsInSlab] + slot % kSlotsInSlab * kSlotBytes;
  const SharedBlock block{{body.size()}, {shm::Address::kHeap, 0, offset}, body.data(), &home_};
  return body_of(std::allocate_shared<Loan>(SpareAllocator<Loan>(loans_), *this, slot, block));
}

void SlotPool::forfeit(const protocol::Payload& payload) const {
  const SharedBlock& block = SharedBlock::of(payload);
  if (has_lent(block)) static_cast<const Loan&>(block).forfeited = true;
}

}  // namespace lc::runtime
