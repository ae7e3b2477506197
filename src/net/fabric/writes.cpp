#include "net/fabric/writes.hpp"

namespace lc::net::fabric {

void Writes::disown(const Link& link) {
  for (Pending& each : pending_) {
    if (each.link != &link || !each.pin) continue;
    each.until_written.reset();
    if (each.pin->keep_mapped()) each.owner.reset();
  }
}

void Writes::add_slab() {
  constexpr size_t kTrailersInSlab = 128;
  std::vector<Trailer> trailers(kTrailersInSlab);
  Registry::Pin pin =
      registry_.pin(std::as_writable_bytes(std::span(trailers)), nullptr, Access::kSource);
  pending_.reserve(pending_.size() + kTrailersInSlab);
  Slab& slab = slabs_.emplace_back(Slab{std::move(trailers), std::move(pin)});
  for (Trailer& trailer : slab.trailers) {
    pending_.push_back({.next_free = static_cast<uint32_t>(pending_.size() + 1),
                        .trailer = trailer.bytes.data(),
                        .trailer_descriptor = slab.pin->descriptor});
  }
}

}  // namespace lc::net::fabric
