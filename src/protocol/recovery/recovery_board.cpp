#include "protocol/recovery/recovery_board.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace lc::protocol::recovery {

namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);

size_t page_words(uint32_t rank_count) {
  return 1 + ceil_div(max_state_bytes(rank_count), kWordBytes);
}

}  // namespace

size_t RecoveryBoard::bytes_for(uint32_t local_ranks, uint32_t rank_count) {
  const size_t rank_bytes = sizeof(Slot) + 2 * page_words(rank_count) * kWordBytes;
  return round_up(sizeof(Header) + local_ranks * rank_bytes + sizeof(Steps), kCacheLineBytes);
}

RecoveryBoard::RecoveryBoard(std::span<std::byte> memory, uint32_t local_ranks, uint32_t rank_count,
                             uint32_t self)
    : memory_(memory.data()),
      local_ranks_(local_ranks),
      page_words_(page_words(rank_count)),
      self_(self) {
  LC_CHECK(memory.size() >= bytes_for(local_ranks, rank_count));
  LC_CHECK(self < local_ranks);
}

RecoveryBoard::Page RecoveryBoard::page(uint32_t index, uint64_t version) const {
  auto* pages = reinterpret_cast<std::atomic<uint64_t>*>(&slot(0) + local_ranks_);
  return {pages + (2 * index + version % 2) * page_words_, page_words_};
}

// Words are stored with release and loaded with acquire, so a reader that sees any word of a later
// post also sees that the version has moved.
void RecoveryBoard::post(ByteView bytes) {
  LC_CHECK(bytes.size() <= (page_words_ - 1) * kWordBytes);
  const uint64_t next = version(self_) + 1;
  const Page hidden = page(self_, next);
  hidden[0].store(bytes.size(), std::memory_order_release);
  for (size_t at = 0; at < bytes.size(); at += kWordBytes) {
    uint64_t word = 0;
    std::memcpy(&word, &bytes[at], std::min(kWordBytes, bytes.size() - at));
    hidden[1 + at / kWordBytes].store(word, std::memory_order_release);
  }
  slot(self_).version.store(next);
}

uint64_t RecoveryBoard::read(uint32_t index, Bytes& bytes) const {
  for (;;) {
    const uint64_t shown = version(index);
    const Page source = page(index, shown);
    bytes.resize(source[0].load(std::memory_order_acquire));
    for (size_t at = 0; at < bytes.size(); at += kWordBytes) {
      const uint64_t word = source[1 + at / kWordBytes].load(std::memory_order_acquire);
      std::memcpy(&bytes[at], &word, std::min(kWordBytes, bytes.size() - at));
    }
    if (version(index) == shown) return shown;
  }
}

}  // namespace lc::protocol::recovery
