#include "sum/tile.hpp"

#include <utility>

#include "sum/packed_block.hpp"

namespace lc::sum {

// What is unread moves to just before the start of a line, so that no store of the copy is split.
void Tile::copy_more(ByteView& unread, size_t bytes) {
  const ByteView next =
      uncopied_.first(std::min<size_t>(uncopied_.size(), round_up(bytes, kDigestUnitBytes)));
  uncopied_ = uncopied_.subspan(next.size());
  const size_t start = round_up(unread.size(), kCacheLineBytes);
  if (start + next.size() > room_.size()) {
    const size_t most = start + next.size() + uncopied_.size();
    const size_t size =
        std::clamp(std::max(2 * room_.size(), kUsualBytes), start + next.size(), most);
    room_ = {static_cast<std::byte*>(memory_->allocate(size, kCacheLineBytes)), size};
  }
  std::byte* const first = room_.data() + start - unread.size();
  if (!unread.empty()) std::memmove(first, unread.data(), unread.size());
  digester_.copy(next, room_.data() + start, uncopied_.size());
  unread = {first, unread.size() + next.size()};
}

Checksum Tile::finish() {
  digester_.add(std::exchange(uncopied_, {}));
  return digester_.finish();
}

void Unread::want_packed_block(size_t count) {
  want(PackedBlock::kHeaderBytes);
  if (tile == nullptr || ready.size() < PackedBlock::kHeaderBytes) return;
  want(PackedBlock::read(ready.data()).most_bytes(count) + PackedBlock::kHeaderBytes);
}

}  // namespace lc::sum
