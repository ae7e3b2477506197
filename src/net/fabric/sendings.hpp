#pragma once

// A *sending* is the one record of something on its way to a peer. It has either or both of two
// roles, and is used again once it has neither:
//
// - a frame in its link's outbox, until the peer's library has acknowledged it;
// - a write, until the card has read it.
//
// A body that finds a slot at once has one sending for both. Otherwise each of its writes has its
// own. Both ends come long after the record has left the cache, so they need nothing that it points
// to but the link.

#include "net/fabric/flow_rules.hpp"
#include "net/fabric/registry.hpp"
#include "net/fabric/wire.hpp"

namespace lc::net::fabric {

class Link;

struct alignas(kCacheLineBytes) Sending : Card::Scratch {
  static constexpr uint64_t kUnfinished = UINT64_MAX;

  // What the ends of its two roles touch, and what starts them.
  void prefetch_for_end() const { prefetch_lines_for_writing<2>(&bytes[kCacheLineBytes]); }
  void prefetch_for_start() const { prefetch_lines_for_writing<5>(&bytes[kCacheLineBytes]); }
  // A frame's head, and then its short body.
  ByteView copied() const { return {is_spilled ? spilled.data() : room.data(), copied_bytes}; }
  ByteView head() const { return copied().first(head_bytes); }

  Link* link = nullptr;  // These four are of a write. Only that has a link.
  uint32_t trailer = 0;
  uint32_t write_bytes = 0;
  bool is_pinned = false;
  bool is_frame = false;
  bool is_spilled = false;
  bool card_needs_owner = false;
  ReleaseToken until_written;
  Owner owner;
  Sending* next = nullptr;   // In the outbox, or among the free ones.
  uint64_t last_serial = 0;  // That of a frame's last packet or write, or kUnfinished.

  FrameId id = 0;
  std::span<std::byte> long_body;  // These two are as they were given to us.
  Checksum checksum = 0;
  uint32_t head_bytes = 0;
  uint32_t copied_bytes = 0;
  Registry::Entry* source = nullptr;  // Of a write.
  std::array<std::byte, 360> room;
  Bytes spilled;  // In place of that, if it is too small.
  Registry::Pin pin;
};

// All of one process. The warmest is used first, and nothing is allocated but to grow.
class Sendings {
 public:
  // Registered memory for kMostTrailerBytes.
  struct Trailer {
    std::byte* bytes;
    void* descriptor;
  };

  explicit Sendings(Registry& registry);
  Sendings(const Sendings&) = delete;

  // The caller gives a long body's owner to it.
  Sending& begin_frame(FrameId id, ByteView head, std::span<std::byte> body, Checksum of_long) {
    const bool is_short = is_copied(body.size());
    const size_t copied_bytes = head.size() + (is_short ? body.size() : 0);
    Sending& frame = first_free();
    std::byte* room = copied_bytes <= frame.room.size() ? frame.room.data() : spill(copied_bytes);
    take_first_free();
    room = copy_bytes(head, room);
    if (is_short) copy_bytes(body, room);
    frame.is_frame = true;
    frame.last_serial = Sending::kUnfinished;
    frame.id = id;
    frame.long_body = is_short ? std::span<std::byte>() : body;
    frame.checksum = of_long;
    frame.head_bytes = head.size();
    frame.copied_bytes = copied_bytes;
    return frame;
  }
  void end_frame(Sending& frame) noexcept {
    frame.is_frame = false;
    if (frame.is_spilled) unspill(frame);
    let_go(frame);
  }

  // Takes the body's token. If no frame has its owner and is to be the write, it takes that too.
  Sending& begin_write(Link& link, Body& body, Sending* frame) {
    if (free_trailers_.empty()) add_trailers();
    Sending& write = frame != nullptr ? *frame : first_free();
    if (body.home != nullptr) [[likely]] {
      write.source = &registry_.find_source(body.bytes, *body.home);
    } else {
      keep(write, registry_.pin(body.bytes, Access::kSource));
    }
    if (frame == nullptr) {
      take_first_free();
      write.owner = std::move(body.owner);
    }
    write.link = &link;
    write.trailer = free_trailers_.back();
    free_trailers_.pop_back();
    write.write_bytes = body.bytes.size();
    write.card_needs_owner = true;
    write.until_written = std::move(body.until_written);
    return write;
  }
  Trailer trailer_of(const Sending& write) const { return trailer_at(write.trailer); }
  void end_write(Sending& write) noexcept {
    write.link = nullptr;
    free_trailers_.push_back(write.trailer);
    if (std::exchange(write.is_pinned, false)) write.pin.reset();
    write.card_needs_owner = false;
    write.until_written.reset();
    let_go(write);
  }
  // A card may hold a link's writes for ever. Nobody needs what they say any more, so from now on
  // they keep their memory mapped, but not from being used for something else.
  void disown(const Link& link);
  // Gives back what a few very long frames have needed, once they have ceased.
  void tick();

  // The card was the last to read the trailer.
  void prefetch_next(bool is_write) const {
    if (free_ != nullptr) free_->prefetch_for_start();
    if (!is_write || free_trailers_.empty()) return;
    prefetch_lines_for_writing<kUsualTrailerLines>(trailer_at(free_trailers_.back()).bytes);
    registry_.prefetch_next_source();
  }

 private:
  static constexpr uint32_t kTrailersInSlab = 128;
  struct alignas(kCacheLineBytes) TrailerBytes {
    std::array<std::byte, kTrailersInSlab * kMostTrailerBytes> bytes;
  };
  struct TrailerSlab {
    std::unique_ptr<TrailerBytes> memory;
    void* descriptor;
    Registry::Pin pin;
  };

  Sending& first_free() {
    if (free_ == nullptr) add_sendings();
    return *free_;
  }
  void take_first_free() { free_ = std::exchange(free_->next, nullptr); }
  void let_go(Sending& sending) noexcept {
    if (sending.is_frame || sending.card_needs_owner) return;
    sending.owner.reset();
    if (sending.link == nullptr) sending.next = std::exchange(free_, &sending);
  }
  Trailer trailer_at(uint32_t number) const {
    const TrailerSlab& slab = trailers_[number / kTrailersInSlab];
    return {&slab.memory->bytes[number % kTrailersInSlab * kMostTrailerBytes], slab.descriptor};
  }
  static void keep(Sending& write, Registry::Pin pin);
  // Gives the first free one room for so many bytes.
  std::byte* spill(size_t bytes);
  void unspill(Sending& frame) noexcept;
  [[gnu::cold]] void add_sendings();
  [[gnu::cold]] void add_trailers();

  Sending* free_ = nullptr;
  std::vector<uint32_t> free_trailers_;
  std::vector<TrailerSlab> trailers_;
  Registry& registry_;
  std::vector<Bytes> spare_spills_;
  size_t spills_ = 0;         // Spare or not.
  bool has_spilled_ = false;  // Since the last tick.
  std::vector<std::vector<Sending>> slabs_;
};

}  // namespace lc::net::fabric
