#pragma once

// Places the halo blocks that a node's ranks send to one other node side by side, so that they can
// leave as one message without another copy (protocol/schedule/halo_exchange.hpp).
//
// Each team has one area for this, cut into *bundles*. Each belongs to one operation and one
// destination, and is free again once that operation is over. A rank claims room for a block with
// one compare-and-swap, so it never waits for another. If there is no room, it keeps the block in
// memory of its own. May live in shared memory, and is zero at first.

#include <array>
#include <atomic>
#include <optional>

#include "protocol/schedule/halo_exchange.hpp"

namespace lc::engine {

class HaloBundles {
  static constexpr uint32_t kBundles = 32;

 public:
  static constexpr uint64_t kAreaBytes = kBundles * protocol::kHaloBundleBytes;

  // Returns an offset in the area. Operations up to `over` need their bundles no longer.
  std::optional<uint64_t> claim(Seq seq, Seq over, NodeId to, uint64_t bytes) {
    if (bytes > protocol::kHaloBundleBytes / 2) return std::nullopt;
    const auto lines = static_cast<uint16_t>(ceil_div(bytes, kCacheLineBytes));
    const Bundle fresh{static_cast<uint32_t>(seq), static_cast<uint16_t>(to), 0};
    for (uint32_t i = 0; i < kBundles; ++i) {
      for (Bundle seen = bundles_[i].load();;) {
        const bool is_free = static_cast<int32_t>(seen.seq - static_cast<uint32_t>(over)) <= 0;
        Bundle next = is_free ? fresh : seen;
        const uint64_t offset = next.lines * kCacheLineBytes;
        if (next.seq != fresh.seq || next.to != fresh.to) break;
        if (offset + bytes > protocol::kHaloBundleBytes) break;
        next.lines += lines;
        if (bundles_[i].compare_exchange_strong(seen, next))
          return i * protocol::kHaloBundleBytes + offset;
      }
    }
    return std::nullopt;
  }

 private:
  // The first two may wrap around. A bundle is then passed over, or shared, which only costs time.
  struct alignas(uint64_t) Bundle {
    uint32_t seq;
    uint16_t to;
    uint16_t lines;  // That are claimed.
  };

  std::array<std::atomic<Bundle>, kBundles> bundles_;
};

}  // namespace lc::engine
