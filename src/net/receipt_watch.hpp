#pragma once

// Notices bytes that some kernel has acknowledged but that never reach the peer, as when a proxy on
// the way is stuck.
//
// If data has left this machine and its frames stay unacknowledged, the peer is asked by datagram
// for a *receipt*. It gives one only while it runs and has read all that has come. So two receipts
// for the same number of bytes show that nothing arrives, and a paused peer or a slow path never
// do.

#include <algorithm>
#include <optional>
#include <utility>

#include "net/stall_clock.hpp"

namespace lc::net {

struct Receipt {
  uint64_t frames = 0;  // Of the stream.
  uint64_t bytes = 0;   // Of its present connection.
};

class ReceiptWatch {
 public:
  // At each check, with counts of frames. `handed_over`: this machine has done what it can.
  void observe(Time now, uint64_t sent, uint64_t acknowledged, bool handed_over) {
    const bool had_waited = waiting_;
    confirmed_ = std::max(confirmed_, acknowledged);
    waiting_ = handed_over && confirmed_ < sent;
    const bool moved = std::exchange(observed_, confirmed_) != confirmed_;
    if (had_waited && waiting_ && !moved) return;
    moved_at_ = now;
    ask_at_ = now + kPatience;
    first_.reset();
    stuck_ = false;
  }
  bool waiting() const { return waiting_; }
  bool stuck() const { return stuck_; }
  Time moved_at() const { return moved_at_; }

  // Whether to ask now. A peer that does not answer is asked less and less often.
  bool begin_asking(Time now) {
    if (!waiting_ || now < ask_at_) return false;
    ask_at_ = now + std::min((now - std::max(moved_at_, answered_at_)) / 4, kLongestPeriod);
    return true;
  }

  void handle_receipt(Time asked_at, Receipt receipt, Time now) {
    confirmed_ = std::max(confirmed_, receipt.frames);
    if (asked_at < moved_at_) return;
    answered_at_ = ask_at_ = now;
    if (first_ && first_->bytes == receipt.bytes) {
      stuck_ |= asked_at - first_->at >= kPatience;
      return;
    }
    if (first_) moved_at_ = asked_at;
    first_ = {receipt.bytes, now};
    stuck_ = false;
  }

 private:
  static constexpr Duration kPatience = kStallCheckPeriod * 3 / 2;  // Two checks.
  static constexpr Duration kLongestPeriod = 10 * kStallCheckPeriod;

  struct Reading {
    uint64_t bytes;
    Time at;
  };

  uint64_t confirmed_ = 0;
  uint64_t observed_ = 0;
  bool waiting_ = false;
  bool stuck_ = false;
  Time moved_at_{};
  Time ask_at_{};
  Time answered_at_{};
  std::optional<Reading> first_;  // With the latest number of bytes.
};

}  // namespace lc::net
