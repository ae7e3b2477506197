#pragma once

#include "net/transport.hpp"

namespace lc::net {

// A reliable lane to one peer.
struct ChannelId {
  JobRank peer;
  Lane lane;

  bool operator==(const ChannelId&) const = default;
  // For tables and pollers. Always below 2^33.
  uint64_t packed() const { return uint64_t{peer} << 1 | static_cast<uint64_t>(lane); }
  static ChannelId unpack(uint64_t packed) {
    return {static_cast<JobRank>(packed >> 1), static_cast<Lane>(packed & 1)};
  }
};

inline constexpr std::array kReliableLanes{Lane::kControl, Lane::kBulk};

}  // namespace lc::net
