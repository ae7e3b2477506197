#pragma once

// A *landed* operand lies where a stranger can write, so only a private copy of it can be verified.
// A tile holds the part of that copy that is about to be used, and is small enough to stay in the
// first cache. Each byte is read once, and hashed as it is copied, headers like all the rest.

#include <memory_resource>

#include "sum/reduction.hpp"

namespace lc::sum {

class Tile {
 public:
  // Enough for a block of ordinary data. More is taken from `memory` when a block needs it.
  static constexpr size_t kUsualBytes = 3 * kKiB + kCacheLineBytes;

  Tile(ByteView landed, const DigestKey& key, std::pmr::memory_resource* memory)
      : uncopied_(landed), digester_(key), memory_(memory) {}

  // `unread` is the end of what has been copied, and is empty at first. It becomes at least `bytes`
  // long, if the operand has that many left. It may move, and what was read before it is then gone.
  void extend(ByteView& unread, size_t bytes) {
    if (unread.size() < bytes && !is_used_up()) copy_more(unread, bytes - unread.size());
  }
  bool is_used_up() const { return uncopied_.empty(); }

  // Of the whole operand: what has been copied, and then the rest as it lies.
  Checksum finish();

 private:
  void copy_more(ByteView& unread, size_t bytes);

  ByteView uncopied_;
  Digester digester_;
  std::pmr::memory_resource* memory_;
  std::span<std::byte> room_;
};

// What is left of an operand. If it has no tile, all of that is `ready`.
struct Unread {
  ByteView ready;
  Tile* tile = nullptr;

  void want(size_t bytes) {
    if (tile != nullptr) tile->extend(ready, bytes);
  }
  // The next `bytes`, which the operand is known to have.
  ByteView take(size_t bytes) {
    want(bytes);
    const ByteView taken = ready.first(bytes);
    ready = ready.subspan(bytes);
    return taken;
  }
  // Makes the next block of packed doubles ready, if the operand has one.
  void want_packed_block(size_t count);
  bool is_used_up() const { return ready.empty() && (tile == nullptr || tile->is_used_up()); }
};

struct Operands {
  std::span<const Operand> each;
  // One for each, of which the landed ones use theirs. Or none, to verify nothing.
  std::span<Tile> tiles;

  Unread open(size_t i) const {
    return each[i].landed && !tiles.empty() ? Unread{{}, &tiles[i]} : Unread{each[i].bytes};
  }
};

}  // namespace lc::sum
