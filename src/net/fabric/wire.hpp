#pragma once

// What crosses a fabric. See link.hpp for the terms.
//
//   A packet:   header, notes, head, and then a short body or an Offer
//   A write:    body, and then a *trailer*: header, notes, head
//
// Every write also hands the receiver its ticket as a *mark*, which says what slot to look at.
// Verbs can carry only the lower 32 bits. seals.hpp says why any of this is believed.

#include "base/checksum.hpp"
#include "base/wire.hpp"
#include "net/auth.hpp"
#include "net/fabric/card.hpp"
#include "net/transport.hpp"

namespace lc::net::fabric {

enum class Content : uint32_t {
  kNotesOnly,  // It takes no number.
  kPartOfHead,
  kFrame,
  kOffer,
  kStretch,  // Of an offered body.
};

// Names one grant of a slot. The slot's number is in its lower bits, as it is in a mark.
using Ticket = uint64_t;
inline constexpr Ticket kNoTicket = 0;
inline constexpr int kSlotBits = 16;
constexpr uint32_t slot_of(uint64_t ticket_or_mark) { return ticket_or_mark % (1U << kSlotBits); }

// Counts one peer's frames with a body from 1, and likewise those without.
using FrameId = uint64_t;
constexpr FrameId frame_id(uint64_t number, bool with_body) { return 2 * number + with_body; }
constexpr uint64_t number_of(FrameId id) { return id / 2; }
constexpr bool has_body(FrameId id) { return id % 2 == 1; }

struct Header {
  size_t front_bytes() const { return sizeof(Header) + notes_bytes + head_bytes; }

  uint64_t seal;
  uint64_t password;
  Checksum body_digest;  // Of a write.
  uint64_t serial;
  uint64_t serials_taken;  // Of the other direction, without a gap.
  Ticket ticket;           // A packet has none.
  FrameId frame;           // Of a frame or an offer.
  JobRank from;
  uint32_t number;         // Of a packet, or of a stretch's offer. These wrap around.
  uint32_t packets_taken;  // Of the other direction.
  uint32_t body_bytes;     // Of a write.
  uint16_t notes_bytes;
  uint16_t head_bytes;
  Content content;
};

// It is known by its packet's number.
struct Offer {
  uint64_t bytes;
  uint64_t lacked_slot;
};

// ---- Notes. Each is preceded by its tag, and may be acted on in any order. ----

enum class Tag : uint8_t {
  kSlotGrant,
  kStretchGrant,
  kSlotRequest,
  kSlotReturn,
  kStretchReturn,
  kAcknowledgementRequest
};

struct SlotGrant {
  static constexpr Tag kTag = Tag::kSlotGrant;
  Target trailer;
  Ticket ticket;
};
// For as much of an offered body as a slot holds. No ticket means that the frame is not wanted.
struct StretchGrant {
  static constexpr Tag kTag = Tag::kStretchGrant;
  SlotGrant slot;
  uint64_t offer;
};
struct SlotRequest {
  static constexpr Tag kTag = Tag::kSlotRequest;
  uint32_t slots;  // For so many bodies in all, counting those for which it has slots already.
};
// The sender will not write there.
struct SlotReturn {
  static constexpr Tag kTag = Tag::kSlotReturn;
  uint32_t slot;
};
// The same, for a slot that was granted to an offer which has since taken the detour.
struct StretchReturn {
  static constexpr Tag kTag = Tag::kStretchReturn;
  uint32_t slot;
};

// Puts a header, notes and a head together in a buffer that is known to have room.
class Composer {
 public:
  explicit Composer(std::byte* start) : start_(start), end_(start + sizeof(Header)) {}

  template <typename Note>
  void add_note(const Note& note) {
    add(bytes_of(Note::kTag));
    add(bytes_of(note));
  }
  // The notes end here.
  void set_header(Header header) {
    header.notes_bytes = size() - sizeof header;
    std::memcpy(start_, &header, sizeof header);
  }
  void add(ByteView bytes) { end_ = copy_bytes(bytes, end_); }

  size_t size() const { return end_ - start_; }
  std::span<std::byte> bytes() const { return {start_, end_}; }

 private:
  std::byte* start_;
  std::byte* end_;
};

// A packet, or the trailer in a slot.
struct Parsed {
  Header header;
  ByteView notes;
  ByteView head;
  ByteView rest;

  static std::optional<Parsed> from(ByteView bytes) {
    WireReader in(bytes);
    const auto header = in.get<Header>();
    const Parsed parsed{header, in.get_raw(header.notes_bytes), in.get_raw(header.head_bytes),
                        in.rest()};
    return in.ok() ? std::optional(parsed) : std::nullopt;
  }
};

}  // namespace lc::net::fabric
