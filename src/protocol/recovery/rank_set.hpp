#pragma once

#include <optional>

#include "base/wire.hpp"

namespace lc::protocol::recovery {

// The largest communicator for which two arbitrary sets of ranks still fit into one datagram.
inline constexpr uint32_t kMaxRanks = 224 * 1024;

// A set of ranks below kMaxRanks. On the wire it is a list of runs or a bitmap, whichever is
// shorter: one dead rack takes under 10 bytes, and no set of 8,192 ranks takes more than 1,027.
class RankSet {
 public:
  RankSet() = default;
  explicit RankSet(std::span<const Rank> ranks);

  bool contains(Rank rank) const {
    return rank / 64 < words_.size() && (words_[rank / 64] >> rank % 64 & 1) != 0;
  }
  // One more than the highest member.
  Rank bound() const;
  uint32_t size() const;
  std::vector<Rank> ascending() const;

  // Both return whether the set grew.
  bool insert(Rank rank);
  bool insert(const RankSet& others);

  void encode(WireWriter& out) const;
  static std::optional<RankSet> decode(WireReader& in);

  bool operator==(const RankSet&) const = default;

 private:
  std::vector<uint64_t> words_;  // The last is not zero.
};

}  // namespace lc::protocol::recovery
