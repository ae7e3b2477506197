#pragma once

#include <optional>

#include "base/wire.hpp"

namespace lc::protocol::recovery {

inline constexpr uint32_t kMaxRanks = 1 << 20;

// A set of ranks below kMaxRanks, kept as *runs* of consecutive ones. On the wire it is those or a
// bitmap, whichever is shorter: one dead rack takes under 10 bytes, and no set of 8,192 ranks takes
// more than 1,027.
class RankSet {
 public:
  // Two sets of this length fit into one datagram. That is enough for any set of 229,376 ranks, and
  // for any of kMostRuns.
  static constexpr size_t kMostBytes = 28 * kKiB;
  static constexpr size_t kMostRuns = 10'000;

  RankSet() = default;
  explicit RankSet(std::span<const Rank> ranks);

  bool contains(Rank rank) const { return contains_any(rank, rank + 1); }
  bool contains_any(Rank first, Rank end) const;
  // One more than the highest member.
  Rank bound() const { return runs_.empty() ? 0 : runs_.back().end; }
  uint32_t size() const;
  size_t run_count() const { return runs_.size(); }
  std::vector<Rank> ascending() const;
  // Up to `count` runs, with that of `rank` in their middle. The first run follows the last.
  RankSet around(Rank rank, size_t count) const;

  // Both return whether the set grew.
  bool insert(Rank rank);
  bool insert(const RankSet& others);

  bool can_be_encoded() const { return bound() <= 8 * kMostBytes || run_count() <= kMostRuns; }
  void encode(WireWriter& out) const;
  static std::optional<RankSet> decode(WireReader& in);

  bool operator==(const RankSet&) const = default;

 private:
  struct Run {
    Rank first;
    Rank end;

    bool operator==(const Run&) const = default;
  };

  // It must not begin before the last run does.
  void append(Run run);
  void append_bitmap(ByteView bitmap);
  Bytes as_lengths() const;
  Bytes as_bitmap() const;

  std::vector<Run> runs_;  // Ascending. None is empty, and no two touch.
};

}  // namespace lc::protocol::recovery
