#include "node/heap.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.hpp"

namespace lc::node {

Heap::Heap(Neighbour& self)
    : region_(self.heap()),
      gaps_{{Neighbour::kHeapStartBytes, kRegionBytes - Neighbour::kHeapStartBytes}} {}

void* Heap::allocate(uint64_t bytes) {
  // Pages are found only when touched, so without this an absurd size would succeed here.
  const uint64_t machine_bytes = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE);
  const uint64_t length = round_up(std::max<uint64_t>(bytes, 1), ::sysconf(_SC_PAGESIZE));
  const std::lock_guard lock(mutex_);
  const auto gap = std::ranges::find_if(gaps_, [&](auto& some) { return some.second >= length; });
  if (bytes > machine_bytes || gap == gaps_.end()) {
    throw Error(LC_ERR_RESOURCE, fmt::format("there is no room for a buffer of {} bytes", bytes));
  }
  const auto [offset, gap_bytes] = *gap;
  std::byte* buffer = region_.at(offset, length).data();
  gaps_.erase(gap);
  if (gap_bytes > length) gaps_.emplace(offset + length, gap_bytes - length);
  buffers_.emplace(buffer, Extent{offset, length});
  return buffer;
}

bool Heap::free(void* buffer) {
  const std::lock_guard lock(mutex_);
  const auto entry = buffers_.extract(static_cast<std::byte*>(buffer));
  if (!entry) return false;
  auto [offset, bytes] = entry.mapped();
  region_.discard(offset, bytes);

  if (const auto next = gaps_.extract(offset + bytes)) bytes += next.mapped();
  const auto gap = gaps_.emplace(offset, bytes).first;
  if (gap == gaps_.begin()) return true;
  const auto previous = std::prev(gap);
  if (previous->first + previous->second == offset) {
    previous->second += bytes;
    gaps_.erase(gap);
  }
  return true;
}

std::optional<uint64_t> Heap::offset_of(ByteView bytes) const {
  const std::lock_guard lock(mutex_);
  const auto after = buffers_.upper_bound(bytes.data());
  if (after == buffers_.begin()) return std::nullopt;
  const auto& [start, extent] = *std::prev(after);
  const uint64_t inside =
      reinterpret_cast<uintptr_t>(bytes.data()) - reinterpret_cast<uintptr_t>(start);
  if (inside + bytes.size() > extent.bytes) return std::nullopt;
  return extent.offset + inside;
}

}  // namespace lc::node
