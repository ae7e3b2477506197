#pragma once

// The frames for one peer that its library has yet to acknowledge, oldest first.

#include "net/fabric/sendings.hpp"

namespace lc::net::fabric {

// Names the frames for one peer, whichever way they go.
class FrameIds {
 public:
  FrameId next(bool has_body) const { return frame_id(counts_[has_body] + 1, has_body); }
  // For one without a body, only once it is sure to be sent, since the peer waits for each.
  void use(FrameId id) { ++counts_[has_body(id)]; }

 private:
  std::array<uint64_t, 2> counts_{};
};

class Outbox {
 public:
  explicit Outbox(Sendings& sendings) : sendings_(sendings) {}
  Outbox(const Outbox&) = delete;

  // As in Sendings. The frame must have been finished by the time it is taken out, unless all are.
  Sending& add(FrameId id, ByteView head, std::span<std::byte> body, Checksum of_long_body) {
    Sending& frame = sendings_.begin_frame(id, head, body, of_long_body);
    (empty() ? oldest_ : newest_->next) = &frame;
    return *(newest_ = &frame);
  }
  // All serials up to this have come. Returns whether that has freed any frame.
  bool acknowledge(uint64_t serial) {
    const Sending* before = oldest_;
    while (!empty() && oldest_->last_serial <= serial) drop_oldest();
    return oldest_ != before;
  }

  bool empty() const { return oldest_ == nullptr; }
  const Sending& oldest() const { return *oldest_; }
  void drop_oldest() { sendings_.end_frame(*std::exchange(oldest_, oldest_->next)); }
  void clear() {
    while (!empty()) drop_oldest();
  }

  // For an acknowledgement. The second waits for what the first has asked for.
  void prefetch_oldest() const {
    if (!empty()) oldest_->prefetch_for_end();
  }
  void prefetch_beyond_oldest() const {
    if (empty()) return;
    if (oldest_->owner) prefetch_lines_for_writing<2>(oldest_->owner.get());
    if (oldest_->next != nullptr) oldest_->next->prefetch_for_end();
  }

 private:
  Sendings& sendings_;
  Sending* oldest_ = nullptr;
  Sending* newest_ = nullptr;
};

}  // namespace lc::net::fabric
