#pragma once

// Everything that the library does only for speed has a name here. An experiment can disable any of
// them, and each counts its uses, so that a test can prove that it has reached one.
// docs/algorithms.md says what they do and what they are worth.

#include <array>
#include <atomic>
#include <string_view>

#include "base/types.hpp"

namespace lc::protocol {

enum class Mechanism : uint8_t {
  kEarlyFolds,
  kDirectFolds,
  kLateRelief,
  kSlowRelief,
  kSumsAhead,
  kJoiningAtRoot,
  kButterfly,
  kStragglerAsRoot,
  kStragglerClaims,
  kTruncation,
  kSlowLinkPacking,
  kZeroPacking,
  kStraightReports,
  kMergedMessages,
  kDomainFolds,
  kIoThreads,
  kStripes,
  kRankTakes,
  kSteppingOut,
  kLatePacking,
};

// In the same order.
inline constexpr auto kMechanismNames = std::to_array<std::string_view>({
    "early-folds",       "direct-folds", "late-relief",       "slow-relief",      "sums-ahead",
    "joining-at-root",   "butterfly",    "straggler-as-root", "straggler-claims", "truncation",
    "slow-link-packing", "zero-packing", "straight-reports",  "merged-messages",  "domain-folds",
    "io-threads",        "stripes",      "rank-takes",        "stepping-out",     "late-packing",
});

// A bit for each Mechanism.
using MechanismSet = uint32_t;
constexpr bool includes(MechanismSet set, Mechanism mechanism) {
  return (set >> static_cast<size_t>(mechanism) & 1) != 0;
}
// From names between commas. Throws if one is unknown.
MechanismSet parse_mechanisms(std::string_view names);

using MechanismUses = std::array<uint64_t, kMechanismNames.size()>;

// One node's switches and counts, which its ranks share. All-zero bytes allow everything.
class Mechanisms {
 public:
  // Before the first operation, and alike on all ranks.
  void disable(MechanismSet set) { disabled_.store(set, std::memory_order_relaxed); }

  bool allows(Mechanism mechanism) const {
    return !includes(disabled_.load(std::memory_order_relaxed), mechanism);
  }
  // Ranks that count at the same instant may lose a use, which is cheaper than a locked addition.
  void count(Mechanism mechanism) {
    std::atomic<uint64_t>& uses = counters_[index(mechanism)].uses;
    uses.store(uses.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  }
  // For a caller that will use it if it may.
  bool try_use(Mechanism mechanism) {
    if (!allows(mechanism)) return false;
    count(mechanism);
    return true;
  }

  MechanismUses uses() const;

 private:
  struct alignas(kCacheLineBytes) Counter {
    std::atomic<uint64_t> uses;
  };

  static size_t index(Mechanism mechanism) { return static_cast<size_t>(mechanism); }

  std::atomic<MechanismSet> disabled_;
  std::array<Counter, kMechanismNames.size()> counters_;
};

}  // namespace lc::protocol
