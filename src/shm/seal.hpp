#pragma once

#include "base/checksum.hpp"

namespace lc::shm {

// All that an engine needs to know of a payload's bytes in order to send them. The rank that has
// just written them finds it out in a fraction of the time that another core would need.
struct Seal {
  Checksum digest = kNoChecksum;
  bool mostly_zeros = false;  // As in sum::seem_mostly_zeros.
  uint32_t seq = 0;           // In a slot, the low bits of its operation's.

  Seal of(Seq operation) const { return {digest, mostly_zeros, static_cast<uint32_t>(operation)}; }
  explicit operator bool() const { return digest != kNoChecksum; }
};

}  // namespace lc::shm
