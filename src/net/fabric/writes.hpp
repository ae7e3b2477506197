#pragma once

// The writes that this process has under way. Each keeps its body until the card has read it.

#include "net/fabric/flow_rules.hpp"
#include "net/fabric/registry.hpp"

namespace lc::net::fabric {

class Link;

class Writes {
 public:
  // Those that have ended are used again, the warmest first.
  struct alignas(kCacheLineBytes) Pending {
    // What its end touches. The card was the last to read the trailer, which is soon used again.
    void prefetch() const {
      __builtin_prefetch(owner.get());
      __builtin_prefetch(until_written.get());
      __builtin_prefetch(pin.get());
      prefetch_for_writing(trailer, kUsualTrailerBytes);
    }

    Link* link = nullptr;
    Owner owner;
    Owner until_written;
    Registry::Pin pin;
    uint32_t body_bytes = 0;
    uint32_t next_free = 0;
    // Registered memory for kMostTrailerBytes.
    std::byte* trailer = nullptr;
    void* trailer_descriptor = nullptr;
  };

  explicit Writes(Registry& registry) : registry_(registry) {}

  // Takes the body's owners, and returns the write's id.
  uint32_t add(Link& link, Body& body) {
    if (first_free_ == pending_.size()) add_slab();
    const uint32_t id = first_free_;
    Pending& pending = pending_[id];
    pending.pin = registry_.pin(body.bytes, body.home, Access::kSource);
    first_free_ = pending.next_free;
    if (first_free_ < pending_.size()) prefetch_for_writing(&pending_[first_free_], sizeof pending);
    pending.link = &link;
    pending.owner = std::move(body.owner);
    pending.until_written = std::move(body.until_written);
    pending.body_bytes = body.bytes.size();
    return id;
  }
  // Valid until the next one is added.
  Pending& operator[](uint32_t id) { return pending_[id]; }
  void remove(uint32_t id) {
    Pending& pending = pending_[id];
    pending.pin.reset();
    pending.until_written.reset();
    pending.owner.reset();
    pending.next_free = std::exchange(first_free_, id);
  }
  // A card may hold a link's writes for ever. Nobody needs what they say any more, so from now on
  // they keep their memory mapped, but not from being used for something else.
  void disown(const Link& link);
  // In case it has gone cold since its last write ended.
  void prefetch_next_trailer() const {
    if (first_free_ < pending_.size())
      prefetch_for_writing(pending_[first_free_].trailer, kUsualTrailerBytes);
  }

 private:
  struct alignas(kCacheLineBytes) Trailer {
    std::array<std::byte, kMostTrailerBytes> bytes;
  };
  struct Slab {
    std::vector<Trailer> trailers;
    Registry::Pin pin;
  };

  void add_slab();

  Registry& registry_;
  uint32_t first_free_ = 0;  // The last free one points beyond all.
  std::vector<Pending> pending_;
  std::vector<Slab> slabs_;
};

}  // namespace lc::net::fabric
