#include "protocol/flow/backlog_limit.hpp"

#include <algorithm>
#include <utility>

namespace lc::protocol {

namespace {
constexpr uint32_t kRefillsToShrink = 64;
}  // namespace

uint64_t BacklogLimit::moving_bytes(Time now, uint64_t backlog_bytes) {
  if (std::exchange(last_bytes_, backlog_bytes) > backlog_bytes || !refused_) moved_ = now;
  stuck_bytes_ = std::min(stuck_bytes_, backlog_bytes);
  if (now >= poll_timeout()) stuck_bytes_ = backlog_bytes;
  return backlog_bytes - stuck_bytes_;
}

bool BacklogLimit::has_room_in_window(Time now, uint64_t backlog_bytes, uint64_t window_bytes) {
  refused_ = moving_bytes(now, backlog_bytes) >= window_bytes;
  return !refused_;
}

bool BacklogLimit::has_room(Time now, uint64_t backlog_bytes, Bounds bounds) {
  limit_bytes_ = std::max(kLeastBytes, std::min(limit_bytes_, bounds.ceiling_bytes));
  const uint64_t left_bytes = moving_bytes(now, backlog_bytes);
  const bool room = left_bytes < std::max(limit_bytes_, bounds.floor_bytes);
  if (std::exchange(refused_, !room) && room) adapt(left_bytes);
  return room;
}

void BacklogLimit::adapt(uint64_t left_bytes) {
  least_left_bytes_ = std::min(least_left_bytes_, left_bytes);
  if (left_bytes == 0) {
    limit_bytes_ += limit_bytes_ / 2;
  } else if (++refills_ == kRefillsToShrink) {
    limit_bytes_ -= std::min(least_left_bytes_ / 2, limit_bytes_ - kLeastBytes);
  } else {
    return;
  }
  refills_ = 0;
  least_left_bytes_ = UINT64_MAX;
}

}  // namespace lc::protocol
