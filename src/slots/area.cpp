#include "slots/area.hpp"

#include "base/cache.hpp"
#include "base/check.hpp"

namespace lc::slots {

namespace {

uint64_t bytes_of_sets(uint64_t set_bytes) {
  return kLongSets * set_bytes + (kSets - kLongSets) * kShortSetBytes;
}

}  // namespace

std::span<const script::Send> OrderRing::push(const script::Head& head, Set set, uint64_t place,
                                              std::span<const script::Send> sends) {
  while (!sends.empty()) {
    if (given_ - known_taken_ == kOrders) known_taken_ = taken_.load();
    if (given_ - known_taken_ == kOrders) break;
    Order& order = orders_[given_ % kOrders];
    order.call = {head.comm, head.operation, set};
    order.send_count = std::min(sends.size(), order.sends.size());
    order.gist = Gist::of(head);
    order.place = place;
    std::ranges::copy(sends.first(order.send_count), order.sends.begin());
    sends = sends.subspan(order.send_count);
    order.serial.store(++given_);
    const Order& next = orders_[given_ % kOrders];
    prefetch_for_writing(&next.sends[1], sizeof next - kCacheLineBytes);
  }
  return sends;
}

uint64_t Area::bytes_for(uint32_t local_ranks, uint64_t set_bytes) {
  return bytes_of_sets(set_bytes) + kSets * kMostStreams * sizeof(Cursor) +
         local_ranks * sizeof(OrderRing);
}

Area::Area(std::span<std::byte> memory, uint32_t local_ranks, uint64_t set_bytes)
    : set_bytes_(set_bytes),
      sets_(memory.first(bytes_of_sets(set_bytes))),
      cursors_(reinterpret_cast<Cursor*>(memory.data() + sets_.size())),
      rings_(reinterpret_cast<OrderRing*>(cursors_ + kSets * kMostStreams), local_ranks) {
  LC_CHECK(memory.size() >= bytes_for(local_ranks, set_bytes) && set_bytes % kCacheLineBytes == 0 &&
           reinterpret_cast<uintptr_t>(memory.data()) % alignof(Order) == 0);
}

}  // namespace lc::slots
