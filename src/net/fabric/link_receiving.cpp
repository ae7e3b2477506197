#include <utility>

#include "net/fabric/link.hpp"
#include "sum/work_timer.hpp"

namespace lc::net::fabric {
namespace {

constexpr Inbox::Way kFabric = Inbox::Way::kFabric;

// Moves a count that wraps around up to `told`, unless that is old news. False if it is more than
// was `sent`.
bool advance(uint32_t& acknowledged, uint32_t told, uint32_t sent) {
  if (static_cast<int32_t>(told - acknowledged) <= 0) return true;
  if (told - acknowledged > sent - acknowledged) return false;
  acknowledged = told;
  return true;
}

Checksum copy_and_hash(ByteView landed, std::byte* to, const Seals& seals) {
  const sum::WorkTimer timer(sum::TimedWork::kTake, landed.size());
  return copy_and_digest(seals.body_key(), landed, to);
}

// Only as many lines as it says that it has, since each is a miss. Empty if that cannot be.
ByteView copy_trailer(const std::byte* trailer, std::span<std::byte, kMostTrailerBytes> room) {
  std::memcpy(room.data(), trailer, kUsualTrailerBytes);
  // Or the compiler might read the slot again, in place of the copy.
  asm volatile("" : : "r"(room.data()) : "memory");
  const size_t bytes = WireReader(room).get<Header>().front_bytes();
  if (bytes > room.size()) return {};
  if (bytes > kUsualTrailerBytes)
    copy_bytes({trailer + kUsualTrailerBytes, trailer + bytes}, &room[kUsualTrailerBytes]);
  return room.first(bytes);
}

}  // namespace

// ---- Packets ----

bool Link::handle_packet(const Parsed& parsed, ByteView packet, Receiver& receiver) {
  take_serial(parsed.header);
  if (!take_notes(parsed)) return false;
  if (parsed.header.content == Content::kNotesOnly) return true;
  if (!take_in_order(parsed, packet, receiver)) return false;
  if (packets_taken_ - packets_taken_told_ >= kPacketsPerAcknowledgement) send_notes();
  return true;
}

void Link::take_serial(const Header& header) {
  serials_taken_.add(header.serial);
  if (header.content != Content::kNotesOnly)
    last_serial_owed_ = std::max(last_serial_owed_, header.serial);
}

bool Link::take_notes(const Parsed& parsed) {
  const uint32_t packets_posted = packets_sent_ - packets_beyond_limit_.size();
  if (!advance(packets_acknowledged_, parsed.header.packets_taken, packets_posted) ||
      parsed.header.serials_taken > serials_sent_) {
    return false;
  }
  serials_acknowledged_ = std::max(serials_acknowledged_, parsed.header.serials_taken);
  if (doubt_ == Doubt::kChallenged) note_answer();
  if (!packets_beyond_limit_.empty()) release_packets();
  for (WireReader in(parsed.notes); !in.finished();) {
    const Tag tag = in.get<Tag>();
    if (!(tag == Tag::kSlotGrant ? take_slot(in) : take_rare_note(tag, in))) return false;
  }
  if (!waiting_bodies_.empty()) start_waiting_bodies();
  if (outbox_.acknowledge(serials_acknowledged_)) stalled_ticks_ = 0;
  return true;
}

bool Link::take_slot(WireReader& in) {
  const auto grant = in.get<SlotGrant>();
  if (!in.ok() || slots_.size() == Allowance::kMostForPeer) return false;
  slots_.push_back(grant);
  return true;
}

bool Link::take_rare_note(Tag tag, WireReader& in) {
  switch (tag) {
    case Tag::kStretchGrant: {
      const auto grant = in.get<StretchGrant>();
      if (in.ok()) write_stretch(grant);
      return in.ok();
    }
    case Tag::kSlotRequest:
      allowance_.note_request(in.get<SlotRequest>().slots);
      send_notes();
      return in.ok();
    case Tag::kAcknowledgementRequest:
      last_serial_requested_ = last_serial_owed_;
      send_notes();
      return true;
    case Tag::kSlotReturn:
    case Tag::kStretchReturn: {
      const auto number = in.get<uint32_t>();
      const Grants::Grant grant = station_.grants.of_slot(number);
      if (!in.ok() || grant.holder != this || grant.landing) return false;
      station_.grants.end(number);
      if (tag == Tag::kSlotReturn) allowance_.note_returned();
      return true;
    }
    default:
      return false;
  }
}

bool Link::take_in_order(const Parsed& parsed, ByteView packet, Receiver& receiver) {
  const uint32_t number = parsed.header.number;
  if (number - packets_taken_ >= kMostUnacknowledgedPackets) return false;
  if (number != packets_taken_)
    return early_packets_.try_emplace(number, packet.begin(), packet.end()).second;
  bool sound = take_content(parsed, receiver);
  while (sound && !early_packets_.empty()) {
    const auto next = early_packets_.extract(packets_taken_);
    if (!next) break;
    sound = take_content(*Parsed::from(next.mapped()), receiver);
  }
  return sound;
}

bool Link::take_content(const Parsed& parsed, Receiver& receiver) {
  ++packets_taken_;
  ByteView head = parsed.head;
  Bytes whole_head;
  if (parsed.header.content == Content::kPartOfHead || !long_head_.empty()) {
    if (long_head_.size() + head.size() > kMaxHeadBytes) return false;
    WireWriter(long_head_).put_raw(head);
    if (parsed.header.content == Content::kPartOfHead) return true;
    head = whole_head = std::exchange(long_head_, {});
  }
  if (parsed.header.content == Content::kOffer) {
    const auto offer = WireReader(parsed.rest).get<Offer>();
    if (offer.bytes > 0) take_offer(parsed.header, offer, head, receiver);
    return offer.bytes > 0;
  }
  const FrameId id = parsed.header.frame;
  Body body;
  if (!parsed.rest.empty()) {
    body = inbox_.place(kFabric, id, head, parsed.rest.size(), receiver);
    if (body.bytes.empty()) return true;
    copy_bytes(parsed.rest, body.bytes.data());
  }
  inbox_.deliver(kFabric, id, head, std::move(body), receiver);
  return true;
}

void Link::take_offer(const Header& header, Offer offer, ByteView head, Receiver& receiver) {
  if (offer.lacked_slot != 0) allowance_.note_miss();
  Body body = inbox_.place(kFabric, header.frame, head, offer.bytes, receiver);
  if (body.bytes.empty()) return send_note(StretchGrant{.offer = header.number});
  places_.push_back(
      {header.number, header.frame, {head.begin(), head.end()}, offer.bytes, std::move(body)});
  grant_stretches();
}

void Link::forget_place(FrameId id) {
  if (std::erase_if(places_, [&](const Place& place) { return place.id == id; }) > 0)
    grant_stretches();
}

// A peer can always have one, so that it never waits for what others hold.
void Link::grant_stretches() {
  for (Place& place : places_) {
    if (place.has_slot) continue;
    if (!station_.grants.make_room() && std::ranges::any_of(places_, &Place::has_slot)) return;
    place.has_slot = true;
    send_note(StretchGrant{station_.grants.grant(*this, peer()), place.offer});
  }
}

// ---- Writes ----

bool Link::handle_landed(uint32_t slot, Receiver& receiver) {
  if (const std::optional<Landing> kept = station_.grants.of_slot(slot).landing) {
    note_new_mark(*kept);
    return true;
  }
  outbox_.prefetch_oldest();
  const std::byte* body_end = station_.grants.trailer_in(slot);
  alignas(kCacheLineBytes) std::array<std::byte, kMostTrailerBytes> room;
  const ByteView copy = copy_trailer(body_end, room);
  const std::optional<Parsed> trailer = Parsed::from(copy);
  // The mark may have been guessed, and the peer's own write be yet to come.
  if (!trailer || trailer->header.ticket != station_.grants.of_slot(slot).ticket ||
      trailer->header.password != peers_password_ || !station_.seals.is_sealed(copy))
    return true;
  outbox_.prefetch_beyond_oldest();
  if (trailer->header.body_bytes > kMostBytesInSlot) return false;
  const ByteView landed(body_end - trailer->header.body_bytes, body_end);
  return trailer->header.content == Content::kStretch ? take_stretch(*trailer, landed, receiver)
                                                      : take_frame(*trailer, landed, receiver);
}

// If the body is the sealed one, this ends the grant and returns its checksum.
std::optional<Checksum> Link::copy_out(const Header& header, ByteView landed, std::byte* to) {
  const Checksum checksum = copy_and_hash(landed, to, station_.seals);
  if (checksum != header.body_digest) {
    inbox_.note_damage();
    return std::nullopt;
  }
  end_grant(header);
  return checksum;
}

// A body that is not wanted is not verified: if it has taken the detour, its memory may have been
// used again before the card read it.
void Link::end_grant(const Header& header) {
  station_.grants.end(slot_of(header.ticket));
  take_serial(header);
}

void Link::note_slot_used() {
  allowance_.note_used();
  if (allowance_.is_short() && !std::exchange(is_short_, true))
    station_.short_of_slots.push_back(this);
}

bool Link::take_frame(const Parsed& trailer, ByteView landed, Receiver& receiver) {
  if (landed.empty()) return false;
  const FrameId id = trailer.header.frame;
  if (inbox_.awaits(id) &&
      ask_to_keep(trailer.header, trailer.head,
                  {station_.landings.open(*this, id, landed.size()), landed}, receiver)) {
    note_slot_used();
    return take_notes(trailer);
  }
  Body body = inbox_.place(kFabric, id, trailer.head, landed.size(), receiver);
  const bool is_wanted = !body.bytes.empty();
  if (is_wanted) {
    const auto checksum = copy_out(trailer.header, landed, body.bytes.data());
    if (!checksum) return true;
    if (body.checksum != nullptr) *body.checksum = checksum;
  } else {
    end_grant(trailer.header);
  }
  note_slot_used();
  if (!take_notes(trailer)) return false;
  if (is_wanted) inbox_.deliver(kFabric, id, trailer.head, std::move(body), receiver);
  return true;
}

bool Link::keep_stretch(const Header& trailer, ByteView landed, Place& place, Receiver& receiver) {
  if (place.filled_bytes > 0 && !place.body.bytes.empty()) return false;
  const Landing landing =
      place.landing ? *place.landing : station_.landings.open(*this, place.id, place.body_bytes);
  const Landed stretch{.landing = landing, .bytes = landed, .offset = place.filled_bytes};
  if (!ask_to_keep(trailer, place.head, stretch, receiver)) return false;
  place.landing = landing;
  place.body = {};
  place.filled_bytes += landed.size();
  return true;
}

bool Link::take_stretch(const Parsed& trailer, ByteView landed, Receiver& receiver) {
  const auto place = std::ranges::find(places_, trailer.header.number, &Place::offer);
  if (place == places_.end() || (place->landing && station_.landings[*place->landing].stage !=
                                                       Landings::Stage::kBetweenStretches)) {
    end_grant(trailer.header);
    return take_notes(trailer);
  }
  if (landed.size() != std::min(place->body_bytes - place->filled_bytes, kMostBytesInSlot))
    return false;
  if (keep_stretch(trailer.header, landed, *place, receiver)) return take_notes(trailer);
  const std::span<std::byte> rest = place->body.bytes.last(place->body_bytes - place->filled_bytes);
  const auto checksum = copy_out(trailer.header, landed, rest.data());
  if (!checksum) return true;
  if (!take_notes(trailer)) return false;
  place->has_slot = false;
  place->filled_bytes += landed.size();
  if (landed.size() == rest.size()) {
    Place full = std::move(*place);
    places_.erase(place);
    if (full.body.checksum != nullptr && landed.size() == full.filled_bytes)
      *full.body.checksum = checksum;
    if (!full.landing || !keep_second_copy(full.id, full.head, full.body))
      inbox_.deliver(kFabric, full.id, full.head, std::move(full.body), receiver);
  }
  grant_stretches();
  return true;
}

}  // namespace lc::net::fabric
