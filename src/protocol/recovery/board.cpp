#include "protocol/recovery/board.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace lc::protocol::recovery {

namespace {
constexpr size_t kWordBytes = sizeof(uint64_t);
}

size_t Board::bytes_for(uint32_t local_ranks) {
  return round_up(sizeof(Header) + local_ranks * (sizeof(Slot) + 2 * sizeof(Page)),
                  kCacheLineBytes);
}

Board::Board(std::span<std::byte> memory, uint32_t local_ranks, uint32_t self)
    : memory_(memory.data()), local_ranks_(local_ranks), self_(self) {
  LC_CHECK(memory.size() >= bytes_for(local_ranks) && self < local_ranks);
}

// Words are stored with release and loaded with acquire, so a reader that sees any word of a later
// post also sees that the version has moved.
void Board::post(ByteView bytes) {
  LC_CHECK(bytes.size() <= kMaxKnowledgeBytes);
  const uint64_t next = version(self_) + 1;
  Page& hidden = page(self_, next);
  hidden.bytes.store(bytes.size(), std::memory_order_release);
  for (size_t at = 0; at < bytes.size(); at += kWordBytes) {
    uint64_t word = 0;
    std::memcpy(&word, &bytes[at], std::min(kWordBytes, bytes.size() - at));
    hidden.words[at / kWordBytes].store(word, std::memory_order_release);
  }
  slot(self_).version.store(next);
}

uint64_t Board::read(uint32_t index, Bytes& bytes) const {
  for (;;) {
    const uint64_t shown = version(index);
    const Page& source = page(index, shown);
    bytes.resize(source.bytes.load(std::memory_order_acquire));
    for (size_t at = 0; at < bytes.size(); at += kWordBytes) {
      const uint64_t word = source.words[at / kWordBytes].load(std::memory_order_acquire);
      std::memcpy(&bytes[at], &word, std::min(kWordBytes, bytes.size() - at));
    }
    if (version(index) == shown) return shown;
  }
}

}  // namespace lc::protocol::recovery
