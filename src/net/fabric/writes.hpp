#pragma once

// The writes that this process has under way. Each keeps its body until the card has read it.

#include "base/pool.hpp"
#include "net/fabric/flow_rules.hpp"
#include "net/fabric/registry.hpp"

namespace lc::net::fabric {

class Link;

class Writes {
 public:
  struct Pending {
    Link* link;
    Card::Write write;
    Body body;
    Registry::Pin pin;
  };
  struct TrailerRoom {
    std::byte* data;
    void* descriptor;
  };

  explicit Writes(Registry& registry) : registry_(registry) {}

  // Valid until the next one is added.
  Pending& add(Link& link, Route to, Target target, Body&& body) {
    Registry::Pin pin = registry_.pin(body.bytes, body.home, Access::kSource);
    const Card::Source source{body.bytes, pin->descriptor};
    const uint32_t id = pending_.put({&link,
                                      {.to = to, .sources = {source}, .target = target},
                                      std::move(body),
                                      std::move(pin)});
    pending_[id].write.id = id;
    return pending_[id];
  }
  Pending& operator[](uint32_t id) { return pending_[id]; }
  // Its number is the next to be used, and the card has had its trailer's lines.
  void remove(uint32_t id) {
    const ByteView trailer = pending_.take(id).write.sources[1].bytes;
    prefetch_for_writing(trailer.data(), trailer.size());
  }

  // Registered memory for kMostTrailerBytes, which is that write's until it is removed.
  TrailerRoom trailer_room(uint32_t id) {
    while (id / kTrailersInSlab >= slabs_.size()) {
      Bytes bytes(kTrailersInSlab * kMostTrailerBytes);
      Registry::Pin pin = registry_.pin(bytes, nullptr, Access::kSource);
      slabs_.push_back({std::move(bytes), pin->descriptor, std::move(pin)});
    }
    Slab& slab = slabs_[id / kTrailersInSlab];
    return {&slab.bytes[id % kTrailersInSlab * kMostTrailerBytes], slab.descriptor};
  }

 private:
  static constexpr uint32_t kTrailersInSlab = 128;
  struct Slab {
    Bytes bytes;
    void* descriptor;
    Registry::Pin pin;
  };

  Registry& registry_;
  Pool<Pending> pending_;
  std::vector<Slab> slabs_;
};

}  // namespace lc::net::fabric
