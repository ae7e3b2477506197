#pragma once

// What crosses a fabric. See link.hpp for the terms.
//
//   A packet:            header, notes, head, and then a short body or an Offer
//   A write to a slot:   body, header, notes, head
//   Any other write:     body, or a part of one
//
// Every write also hands the receiver a *mark* of 32 bits, which is all that verbs can carry. Where
// the card does not check from end to end, a packet ends with a checksum, and a mark has one beside
// it.

#include "base/checksum.hpp"
#include "base/wire.hpp"
#include "net/auth.hpp"
#include "net/fabric/card.hpp"
#include "net/transport.hpp"

namespace lc::net::fabric {

enum class Content : uint32_t {
  // These two take no number.
  kNotesOnly,
  kGoodbye,  // The sender's last packet. Nothing is sent to it afterwards.
  kPartOfHead,
  kFrame,
  kOffer,
};

// The counts wrap around.
struct Header {
  uint64_t password;  // Known only to the job, and different for each sender and receiver.
  JobRank from;
  uint32_t number;
  uint32_t packets_taken;  // Of the other direction.
  uint32_t writes_landed;  // Likewise.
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

enum class Tag : uint8_t { kSlotGrant, kWindowGrant, kPlaceGrant, kSlotRequest, kSlotReturn };

struct [[gnu::packed]] SlotGrant {
  static constexpr Tag kTag = Tag::kSlotGrant;
  uint64_t address;
  uint64_t key;
  uint32_t slot;
};
struct WindowGrant {
  static constexpr Tag kTag = Tag::kWindowGrant;
  WindowId id;
  Target target;
  uint32_t bytes;
  uint32_t part_bytes;
  uint64_t permit;
};
// For the next `bytes` of an offered body. None means that the frame is not wanted.
struct PlaceGrant {
  static constexpr Tag kTag = Tag::kPlaceGrant;
  Target target;
  uint64_t bytes;
  uint32_t offer;
  uint32_t place;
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

// ---- Marks ----

class Mark {
 public:
  enum class Kind : uint8_t { kSlot, kPlace, kWindow };
  static constexpr uint32_t kSlots = 1U << 13;
  static constexpr uint32_t kPlaces = 1U << 30;
  static constexpr uint32_t kPermits = 1U << 18;

  explicit Mark(uint32_t bits) : bits_(bits) {}
  static Mark of_slot(uint32_t slot, uint32_t body_bytes) {
    return Mark(slot << kLengthBits | body_bytes);
  }
  static Mark of_place(uint32_t place) { return Mark(kPlaces | place); }
  static Mark of_window(uint32_t permit, WindowPart part) {
    return Mark((kPermits | permit) << (kPartBits + kFlagBits) | part.index << kFlagBits |
                part.flags);
  }

  uint32_t bits() const { return bits_; }
  Kind kind() const { return static_cast<Kind>(std::min(bits_ >> 30, 2U)); }
  uint32_t slot() const { return bits_ >> kLengthBits; }
  uint32_t body_bytes() const { return bits_ % (1U << kLengthBits); }
  uint32_t place() const { return bits_ % kPlaces; }
  uint32_t permit() const { return (bits_ >> (kPartBits + kFlagBits)) % kPermits; }
  WindowPart part() const {
    return {(bits_ >> kFlagBits) % WindowPart::kIndices, bits_ % WindowPart::kFlagValues};
  }

  // The mark with a checksum of its write above it.
  uint64_t sealed(Checksum of_body, ByteView trailer) const {
    return checksum_of(trailer, of_body ^ bits_) << 32 | bits_;
  }

 private:
  static constexpr int kLengthBits = 17;
  static constexpr int kPartBits = std::countr_zero(WindowPart::kIndices);
  static constexpr int kFlagBits = std::countr_zero(WindowPart::kFlagValues);
  static_assert(kPermits << (kPartBits + kFlagBits) == 1U << 31);

  uint32_t bits_;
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
    copy_bytes(bytes_of(header), start_);
  }
  void add(ByteView bytes) { end_ = copy_bytes(bytes, end_); }

  size_t size() const { return end_ - start_; }
  ByteView bytes() const { return {start_, end_}; }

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
