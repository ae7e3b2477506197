#pragma once

#include "net/transport.hpp"

namespace lc::net {

// A reliable lane to one peer.
struct ChannelId {
  JobRank peer;
  Lane lane;

  bool operator==(const ChannelId&) const = default;
  bool is_bulk() const { return lane != Lane::kControl; }
  // For tables and pollers. Always below 2^35.
  uint64_t packed() const { return uint64_t{peer} << 3 | static_cast<uint64_t>(lane); }
  static ChannelId unpack(uint64_t packed) {
    return {static_cast<JobRank>(packed >> 3), static_cast<Lane>(packed & 7)};
  }
};

inline constexpr std::array kReliableLanes{Lane::kControl, Lane::kBulk, Lane::kBulk2, Lane::kBulk3,
                                           Lane::kBulk4};

}  // namespace lc::net
