#pragma once

// How many sends take as long as one hop, which is the best radix for the agreement's trees
// (commit/agreement_tree.hpp). Each new radix opens new connections, so a figure counts only once
// many commits in a row have brought it.

#include <algorithm>
#include <cstdint>
#include <utility>

namespace lc::protocol {

class HopLength {
 public:
  // Wider trees gained little where they were tried: see journal/one-tree.md.
  static constexpr uint8_t kMostSends = 6;
  static constexpr uint32_t kCommitsToChange = 32;

  // As in Observation. Returns whether `sends` has changed.
  bool observe(uint64_t sends) {
    if (sends == 0) return false;
    const uint8_t seen = std::clamp<uint64_t>(sends, 2, kMostSends);
    run_ = std::exchange(latest_, seen) == seen ? run_ + 1 : 1;
    return run_ == kCommitsToChange && std::exchange(sends_, seen) != seen;
  }
  uint8_t sends() const { return sends_; }

 private:
  uint8_t sends_ = kMostSends;
  uint8_t latest_ = 0;
  uint32_t run_ = 0;
};

}  // namespace lc::protocol
