#include "slots/area.hpp"

#include "base/check.hpp"

namespace lc::slots {

std::span<const script::Send> OrderRing::push(const script::Head& head, uint64_t place,
                                              std::span<const script::Send> sends) {
  for (uint64_t given = given_.load(); !sends.empty() && given - taken_.load() < kOrders;) {
    Order& order = orders_[given % kOrders];
    order.head = head;
    order.place = place;
    order.send_count = std::min(sends.size(), order.sends.size());
    std::ranges::copy(sends.first(order.send_count), order.sends.begin());
    sends = sends.subspan(order.send_count);
    given_.store(++given);
  }
  return sends;
}

uint64_t Area::bytes_for(uint32_t local_ranks, uint64_t set_bytes) {
  return kSets * (set_bytes + kMostStreams * sizeof(Cursor)) + local_ranks * sizeof(OrderRing);
}

Area::Area(std::span<std::byte> memory, uint32_t local_ranks, uint64_t set_bytes)
    : sets_(memory.first(kSets * set_bytes)),
      cursors_(reinterpret_cast<Cursor*>(memory.data() + sets_.size())),
      rings_(reinterpret_cast<OrderRing*>(cursors_ + kSets * kMostStreams), local_ranks) {
  LC_CHECK(memory.size() >= bytes_for(local_ranks, set_bytes) && set_bytes % kCacheLineBytes == 0);
}

}  // namespace lc::slots
