#pragma once

// The frames for one peer that its library has yet to acknowledge, oldest first.

#include "base/fifo.hpp"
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

// Its two arrays are used from their starts again whenever it runs empty, and allocate only to
// grow.
class Outbox {
 public:
  static constexpr uint64_t kUnfinished = UINT64_MAX;

  // Counts the frames that were ever added.
  using Index = uint64_t;
  struct alignas(kCacheLineBytes) Frame {
    uint64_t last_serial;  // That of its last packet or write, or kUnfinished.
    Owner owner;           // These three are of a long body, as it was given to us.
    std::span<std::byte> long_body;
    Checksum checksum;
    FrameId id;
    uint64_t position;  // Of its head and its short body, among all bytes that were ever copied.
    uint32_t head_bytes;
    uint32_t short_body_bytes;
  };

  // The frame must have been finished by the time it is taken out, unless all are. The result lasts
  // until the next is added.
  Frame& add(FrameId id, ByteView head, const Body& body, Checksum of_long_body) {
    const bool is_short = is_copied(body.bytes.size());
    const ByteView short_body = is_short ? body.bytes : ByteView();
    const size_t bytes = head.size() + short_body.size();
    if (empty()) start_ = end_;
    if (end_ - start_ + bytes > copied_.size()) make_room(bytes);
    copy_bytes(short_body, copy_bytes(head, copied_.data() + (end_ - start_)));
    frames_.push(Frame{kUnfinished, is_short ? Owner() : body.owner,
                       is_short ? std::span<std::byte>() : body.bytes, of_long_body, id, end_,
                       static_cast<uint32_t>(head.size()),
                       static_cast<uint32_t>(short_body.size())});
    end_ += bytes;
    return frames_.back();
  }
  // All serials up to this have come. Returns whether that has freed any frame.
  bool acknowledge(uint64_t serial) {
    const Index before = oldest_;
    while (!empty() && oldest().last_serial <= serial) drop_oldest();
    return oldest_ != before;
  }

  bool empty() const { return frames_.empty(); }
  Index newest_index() const { return oldest_ + frames_.size() - 1; }
  Frame& operator[](Index index) { return frames_[index - oldest_]; }
  Frame& oldest() { return frames_.front(); }
  // These two last until the next frame is added.
  ByteView copied_of(const Frame& frame) const {
    return ByteView(copied_).subspan(frame.position - start_,
                                     frame.head_bytes + frame.short_body_bytes);
  }
  ByteView head_of(const Frame& frame) const { return copied_of(frame).first(frame.head_bytes); }
  void drop_oldest() {
    frames_.drop_front();
    ++oldest_;
  }
  void clear() {
    while (!empty()) drop_oldest();
  }
  // Gives back what a few very long frames have needed.
  void shrink();

  // An acknowledgement will drop its owner.
  void prefetch_oldest() const {
    if (!empty()) __builtin_prefetch(frames_.front().owner.get());
  }
  void prefetch_next() const {
    frames_.prefetch_next_place();
    const size_t at = empty() ? 0 : end_ - start_;
    if (at + kUsualHeadBytes <= copied_.size()) prefetch_for_writing(&copied_[at], kUsualHeadBytes);
  }

 private:
  static constexpr size_t kUsualHeadBytes = 3 * kCacheLineBytes;

  void make_room(size_t bytes);

  Fifo<Frame> frames_;
  Index oldest_ = 0;
  Bytes copied_;
  uint64_t start_ = 0;  // The positions of the first byte of that, and of the first unused one.
  uint64_t end_ = 0;
};

}  // namespace lc::net::fabric
