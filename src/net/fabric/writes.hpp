#pragma once

// The writes that this process has under way. Each keeps its body until the card has read it.

#include "base/pool.hpp"
#include "net/fabric/flow_rules.hpp"
#include "net/fabric/registry.hpp"

namespace lc::net::fabric {

class Link;

class Writes {
 public:
  struct alignas(kCacheLineBytes) Pending {
    Link* link;
    Card::Write write;
    Body body;
    Registry::Pin pin;
    std::shared_ptr<const void> mapping;  // In place of the body's owner: see disown.
  };
  struct TrailerRoom {
    std::byte* data;
    void* descriptor;
  };

  explicit Writes(Registry& registry) : registry_(registry) {}

  // Valid until the next one is added.
  Pending& add(Link& link, Route to, Body&& body) {
    Registry::Pin pin = registry_.pin(body.bytes, body.home, Access::kSource);
    const Card::Source source{body.bytes, pin->descriptor};
    const uint32_t id =
        pending_.put({&link, {.to = to, .sources = {source}}, std::move(body), std::move(pin)});
    pending_[id].write.id = id;
    return pending_[id];
  }
  Pending& operator[](uint32_t id) { return pending_[id]; }
  void remove(uint32_t id) { pending_.take(id); }
  // A card may hold a link's writes for ever. Nobody needs what they say any more, so from now on
  // they keep their memory mapped, but not from being used for something else.
  void disown(const Link& link) {
    for (uint32_t id = 0; id < pending_.bound(); ++id) {
      Pending& each = pending_[id];
      if (each.link != &link || !each.pin) continue;
      each.body.until_written.reset();
      if (const Home* home = std::exchange(each.body.home, nullptr)) {
        each.mapping = home->mapping.lock();
        each.body.owner.reset();
      }
    }
  }
  // While the engine prepares the next frame. The card was the last to read its trailer's room.
  void prefetch_next() {
    const uint32_t id = pending_.next();
    if (id == pending_.bound() || id / kTrailersInSlab >= slabs_.size()) return;
    prefetch_for_writing(&pending_[id], sizeof(Pending));
    prefetch_for_writing(trailer_room(id).data, kUsualTrailerBytes);
  }

  // Registered memory for kMostTrailerBytes, which is that write's until it is removed.
  TrailerRoom trailer_room(uint32_t id) {
    while (id / kTrailersInSlab >= slabs_.size()) {
      std::vector<Trailer> trailers(kTrailersInSlab);
      Registry::Pin pin =
          registry_.pin(std::as_writable_bytes(std::span(trailers)), nullptr, Access::kSource);
      slabs_.push_back({std::move(trailers), pin->descriptor, std::move(pin)});
    }
    Slab& slab = slabs_[id / kTrailersInSlab];
    return {slab.trailers[id % kTrailersInSlab].bytes.data(), slab.descriptor};
  }

 private:
  static constexpr uint32_t kTrailersInSlab = 128;
  struct alignas(kCacheLineBytes) Trailer {
    std::array<std::byte, kMostTrailerBytes> bytes;
  };
  struct Slab {
    std::vector<Trailer> trailers;
    void* descriptor;
    Registry::Pin pin;
  };

  Registry& registry_;
  Pool<Pending> pending_;
  std::vector<Slab> slabs_;
};

}  // namespace lc::net::fabric
