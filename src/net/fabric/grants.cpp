#include "net/fabric/grants.hpp"

#include "net/fabric/flow_rules.hpp"

namespace lc::net::fabric {
namespace {

// Long enough to hide the round trip before the next, and no more than any card takes at once.
constexpr uint64_t kMostStretchBytes = 4 * kMiB;

}  // namespace

JobRank Grants::holder_of(Mark mark) {
  const auto holder = [](const auto* grant) { return grant ? grant->holder : kNobody; };
  if (mark.kind() == Mark::Kind::kSlot) return holder(find_slot(mark.slot()));
  if (mark.kind() == Mark::Kind::kPlace) return holder(find_place(mark.place()));
  return holder(find_permit(mark.permit()));
}

std::optional<SlotGrant> Grants::grant_slot(JobRank to) {
  if (source_ == nullptr || slots_.size() == Mark::kSlots) return std::nullopt;
  Body body = source_->lend_slot();
  if (body.bytes.size() < kSlotBytes) return std::nullopt;
  Registry::Pin pin = registry_.pin(body.bytes, body.home, Access::kSourceAndTarget);
  const Target target = pin->region->target_of(body.bytes.data());
  return SlotGrant{target.address, target.key, slots_.put({to, std::move(body), std::move(pin)})};
}

Body Grants::take_slot(uint32_t slot) { return take(slots_, slot).body; }

PlaceGrant Grants::grant_place(Place place) {
  place.stretch = place.body.bytes.first(0);
  return grant_next_stretch(places_.put(std::move(place)));
}

PlaceGrant Grants::grant_next_stretch(uint32_t number) {
  Place& place = places_[number];
  const std::span<std::byte> rest = place.body.bytes.last(place.bytes_after_stretch());
  place.stretch = rest.first(std::min<uint64_t>(rest.size(), kMostStretchBytes));
  place.pin = registry_.pin(place.stretch, place.body.home, Access::kSourceAndTarget);
  return {place.pin->region->target_of(place.stretch.data()), place.stretch.size(), place.offer,
          number};
}

Grants::Place Grants::take_place(uint32_t place) {
  places_[place].pin.reset();
  return take(places_, place);
}

void Grants::open_window(WindowId id, Body body, uint32_t part_bytes) {
  Registry::Pin pin = registry_.pin(body.bytes, body.home, Access::kSourceAndTarget);
  windows_.push_back({id, ++newest_window_, part_bytes, std::move(body), std::move(pin)});
}

void Grants::close_window(WindowId id, WindowEnd end) {
  const auto window = std::ranges::find(windows_, id, &Window::id);
  if (window == windows_.end()) return;
  if (end == WindowEnd::kAbandoned && !window->permits.empty()) {
    for (const uint32_t permit : window->permits) permits_[permit].bytes = {};
    return abandoned_.splice(abandoned_.end(), windows_, window);
  }
  for (const uint32_t permit : window->permits) take(permits_, permit);
  windows_.erase(window);
}

std::optional<WindowGrant> Grants::grant_window(JobRank to, uint64_t& told) {
  const auto window =
      std::ranges::find_if(windows_, [&](const Window& some) { return some.number > told; });
  if (window == windows_.end() || permits_.size() == Mark::kPermits) {
    told = newest_window_;
    return std::nullopt;
  }
  told = window->number;
  const std::span<std::byte> bytes = window->body.bytes;
  const uint32_t permit =
      window->permits.emplace_back(permits_.put({to, window->part_bytes, window->id, bytes}));
  return WindowGrant{window->id, window->pin->region->target_of(bytes.data()),
                     static_cast<uint32_t>(bytes.size()), window->part_bytes, permit};
}

}  // namespace lc::net::fabric
