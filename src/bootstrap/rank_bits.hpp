#pragma once

#include <tuple>

#include "base/types.hpp"

namespace lc::bootstrap {

// A set of a job's ranks that takes the same room in a message whatever it holds.
class RankBits {
 public:
  RankBits() = default;
  RankBits(uint32_t job_ranks, bool full) : bits_((job_ranks + 7) / 8) {
    for (JobRank rank = 0; full && rank < job_ranks; ++rank) set(rank, true);
  }

  // Does nothing if there is no room for `rank`, which may have come over the network.
  void set(JobRank rank, bool is_in) {
    if (rank / 8 >= bits_.size()) return;
    std::byte& byte = bits_[rank / 8];
    byte = is_in ? byte | mask_of(rank) : byte & ~mask_of(rank);
  }
  bool contains(JobRank rank) const {
    return rank / 8 < bits_.size() && (bits_[rank / 8] & mask_of(rank)) != std::byte{};
  }
  std::vector<JobRank> list() const {
    std::vector<JobRank> ranks;
    for (JobRank rank = 0; rank < 8 * bits_.size(); ++rank) {
      if (contains(rank)) ranks.push_back(rank);
    }
    return ranks;
  }

  auto fields() { return std::tie(bits_); }

 private:
  static std::byte mask_of(JobRank rank) { return std::byte{1} << rank % 8; }

  Bytes bits_;
};

}  // namespace lc::bootstrap
