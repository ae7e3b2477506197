#pragma once

// All the memory that this process lets others write to: numbered *slots*, each granted to one peer
// for one write.
//
// A remote write cannot be called back. Its sender may be paused just before it, for any time, and
// closing a registration need not revoke its key, which a stranger may also guess. So a slot may
// change at any moment. **Nothing is used where it lands: it is copied out, and the copy is
// verified. And slots are never used for anything else until the card is closed.**
//
// Neither a timeout nor the loss of the peer ends a grant, so a write that comes late does not
// even damage another.

#include <utility>

#include "net/fabric/flow_rules.hpp"
#include "net/fabric/registry.hpp"
#include "net/fabric/wire.hpp"

namespace lc::net::fabric {

class Link;

class Grants {
 public:
  struct alignas(kCacheLineBytes / 2) Grant {
    Link* holder = nullptr;
    Ticket ticket = kNoTicket;
    std::optional<Landing> landing;  // If the receiver keeps what has been written there.
    JobRank peer = 0;  // The holder's, so that its other records can be fetched along with it.
  };

  explicit Grants(Registry& registry) : registry_(registry) {}

  void take_slabs_from(const SlabSource& source) { source_ = source; }
  // Before the first grant. Half the numbers are left, so no ticket comes twice.
  void start_tickets_at(uint64_t secret) { grants_made_ = secret >> (kSlotBits + 1); }

  // As in Registry.
  void share_limit(uint32_t processes) { most_ = std::min(most_, most_slots(processes)); }

  uint32_t count() const { return count_; }
  bool is_exhausted() const { return count_ >= most_ || (is_out_of_memory_ && free_.empty()); }
  // Whether there is another within this process's share of locked memory. Such slots only save
  // time, so lacking the memory for them is no error.
  bool make_room() { return !is_exhausted() && (!free_.empty() || try_to_add_slab()); }
  // Goes beyond that share if it must, and throws if it cannot.
  SlotGrant grant(Link& to, JobRank peer) {
    if (free_.empty()) add_slab();
    const uint32_t slot = free_.back();
    free_.pop_back();
    ++count_;
    const Ticket ticket = ++grants_made_ << kSlotBits | slot;
    grants_[slot] = {&to, ticket, std::nullopt, peer};
    const Target& slab = opened_[slot / kSlotsInSlab].target;
    return {{slab.address + position_of_trailer(slot % kSlotsInSlab), slab.key}, ticket};
  }
  void end(uint32_t slot) {
    grants_[slot] = {};
    free_.push_back(slot);
    --count_;
  }
  void set_landing(uint32_t slot, std::optional<Landing> landing) {
    grants_[slot].landing = landing;
  }

  // For these two, the number may have come off the wire.
  bool has_slot(uint32_t slot) const { return slot < slots_; }
  Grant of_slot(uint32_t slot) const { return has_slot(slot) ? grants_[slot] : Grant{}; }
  // A body ends where its trailer starts.
  const std::byte* trailer_in(uint32_t slot) const {
    return opened_[slot / kSlotsInSlab].start + position_of_trailer(slot % kSlotsInSlab);
  }
  static uint64_t position_of_trailer(uint32_t slot) {
    return slot * kSlotBytes + kMostBytesInSlot;
  }

 private:
  // A slab that the card has taken.
  struct Opened {
    const std::byte* start;
    Target target;
  };

  static Slab private_slab(size_t bytes);
  bool try_to_add_slab();
  void add_slab();

  std::vector<Grant> grants_;   // By slot.
  std::vector<uint32_t> free_;  // The last is used first.
  std::vector<Opened> opened_;
  uint64_t grants_made_ = 0;
  uint32_t slots_ = 0;
  uint32_t count_ = 0;
  uint32_t most_ = most_slots(1);
  bool is_out_of_memory_ = false;
  Registry& registry_;
  SlabSource source_ = private_slab;
  std::vector<Slab> slabs_;
  std::vector<Registry::Pin> pins_;  // The last slab has none if the card has refused it.
};

}  // namespace lc::net::fabric
