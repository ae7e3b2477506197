#include "shm/heap.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "base/error.hpp"

namespace lc::shm {

Heap::Heap(LocalProcess& self, uint64_t shared_bytes, bool (*is_in_use)(ByteView))
    : region_(self.heap()),
      shared_bytes_(shared_bytes),
      capacity_bytes_(self.slots().start()),
      is_in_use_(is_in_use),
      gaps_(LocalProcess::kHeapStartBytes, capacity_bytes_ - LocalProcess::kHeapStartBytes) {}

void* Heap::allocate(uint64_t bytes) {
  // Pages are found only when touched, so without this an absurd size would succeed here.
  const uint64_t machine_bytes = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE);
  const uint64_t length = round_up(std::max<uint64_t>(bytes, 1), ::sysconf(_SC_PAGESIZE));
  const std::lock_guard change(change_mutex_);
  const std::lock_guard lock(mutex_);
  std::erase_if(freed_, [&](std::byte* data) { return reclaim_unless_in_use(data); });
  const std::optional<uint64_t> gap = gaps_.find(length);
  if (bytes > machine_bytes || !gap) {
    const bool limited = bytes <= machine_bytes && file_bytes(region_.fd()) < kLargestFileBytes;
    throw Error(LC_ERR_RESOURCE,
                fmt::format("there is no room for a buffer of {} bytes{}", bytes,
                            limited ? " within the limit on file size (ulimit -f)" : ""));
  }
  const uint64_t offset = *gap;
  Buffer buffer{offset, length};
  if (length > region_.window_bytes()) buffer.own_mapping = Mapping(region_.fd(), offset, length);
  std::byte* data =
      buffer.own_mapping.size() > 0 ? buffer.own_mapping.data() : region_.at(offset, length).data();
  buffers_.emplace(data, std::move(buffer));
  gaps_.take(offset, length);
  return data;
}

bool Heap::free(void* buffer) {
  const std::lock_guard change(change_mutex_);
  const std::lock_guard lock(mutex_);
  auto* data = static_cast<std::byte*>(buffer);
  if (!buffers_.contains(data) || freed_.contains(data)) return false;
  if (!reclaim_unless_in_use(data)) freed_.insert(data);
  return true;
}

bool Heap::reclaim_unless_in_use(std::byte* data) {
  const auto entry = buffers_.find(data);
  if (is_in_use_({data, entry->second.bytes})) return false;
  gaps_.add(entry->second.offset, entry->second.bytes);
  buffers_.erase(entry);
  return true;
}

std::optional<uint64_t> Heap::offset_of(ByteView bytes) const {
  const std::lock_guard lock(mutex_);
  const auto after = buffers_.upper_bound(bytes.data());
  if (after == buffers_.begin()) return std::nullopt;
  const auto& [start, buffer] = *std::prev(after);
  const uint64_t inside =
      reinterpret_cast<uintptr_t>(bytes.data()) - reinterpret_cast<uintptr_t>(start);
  const uint64_t end = inside + bytes.size();
  if (end > buffer.bytes || buffer.offset + end > shared_bytes_) return std::nullopt;
  return buffer.offset + inside;
}

void Heap::copy_for_child() noexcept {
  change_mutex_.lock();
  for (auto& [data, buffer] : buffers_) {
    buffer.copy_for_child = copy_of(data, buffer);
    buffer.own_mapping.before_fork();
  }
}

void Heap::before_fork() noexcept {
  mutex_.lock();
  region_.before_fork();
}

// Pages that were never touched are skipped: reading them would allocate them.
Mapping Heap::copy_of(const std::byte* data, const Buffer& buffer) const {
  Mapping copy = Mapping::anonymous(buffer.bytes);
  const auto seek = [&](uint64_t from, int what) -> uint64_t {
    // The search for a hole runs on through the buffers that follow.
    if (buffer.bytes < kMiB) return what == SEEK_DATA ? from : buffer.bytes;
    const off_t found = ::lseek(region_.fd(), buffer.offset + from, what);
    return found < 0 ? buffer.bytes : std::min(found - buffer.offset, buffer.bytes);
  };
  for (uint64_t first = seek(0, SEEK_DATA); first < copy.size();) {
    const uint64_t end = seek(first, SEEK_HOLE);
    std::memcpy(copy.data() + first, data + first, end - first);
    first = seek(end, SEEK_DATA);
  }
  return copy;
}

void Heap::after_fork(bool in_child) noexcept {
  if (in_child) {
    for (const auto& [data, buffer] : buffers_) require_unused_in_child({data, buffer.bytes});
  }
  region_.after_fork(in_child);
  for (auto& [data, buffer] : buffers_) {
    if (in_child) {
      buffer.own_mapping.reserve_in_child();
      buffer.copy_for_child.move_to(data);
    }
    buffer.copy_for_child = {};
  }
  mutex_.unlock();
  change_mutex_.unlock();
}

}  // namespace lc::shm
