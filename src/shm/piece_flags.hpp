#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <optional>

#include "protocol/core/stripe.hpp"

namespace lc::shm {

// A flag for each piece of an operation. They are bits, so that a rank
// that polls for a new one reads only a few words. Each engine has its own, so that it never waits
// for their cache line.
class PieceFlags {
 public:
  static constexpr uint32_t kWordBits = 64;
  // One reader's note of those that it has dealt with.
  using Taken = std::array<uint64_t, protocol::kMaxPieces / kWordBits>;

  void reset(uint32_t pieces) {
    for (Words& words : by_engine_) {
      for (uint32_t word = 0; word * kWordBits < pieces; ++word) {
        if (words[word].load(std::memory_order_relaxed) != 0)
          words[word].store(0, std::memory_order_relaxed);
      }
    }
  }
  // For the ranks of a node without engines.
  void set(uint32_t piece) { by_engine_[0][piece / kWordBits].fetch_or(bit_of(piece)); }
  void set_by(uint32_t engine, uint32_t piece) {
    std::atomic<uint64_t>& word = by_engine_[engine][piece / kWordBits];
    word.store(word.load(std::memory_order_relaxed) | bit_of(piece), std::memory_order_release);
  }
  bool is_set_by(uint32_t engine, uint32_t piece) const {
    return (by_engine_[engine][piece / kWordBits].load() & bit_of(piece)) != 0;
  }
  bool is_set(uint32_t piece) const { return (of_all(piece / kWordBits) & bit_of(piece)) != 0; }

  // The first of `pieces` that is set and has not been taken.
  std::optional<uint32_t> take(uint32_t pieces, Taken& taken) const {
    for (uint32_t word = 0; word * kWordBits < pieces; ++word) {
      const uint64_t fresh = of_all(word) & ~taken[word];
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
  using Words = std::array<std::atomic<uint64_t>, protocol::kMaxPieces / kWordBits>;

  static uint64_t bit_of(uint32_t piece) { return uint64_t{1} << piece % kWordBits; }
  uint64_t of_all(uint32_t word) const {
    uint64_t bits = 0;
    for (const Words& words : by_engine_) bits |= words[word].load();
    return bits;
  }

  std::array<Words, protocol::kMostEngines> by_engine_;
};

}  // namespace lc::shm
