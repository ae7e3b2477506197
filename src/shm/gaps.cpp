#include "shm/gaps.hpp"

namespace lc::shm {

std::optional<uint64_t> Gaps::find(uint64_t bytes) const {
  const auto gap = by_length_.lower_bound({bytes, 0});
  return gap == by_length_.end() ? std::nullopt : std::optional(gap->second);
}

void Gaps::take(uint64_t offset, uint64_t bytes) noexcept {
  const auto gap = by_offset_.find(offset);
  const uint64_t rest = gap->second - bytes;
  Entries entries = remove(gap);
  if (rest > 0) insert(std::move(entries), offset + bytes, rest);
}

void Gaps::add(uint64_t offset, uint64_t bytes) {
  Entries entries{ByOffset{{offset, bytes}}.extract(offset),
                  ByLength{{bytes, offset}}.extract({bytes, offset})};
  if (const auto next = by_offset_.find(offset + bytes); next != by_offset_.end()) {
    bytes += next->second;
    remove(next);
  }
  if (auto previous = by_offset_.lower_bound(offset); previous != by_offset_.begin()) {
    --previous;
    if (previous->first + previous->second == offset) {
      offset = previous->first;
      bytes += previous->second;
      remove(previous);
    }
  }
  insert(std::move(entries), offset, bytes);
}

Gaps::Entries Gaps::remove(ByOffset::const_iterator gap) noexcept {
  const std::pair key{gap->second, gap->first};
  return {by_offset_.extract(gap), by_length_.extract(key)};
}

void Gaps::insert(Entries entries, uint64_t offset, uint64_t bytes) noexcept {
  entries.by_offset.key() = offset;
  entries.by_offset.mapped() = bytes;
  entries.by_length.value() = {bytes, offset};
  by_offset_.insert(std::move(entries.by_offset));
  by_length_.insert(std::move(entries.by_length));
}

}  // namespace lc::shm
