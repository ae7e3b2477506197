#pragma once

// The frames for one peer that its library has yet to acknowledge, oldest first.

#include <deque>

#include "net/fabric/flow_rules.hpp"
#include "net/fabric/wire.hpp"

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
  static constexpr uint64_t kUnfinished = UINT64_MAX;

  struct Frame {
    ByteView head() const { return ByteView(copied).first(head_bytes); }
    std::span<std::byte> short_body() { return std::span(copied).subspan(head_bytes); }

    FrameId id;
    // That of its last packet or write, once there is one.
    uint64_t last_serial = kUnfinished;
    size_t head_bytes;
    Bytes copied;  // The head, and a short body.
    Body long_body;
    Checksum checksum;  // Of that, as it was given to us.
  };

  // The result stays where it is until it is taken out. It must have been finished by then, unless
  // all are.
  Frame& add(FrameId id, ByteView head, const Body& body, Checksum of_long_body) {
    Frame frame{.id = id, .head_bytes = head.size(), .checksum = of_long_body};
    const bool is_short = is_copied(body.bytes.size());
    const ByteView short_body = is_short ? body.bytes : ByteView();
    frame.copied.resize(head.size() + short_body.size());
    copy_bytes(short_body, copy_bytes(head, frame.copied.data()));
    if (!is_short) frame.long_body = {body.bytes, body.owner};
    return frames_.emplace_back(std::move(frame));
  }
  // All serials up to this have come. Returns whether that has freed any frame.
  bool acknowledge(uint64_t serial) {
    const size_t before = frames_.size();
    while (!empty() && oldest().last_serial <= serial) frames_.pop_front();
    return frames_.size() < before;
  }

  bool empty() const { return frames_.empty(); }
  Frame& oldest() { return frames_.front(); }
  void drop_oldest() { frames_.pop_front(); }
  void clear() { frames_.clear(); }

 private:
  std::deque<Frame> frames_;
};

}  // namespace lc::net::fabric
