#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <optional>

#include "protocol/core/operation.hpp"

namespace lc::shm {

// A flag for each piece of an operation, which any thread may set. They are bits, so that a rank
// that polls for a new one reads only a word or two.
class PieceFlags {
 public:
  static constexpr uint32_t kWordBits = 64;
  // One reader's note of those that it has dealt with.
  using Taken = std::array<uint64_t, protocol::kMaxPieces / kWordBits>;

  void reset(uint32_t pieces) {
    for (uint32_t word = 0; word * kWordBits < pieces; ++word)
      words_[word].store(0, std::memory_order_relaxed);
  }
  void set(uint32_t piece) { words_[piece / kWordBits].fetch_or(bit_of(piece)); }
  // Cheaper, for the engine, which is then the only writer.
  void set_alone(uint32_t piece) {
    std::atomic<uint64_t>& word = words_[piece / kWordBits];
    word.store(word.load(std::memory_order_relaxed) | bit_of(piece), std::memory_order_release);
  }
  bool is_set(uint32_t piece) const {
    return (words_[piece / kWordBits].load() & bit_of(piece)) != 0;
  }

  // The first of `pieces` that is set and has not been taken.
  std::optional<uint32_t> take(uint32_t pieces, Taken& taken) const {
    for (uint32_t word = 0; word * kWordBits < pieces; ++word) {
      const uint64_t fresh = words_[word].load() & ~taken[word];
      if (fresh == 0) continue;
      const uint32_t piece = word * kWordBits + std::countr_zero(fresh);
      taken[word] |= bit_of(piece);
      return piece;
    }
    return std::nullopt;
  }
  static bool is_taken(uint32_t piece, const Taken& taken) {
    return (taken[piece / kWordBits] & bit_of(piece)) != 0;
  }

 private:
  static uint64_t bit_of(uint32_t piece) { return uint64_t{1} << piece % kWordBits; }

  std::array<std::atomic<uint64_t>, protocol::kMaxPieces / kWordBits> words_;
};

}  // namespace lc::shm
