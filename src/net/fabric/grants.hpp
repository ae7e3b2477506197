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

  struct Slot {
    JobRank holder = kNobody;
    Body body;
    Registry::Pin pin;
  };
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
  Body take_slot(uint32_t slot);

  PlaceGrant grant_place(Place place);
  PlaceGrant grant_next_stretch(uint32_t place);
  Place take_place(uint32_t place);

  void open_window(WindowId id, Body body, uint32_t part_bytes);
  void close_window(WindowId id, WindowEnd end);
  // Windows are numbered from 1 as they open.
  uint64_t newest_window() const { return newest_window_; }
  // The first open window after the one numbered `told`, which is moved on.
  std::optional<WindowGrant> grant_window(JobRank to, uint64_t& told);

  // Nobody, if the mark is not that of a grant.
  JobRank holder_of(Mark mark);
  // These three take a number that came off the wire. Null if it is not granted.
  Slot* find_slot(uint32_t slot) { return find(slots_, slot); }
  Place* find_place(uint32_t place) { return find(places_, place); }
  Permit* find_permit(uint32_t permit) { return find(permits_, permit); }

 private:
  struct Window {
    WindowId id;
    uint64_t number;
    uint32_t part_bytes;
    Body body;
    Registry::Pin pin;
    std::vector<uint32_t> permits;
  };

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
  Pool<Slot> slots_;
  Pool<Place> places_;
  Pool<Permit> permits_;
  std::list<Window> windows_;  // The oldest first.
  std::list<Window> abandoned_;
  uint64_t newest_window_ = 0;
};

}  // namespace lc::net::fabric
