#include "net/fabric/outbox.hpp"

#include <bit>

namespace lc::net::fabric {

// At least half is free afterwards, so that bytes are seldom moved.
void Outbox::make_room(size_t bytes) {
  const uint64_t first = empty() ? end_ : oldest().position;
  const size_t kept_bytes = end_ - first;
  if (const size_t wanted = 2 * (kept_bytes + bytes); wanted > copied_.size())
    copied_.resize(std::bit_ceil(wanted));
  std::memmove(copied_.data(), copied_.data() + (first - start_), kept_bytes);
  start_ = first;
}

void Outbox::shrink() {
  constexpr size_t kMostIdleBytes = 64 * kKiB;
  if (empty() && copied_.size() > kMostIdleBytes) copied_ = Bytes();
}

}  // namespace lc::net::fabric
