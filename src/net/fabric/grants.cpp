#include "net/fabric/grants.hpp"

#include "base/error.hpp"

namespace lc::net::fabric {

bool Grants::make_room() {
  if (count() >= most_slots(registry_.processes())) return false;
  try {
    if (free_.empty() && !is_out_of_memory_) add_slab();
  } catch (const std::exception&) {
    is_out_of_memory_ = true;
  }
  return !free_.empty();
}

SlotGrant Grants::grant(JobRank to) {
  if (free_.empty()) add_slab();
  const uint32_t slot = free_.back();
  free_.pop_back();
  grants_[slot] = {to, ++grants_made_ << kSlotBits | slot};
  return {slabs_[slot / kSlotsInSlab].pin->target_of(trailer_in(slot)), grants_[slot].ticket};
}

void Grants::add_slab() {
  const size_t slots = grants_.size() + kSlotsInSlab;
  if (slots > size_t{1} << kSlotBits)
    throw Error(LC_ERR_RESOURCE, "too many nodes are sending to this one at once");
  grants_.reserve(slots);
  free_.reserve(slots);
  Bytes bytes(kSlotsInSlab * kSlotBytes);
  // With a home, its first and last pages would be opened whole.
  Registry::Pin pin = registry_.pin(bytes, nullptr, Access::kSourceAndTarget);
  slabs_.push_back({std::move(bytes), std::move(pin)});
  while (grants_.size() < slots) {
    free_.push_back(grants_.size());
    grants_.emplace_back();
  }
}

}  // namespace lc::net::fabric
