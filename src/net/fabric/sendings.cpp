#include "net/fabric/sendings.hpp"

#include <bit>
#include <ranges>

namespace lc::net::fabric {

Sendings::Sendings(Registry& registry) : registry_(registry) {
  registry.before_forgetting([this] {
    for (Sending& each : std::views::join(slabs_)) {
      if (each.link != nullptr) keep(each, registry_.pin(*each.source));
    }
  });
}

void Sendings::keep(Sending& write, Registry::Pin pin) {
  write.source = pin.get();
  write.pin = std::move(pin);
  write.is_pinned = true;
}

void Sendings::disown(const Link& link) {
  for (Sending& each : std::views::join(slabs_)) {
    if (each.link != &link) continue;
    keep(each, registry_.pin(*each.source));
    each.until_written.reset();
    each.card_needs_owner = !each.source->keep_mapped();
    let_go(each);
  }
}

std::byte* Sendings::spill(size_t bytes) {
  if (spare_spills_.empty()) {
    spare_spills_.reserve(std::bit_ceil(spills_ + 1));
    spare_spills_.emplace_back();
    ++spills_;
  }
  if (Bytes& spare = spare_spills_.back(); spare.size() < bytes) spare.resize(std::bit_ceil(bytes));
  free_->spilled = std::move(spare_spills_.back());
  spare_spills_.pop_back();
  free_->is_spilled = has_spilled_ = true;
  return free_->spilled.data();
}

void Sendings::unspill(Sending& frame) noexcept {
  frame.is_spilled = false;
  spare_spills_.push_back(std::move(frame.spilled));
}

void Sendings::tick() {
  if (std::exchange(has_spilled_, false)) return;
  spills_ -=
      std::erase_if(spare_spills_, [](const Bytes& spare) { return spare.size() > kPacketBytes; });
}

void Sendings::add_sendings() {
  constexpr size_t kSendingsInSlab = 64;
  for (Sending& each : std::views::reverse(slabs_.emplace_back(kSendingsInSlab)))
    each.next = std::exchange(free_, &each);
}

void Sendings::add_trailers() {
  auto memory = std::make_unique<TrailerBytes>();
  Registry::Pin pin = registry_.pin(memory->bytes, Access::kSource);
  const uint32_t first = trailers_.size() * kTrailersInSlab;
  free_trailers_.reserve(first + kTrailersInSlab);
  trailers_.push_back({std::move(memory), pin->descriptor, std::move(pin)});
  for (uint32_t number = first + kTrailersInSlab; number-- > first;)
    free_trailers_.push_back(number);
}

}  // namespace lc::net::fabric
