#include "net/fabric/grants.hpp"

#include "base/error.hpp"

namespace lc::net::fabric {

bool Grants::try_to_add_slab() {
  try {
    add_slab();
  } catch (const std::exception&) {
    is_out_of_memory_ = true;
  }
  return !free_.empty();
}

Slab Grants::private_slab(size_t bytes) {
  const auto memory = std::make_shared<Bytes>(bytes);
  return {*memory, memory};
}

void Grants::add_slab() {
  const size_t slots = grants_.size() + kSlotsInSlab;
  if (slots > size_t{1} << kSlotBits)
    throw Error(LC_ERR_RESOURCE, "too many nodes are sending to this one at once");
  grants_.reserve(slots);
  free_.reserve(slots);
  opened_.reserve(slots / kSlotsInSlab);
  // No slab is ever dropped, since its source finds bytes by their position.
  slabs_.reserve(slots / kSlotsInSlab);
  if (slabs_.size() == pins_.size()) slabs_.push_back(source_(kSlotsInSlab * kSlotBytes));
  pins_.push_back(registry_.pin(slabs_.back().bytes, Access::kSourceAndTarget));
  const std::byte* start = slabs_.back().bytes.data();
  opened_.push_back({start, pins_.back()->target_of(start)});
  slots_ = slots;
  while (grants_.size() < slots) {
    free_.push_back(grants_.size());
    grants_.emplace_back();
  }
}

}  // namespace lc::net::fabric
