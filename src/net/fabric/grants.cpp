#include "net/fabric/grants.hpp"

#include "net/fabric/flow_rules.hpp"

namespace lc::net::fabric {
namespace {

// The grant of the next stretch is all that tells a sender that its path is alive. So one must not
// take long on a path that crawls, though a round trip is lost between two.
constexpr uint64_t kMostStretchBytes = 512 * kKiB;

}  // namespace

JobRank Grants::holder_of(Mark mark) {
  const auto holder = [](const auto* grant) { return grant ? grant->holder : kNobody; };
  if (mark.kind() == Mark::Kind::kSlot) return holder_of_slot(mark.slot());
  if (mark.kind() == Mark::Kind::kPlace) return holder(find_place(mark.place()));
  return holder(find_permit(mark.permit()));
}

std::optional<SlotGrant> Grants::grant_slot(JobRank to) {
  if (source_ == nullptr) return std::nullopt;
  std::vector<uint32_t>& free = source_->free_slots;
  if (free.empty() && !source_is_exhausted_) add_slab();
  if (free.empty()) return std::nullopt;
  const uint32_t slot = free.back();
  free.pop_back();
  slot_holders_[slot] = to;
  const Target slab = slabs_[slot / SlotSource::kSlotsInSlab].target;
  return SlotGrant{slab.address + offset_in_slab(slot), slab.key, slot};
}

// If this throws, the numbers are no longer the source's, so there will be no more.
void Grants::add_slab() {
  static_assert(kMostSlots <= Mark::kSlots);
  source_is_exhausted_ = true;
  const std::span<std::byte> bytes = source_->add_slab();
  if (bytes.empty()) return;
  source_->free_slots.reserve(kMostSlots);
  slot_holders_.reserve(kMostSlots);
  Registry::Pin pin = registry_.pin(bytes, &slots_home_, Access::kSourceAndTarget);
  slabs_.push_back({bytes.data(), pin->target_of(bytes.data()), std::move(pin)});
  for (uint32_t i = 0; i < SlotSource::kSlotsInSlab; ++i) {
    source_->free_slots.push_back(slot_holders_.size());
    slot_holders_.push_back(kNobody);
  }
  source_is_exhausted_ = slot_holders_.size() >= most_slots(registry_.processes());
}

PlaceGrant Grants::grant_place(Place place) {
  place.stretch = place.body.bytes.first(0);
  return grant_next_stretch(places_.put(std::move(place)));
}

PlaceGrant Grants::grant_next_stretch(uint32_t number) {
  Place& place = places_[number];
  const std::span<std::byte> rest = place.body.bytes.last(place.bytes_after_stretch());
  place.stretch = rest.first(std::min<uint64_t>(rest.size(), kMostStretchBytes));
  place.pin = registry_.pin(place.stretch, place.body.home, Access::kSourceAndTarget);
  return {place.pin->target_of(place.stretch.data()), place.stretch.size(), place.offer, number};
}

Grants::Place Grants::take_place(uint32_t place) {
  places_[place].pin.reset();
  return take(places_, place);
}

void Grants::open_window(WindowId id, Body body, uint32_t part_bytes) {
  Registry::Pin pin = registry_.pin(body.bytes, body.home, Access::kSourceAndTarget);
  registry_.count_as_shared(pin);
  const WindowGrant grant{id, pin->target_of(body.bytes.data()),
                          static_cast<uint32_t>(body.bytes.size()), part_bytes};
  // So that abandoning one cannot fail.
  abandoned_.reserve(abandoned_.size() + windows_.size() + 1);
  windows_.push_back(
      {++newest_window_, grant, std::move(body), std::move(pin), std::move(spare_permits_)});
}

void Grants::close_window(WindowId id, WindowEnd end) {
  const auto window = std::ranges::find(windows_, id, [](auto& some) { return some.grant.id; });
  if (window == windows_.end()) return;
  if (end == WindowEnd::kAbandoned && !window->permits.empty()) {
    for (const uint32_t permit : window->permits) permits_[permit].bytes = {};
    abandoned_.push_back(std::move(*window));
  } else {
    for (const uint32_t permit : window->permits) take(permits_, permit);
    window->permits.clear();
    spare_permits_ = std::move(window->permits);
    window->pin.reset();
  }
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
  WindowGrant grant = window->grant;
  grant.permit = window->permits.emplace_back(
      permits_.put({to, grant.part_bytes, grant.id, window->body.bytes}));
  return grant;
}

}  // namespace lc::net::fabric
