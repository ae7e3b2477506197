// Bodies that the receiver keeps (net/landed.hpp).
//
// The trailer is sealed by itself, so its notes are taken at once. But the write's serial is
// *withheld*: nothing from there on is acknowledged, and so the sender keeps the frame. That ends
// when the body is found sound or unwanted. If it is damaged, the gap stays, as for any damage.
//
// Another core may be writing to the frame's place, for any time. So a copy that comes over the
// detour waits in memory of its own, and is used only if the fabric's does not do. The sender needs
// to keep nothing then, so a rank that is paused with a body does not hold the link up.
//
// A mark may have been guessed before all of its write was there. So a body that seemed damaged
// keeps its slot, and if the mark comes again, the link takes the rest of the body by itself.

#include "base/check.hpp"
#include "net/fabric/link.hpp"

namespace lc::net::fabric {

using Stage = Landings::Stage;

// The receiver may settle it at once, so all is set up before it is asked.
bool Link::ask_to_keep(const Header& trailer, ByteView head, Landed landed, Receiver& receiver) {
  const uint32_t slot = slot_of(trailer.ticket);
  withheld_serials_.add(trailer.serial);
  Landings::Entry& entry = station_.landings[landed.landing];
  landed.position = Grants::position_of_trailer(slot) - landed.bytes.size();
  landed.body_bytes = entry.body_bytes;
  entry.serial = trailer.serial;
  entry.body_digest = trailer.body_digest;
  entry.write_bytes = trailer.body_bytes;
  entry.slot = slot;
  entry.is_stretch = trailer.content == Content::kStretch;
  entry.stage = Stage::kInSlot;
  entry.offset = landed.offset;
  station_.grants.set_landing(slot, landed.landing);

  if (receiver.on_landed(peer(), head, landed) || landed.offset > 0) {
    inbox_.settle(entry.frame);
    take_serial(trailer);
    return true;
  }
  station_.grants.set_landing(slot, std::nullopt);
  withheld_serials_.remove(trailer.serial);
  station_.landings.end(landed.landing);
  return false;
}

Verdict Link::settle(Landing landing, Checksum of_copy) noexcept {
  Landings::Entry& entry = station_.landings[landing];
  LC_CHECK(entry.stage == Stage::kInSlot);
  if (of_copy != entry.body_digest) {
    entry.stage = Stage::kDamaged;
    station_.landings.make_due(landing);
    return Verdict::kDamaged;
  }
  if (entry.is_last()) {
    end_landing(landing);
    return Verdict::kSound;
  }
  finish_write(landing);
  entry.stage = Stage::kBetweenStretches;
  return Verdict::kSoundSoFar;
}

void Link::end_landing(Landing landing) noexcept {
  LC_CHECK(station_.landings[landing].stage != Stage::kEnded);
  finish_write(landing);
  station_.landings.end(landing);
}

void Link::finish_write(Landing landing) noexcept {
  const Landings::Entry& entry = station_.landings[landing];
  if (entry.has_slot()) station_.grants.end(entry.slot);
  withheld_serials_.remove(entry.serial);
  if (entry.is_stretch || owes_requested_acknowledgement()) station_.landings.make_due(landing);
}

void Link::note_new_mark(Landing landing) {
  station_.landings[landing].has_new_mark = true;
  station_.landings.make_due(landing);
}

void Link::look_again(Landing landing, Place* place) {
  Landings::Entry& entry = station_.landings[landing];
  if (!entry.has_new_mark) return;
  entry.has_new_mark = false;
  const std::byte* end = station_.grants.trailer_in(entry.slot);
  const auto rest = std::make_shared<Bytes>(end - entry.write_bytes, end);
  if (station_.seals.checksum(*rest) != entry.body_digest) return;
  rest->resize(entry.body_bytes - entry.offset);
  if (entry.is_last()) keep_second_copy(entry.frame, {}, {*rest, owner_of(rest)});
  if (place != nullptr) place->body = {*rest, owner_of(rest)};
  finish_write(landing);
  entry.stage = Stage::kBetweenStretches;
}

void Link::follow_up(Landing landing) {
  const Landings::Entry& entry = station_.landings[landing];
  const auto place = std::ranges::find(places_, std::optional(landing), &Place::landing);
  if (entry.stage == Stage::kDamaged)
    look_again(landing, place != places_.end() ? &*place : nullptr);
  // If that has made it due again, the next turn does this.
  if (place != places_.end() && !entry.has_slot() && !entry.is_due) {
    place->has_slot = false;
    if (entry.stage == Stage::kEnded || entry.is_last()) {
      const uint32_t offer = place->offer;
      places_.erase(place);
      if (!entry.is_last()) send_note(StretchGrant{.offer = offer});
    }
  }
  grant_stretches();
  if (owes_requested_acknowledgement()) send_notes();
}

// ---- The detour's copies ----

Body Link::place_from_detour(FrameId id, ByteView head, uint64_t body_bytes, Receiver& receiver) {
  forget_place(id);
  const std::optional<Landing> landing = station_.landings.find(*this, id);
  if (!landing) return inbox_.place(Inbox::Way::kDetour, id, head, body_bytes, receiver);
  if (body_bytes != station_.landings[*landing].body_bytes) return {};
  const auto aside = std::make_shared<Bytes>(body_bytes);
  return {*aside, owner_of(aside)};
}

void Link::deliver_from_detour(FrameId id, ByteView head, Body&& body, Receiver& receiver) {
  if (!keep_second_copy(id, head, body))
    inbox_.deliver(Inbox::Way::kDetour, id, head, std::move(body), receiver);
}

void Link::withdraw(FrameId id, ByteView head, Receiver& receiver) {
  forget_place(id);
  if (!keep_second_copy(id, head, {})) inbox_.withdraw(id, head, receiver);
}

// Returns whether the receiver keeps that frame.
bool Link::keep_second_copy(FrameId id, ByteView head, const Body& body) {
  const std::optional<Landing> landing = station_.landings.find(*this, id);
  if (!landing) return false;
  Landings::Entry& entry = station_.landings[*landing];
  entry.second_copy = std::make_unique<Landings::SecondCopy>(
      Landings::SecondCopy{{head.begin(), head.end()}, body});
  if (entry.stage != Stage::kDamaged) withheld_serials_.remove(entry.serial);
  station_.landings.make_due(*landing);
  return true;
}

// If the frame was withdrawn, it was the sender's memory that had changed.
void Link::use_second_copy(Landing landing, Receiver& receiver) {
  Landings::Entry& entry = station_.landings[landing];
  if (!entry.second_copy || entry.stage == Stage::kInSlot) return;
  const auto copy = std::move(entry.second_copy);
  const bool is_withdrawn = copy->body.bytes.empty();
  if (entry.stage == Stage::kDamaged && !is_withdrawn) receiver.on_damaged(peer());
  if (entry.stage == Stage::kEnded) return;  // The receiver has just discarded it.
  if (entry.has_slot()) station_.grants.end(entry.slot);
  station_.landings.end(landing);
  receiver.on_sent_again(landing, copy->body.bytes);
  if (is_withdrawn) receiver.on_withdrawn(peer(), copy->head);
}

}  // namespace lc::net::fabric
