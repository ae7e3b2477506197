#pragma once

// How a frame crosses a fabric, and how many slots a peer is granted. The simulator plays the same
// rules. See link.hpp for the terms.

#include <algorithm>

#include "net/transport.hpp"

namespace lc::net::fabric {

// Up to here, copying a body twice costs less than the completion of a write.
inline constexpr uint64_t kMostCopiedBytes = 4 * kKiB;
// Room for the sum of a 64 KiB piece, even of data so wide that it is truncated: 11 bytes an
// element.
inline constexpr uint64_t kSlotBytes = 96 * kKiB;
inline constexpr uint32_t kSlotsInSlab = 32;
// What follows a body in its slot: a header, the frame's head, and notes.
inline constexpr uint64_t kMostTrailerBytes = 512;
inline constexpr uint64_t kMostBytesInSlot = kSlotBytes - kMostTrailerBytes;
inline constexpr size_t kUsualTrailerLines = 4;
inline constexpr uint64_t kUsualTrailerBytes = kUsualTrailerLines * kCacheLineBytes;
inline constexpr uint64_t kMostHeadBytesInSlot = 256;
inline constexpr uint64_t kMostHeaderAndNotesBytes = 1536;  // In a packet.
// Of a node: 99 MiB. Beyond that, a peer gets one at a time, and only for what it has offered.
inline constexpr uint32_t kMostSlots = 33 * kSlotsInSlab;
constexpr uint32_t most_slots(uint32_t processes) {
  return kMostSlots / processes / kSlotsInSlab * kSlotsInSlab;
}

// These three are for each peer. They bound what one that is paused can hold up.
inline constexpr uint32_t kMostUnacknowledgedPackets = 32;
inline constexpr uint32_t kMostOffers = 16;
inline constexpr uint32_t kMostWritesAtCard = 32;
// A receiver that has had nothing to say for so many packets acknowledges them.
inline constexpr uint32_t kPacketsPerAcknowledgement = kMostUnacknowledgedPackets / 2;

// A sender that has not used its slots for so many ticks, of 50 ms, gives them back.
inline constexpr uint8_t kTicksUntilSlotsReturn = 3;

inline bool is_copied(uint64_t body_bytes) { return body_bytes <= kMostCopiedBytes; }

inline bool fits_slot(uint64_t head_bytes, uint64_t body_bytes) {
  return head_bytes <= kMostHeadBytesInSlot && body_bytes <= kMostBytesInSlot;
}

// A receiver's count of the slots that one peer holds, and should hold. That starts at none, and
// grows whenever the peer has had to offer a body for lack of a slot. So the slots are where the
// traffic is, whatever the schedule.
class Allowance {
 public:
  static constexpr uint32_t kMostForPeer = 64;

  void note_granted() { ++held_; }
  void note_used() {
    --held_;
    requested_ -= requested_ > 0 ? 1 : 0;
  }
  // One more for the body that missed, and one for the time that a new grant takes.
  void note_miss() { usual_ = std::min(usual_ + 2, kMostForPeer); }
  // For the next bodies, and not to be replaced afterwards.
  void note_request(uint32_t slots) { requested_ = std::min(slots, kMostForPeer); }
  void note_returned() {
    --held_;
    usual_ = requested_ = 0;
  }

  // Whether to grant a slot on whatever goes to the peer anyway.
  bool is_owed() const { return held_ < std::max(usual_, requested_); }
  // Whether that is worth a packet of its own, once there is nothing else to do.
  bool is_short() const { return 2 * held_ < usual_; }

 private:
  uint32_t held_ = 0;
  uint32_t usual_ = 0;
  uint32_t requested_ = 0;
};

}  // namespace lc::net::fabric
