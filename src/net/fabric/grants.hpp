#pragma once

// All the memory that this process has let its peers write to.
//
// A remote write cannot be called back. Its sender may be paused just before it, for any time, and
// closing a registration need not revoke its key. So nothing is ever revoked. **What has been
// granted stays registered, mapped and unused for anything else, until the write has landed, or the
// peer has given the grant back, or the card is closed.** Neither a timeout nor the loss of the
// peer ends a grant. A write that comes late therefore finds memory that waits for that very write.
//
// A slot or a place is granted to one peer, for one write. A window is granted to many, and its
// owner vouches that none will come once it is complete: see Transport::open_window.

#include "base/pool.hpp"
#include "net/fabric/registry.hpp"
#include "net/fabric/wire.hpp"

namespace lc::net::fabric {

class Grants {
 public:
  static constexpr JobRank kNobody = UINT32_MAX;

  // Where an offered body goes, a stretch at a time.
  struct Place {
    JobRank holder = kNobody;
    uint32_t offer = 0;
    Bytes head;
    Body body;
    std::span<std::byte> stretch;  // The one that is granted.
    Registry::Pin pin;

    uint64_t bytes_after_stretch() const { return body.bytes.end() - stretch.end(); }
  };
  // One peer's leave to write to one window.
  struct Permit {
    JobRank holder = kNobody;
    uint32_t part_bytes = 0;
    WindowId window{};
    std::span<std::byte> bytes;  // None once the window has been abandoned.
  };

  explicit Grants(Registry& registry) : registry_(registry) {}

  void use_slots_of(SlotSource& source) { source_ = &source; }
  // Nothing if there are none left.
  std::optional<SlotGrant> grant_slot(JobRank to);
  std::byte* slot_data(uint32_t slot) const {
    return slabs_[slot / SlotSource::kSlotsInSlab].data + offset_in_slab(slot);
  }
  // These two end a grant.
  Body take_slot(uint32_t slot, uint64_t body_bytes) {
    slot_holders_[slot] = kNobody;
    return source_->lend(slot, {slot_data(slot), body_bytes});
  }
  void free_slot(uint32_t slot) {
    slot_holders_[slot] = kNobody;
    source_->free_slots.push_back(slot);
  }

  PlaceGrant grant_place(Place place);
  PlaceGrant grant_next_stretch(uint32_t place);
  Place take_place(uint32_t place);

  void open_window(WindowId id, Body body, uint32_t part_bytes);
  void close_window(WindowId id, WindowEnd end);
  // Windows are numbered from 1 as they open.
  uint64_t newest_window() const { return newest_window_; }
  // The first open window after the one numbered `told`, which is moved on.
  std::optional<WindowGrant> grant_window(JobRank to, uint64_t& told);

  // The rest take numbers that came off the wire. Nobody, or null, if they are not granted.
  JobRank holder_of(Mark mark);
  JobRank holder_of_slot(uint32_t slot) const {
    return slot < slot_holders_.size() ? slot_holders_[slot] : kNobody;
  }
  Place* find_place(uint32_t place) { return find(places_, place); }
  Permit* find_permit(uint32_t permit) { return find(permits_, permit); }

 private:
  struct Slab {
    std::byte* data;
    Target target;
    Registry::Pin pin;
  };
  struct Window {
    uint64_t number;
    WindowGrant grant;  // But for the permit.
    Body body;
    Registry::Pin pin;
    std::vector<uint32_t> permits;
  };

  static uint64_t offset_in_slab(uint32_t slot) {
    return slot % SlotSource::kSlotsInSlab * SlotSource::kSlotBytes;
  }
  void add_slab();
  template <typename Item>
  static Item* find(Pool<Item>& pool, uint32_t number) {
    return number < pool.bound() && pool[number].holder != kNobody ? &pool[number] : nullptr;
  }
  template <typename Item>
  static Item take(Pool<Item>& pool, uint32_t number) {
    pool[number].holder = kNobody;
    return pool.take(number);
  }

  Registry& registry_;
  SlotSource* source_ = nullptr;
  bool source_is_exhausted_ = false;
  std::shared_ptr<const void> slots_mapped_ = std::make_shared<char>();
  Home slots_home_{slots_mapped_};
  std::vector<Slab> slabs_;
  std::vector<JobRank> slot_holders_;
  Pool<Place> places_;
  Pool<Permit> permits_;
  std::vector<Window> windows_;  // The oldest first.
  std::vector<Window> abandoned_;
  std::vector<uint32_t> spare_permits_;  // Empty, with room that a window has left.
  uint64_t newest_window_ = 0;
};

}  // namespace lc::net::fabric
