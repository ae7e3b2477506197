#include "runtime/slot_pool.hpp"

#include "net/fabric/flow_rules.hpp"

namespace lc::runtime {

namespace {
using net::fabric::kSlotBytes;
// They are registered together.
constexpr uint32_t kSlotsInSlab = 32;
}  // namespace

template <typename Item>
struct SlotPool::InSlot {
  using value_type = Item;  // NOLINT(readability-identifier-naming): as the standard requires.

  explicit InSlot(Slot* lent) : slot(lent) {}
  template <typename Other>
  explicit InSlot(const InSlot<Other>& other) : slot(other.slot) {}
  bool operator==(const InSlot&) const = default;

  Item* allocate(size_t /*one*/) {
    static_assert(sizeof(Item) <= sizeof slot->room);
    return reinterpret_cast<Item*>(slot->room.data());
  }
  void deallocate(Item* /*item*/, size_t /*one*/) { slot->pool->free_.push_back(slot); }

  Slot* slot;
};

net::Body SlotPool::lend_slot() {
  if (free_.empty() && !exhausted_) grow();
  if (free_.empty()) return {};
  Slot* slot = free_.back();
  free_.pop_back();
  return body_of(std::allocate_shared<SharedBlock>(
      InSlot<SharedBlock>(slot), SharedBlock{{kSlotBytes}, slot->address, slot->data, slot->home}));
}

// Slots only save time, so a heap that has no room for them is no error.
void SlotPool::grow() {
  const auto slab = slots_.size() + kSlotsInSlab <= net::fabric::kMostSlots
                        ? heap_.reserve(kSlotsInSlab * kSlotBytes)
                        : std::nullopt;
  exhausted_ = !slab;
  if (exhausted_) return;
  // With room for all, the list never has to allocate when one comes back.
  free_.reserve(net::fabric::kMostSlots);
  const net::Home& home = homes_.emplace_back(mapped_, slab->bytes);
  for (uint64_t at = 0; at < slab->bytes.size(); at += kSlotBytes) {
    const shm::Address address{shm::Address::kHeap, 0, slab->offset + at};
    free_.push_back(&slots_.emplace_back(Slot{{}, address, &slab->bytes[at], &home, this}));
  }
}

}  // namespace lc::runtime
