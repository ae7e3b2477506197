#include <utility>

#include "net/fabric/link.hpp"

namespace lc::net::fabric {
namespace {

// Moves a count that wraps around up to `told`, unless that is old news. False if it is more than
// was `sent`.
bool advance(uint32_t& acknowledged, uint32_t told, uint32_t sent) {
  if (static_cast<int32_t>(told - acknowledged) <= 0) return true;
  if (told - acknowledged > sent - acknowledged) return false;
  acknowledged = told;
  return true;
}

}  // namespace

// ---- Packets ----

bool Link::handle_packet(const Parsed& parsed, ByteView packet, Receiver& receiver) {
  take_serial(parsed.header);
  if (!take_notes(parsed)) return false;
  if (parsed.header.content <= Content::kGoodbye) return true;
  if (!take_in_order(parsed, packet, receiver)) return false;
  if (packets_taken_ - packets_taken_told_ >= kPacketsPerAcknowledgement) send_notes();
  return true;
}

void Link::take_serial(const Header& header) {
  serials_taken_.add(header.serial);
  if (header.content > Content::kGoodbye)
    last_serial_owed_ = std::max(last_serial_owed_, header.serial);
}

bool Link::take_notes(const Parsed& parsed) {
  const uint32_t packets_posted = packets_sent_ - packets_beyond_limit_.size();
  if (!advance(packets_acknowledged_, parsed.header.packets_taken, packets_posted) ||
      parsed.header.serials_taken > serials_sent_) {
    return false;
  }
  serials_acknowledged_ = std::max(serials_acknowledged_, parsed.header.serials_taken);
  if (!packets_beyond_limit_.empty()) release_packets();
  for (WireReader in(parsed.notes); !in.finished();) {
    if (!take_note(in.get<Tag>(), in)) return false;
  }
  if (!waiting_bodies_.empty()) start_waiting_bodies();
  return true;
}

bool Link::take_note(Tag tag, WireReader& in) {
  switch (tag) {
    case Tag::kSlotGrant: {
      const auto grant = in.get<SlotGrant>();
      if (in.ok()) slots_.push_back(grant);
      return in.ok();
    }
    case Tag::kStretchGrant: {
      const auto grant = in.get<StretchGrant>();
      return in.ok() && write_stretch(grant);
    }
    case Tag::kSlotRequest:
      allowance_.note_request(in.get<SlotRequest>().slots);
      send_notes();
      return in.ok();
    case Tag::kSlotReturn: {
      const uint32_t number = in.get<SlotReturn>().slot;
      if (!in.ok() || station_.grants.of_slot(number).holder != peer()) return false;
      station_.grants.end(number);
      allowance_.note_returned();
      return true;
    }
  }
  return false;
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
    if (offer.bytes > 0) take_offer(parsed.header.number, offer, head, receiver);
    return offer.bytes > 0;
  }
  Body body;
  if (!parsed.rest.empty()) {
    body = receiver.place_body(peer(), head, parsed.rest.size());
    if (body.bytes.size() < parsed.rest.size()) return true;
    body.bytes = body.bytes.first(parsed.rest.size());
    copy_bytes(parsed.rest, body.bytes.data());
  }
  receiver.on_frame(peer(), head, std::move(body));
  return true;
}

void Link::take_offer(uint32_t number, Offer offer, ByteView head, Receiver& receiver) {
  if (offer.lacked_slot != 0) allowance_.note_miss();
  Body body = receiver.place_body(peer(), head, offer.bytes);
  if (body.bytes.size() < offer.bytes) return send_note(StretchGrant{.offer = number});
  body.bytes = body.bytes.first(offer.bytes);
  places_.push_back({number, {head.begin(), head.end()}, std::move(body)});
  grant_stretches();
}

// A peer can always have one, so that it never waits for what others hold.
void Link::grant_stretches() {
  for (Place& place : places_) {
    if (place.has_slot) continue;
    if (!station_.grants.make_room() && std::ranges::any_of(places_, &Place::has_slot)) return;
    place.has_slot = true;
    send_note(StretchGrant{station_.grants.grant(peer()), place.offer});
  }
}

// ---- Writes ----

bool Link::handle_landed(uint32_t slot, Receiver& receiver) {
  const std::byte* body_end = station_.grants.trailer_in(slot);
  std::array<std::byte, kMostTrailerBytes> copy;
  copy_bytes({body_end, copy.size()}, copy.data());
  const std::optional<Parsed> trailer = station_.seals.open(station_.self, copy);
  if (!trailer || trailer->header.ticket != station_.grants.of_slot(slot).ticket)
    return pass_over_unsealed();
  if (trailer->header.body_bytes > kMostBytesInSlot) return false;
  const ByteView landed(body_end - trailer->header.body_bytes, body_end);
  return trailer->header.content == Content::kStretch ? take_stretch(*trailer, landed, receiver)
                                                      : take_frame(*trailer, landed, receiver);
}

// A mark of 32 bits can be guessed, and the peer's own write may be yet to come. A longer one shows
// that it has come, and was damaged.
bool Link::pass_over_unsealed() const { return station_.mark_mask != UINT64_MAX; }

// If the body is the sealed one, this ends the grant and returns its checksum. With nowhere to copy
// it to, it is only verified.
std::optional<Checksum> Link::copy_out(const Header& header, ByteView landed, std::byte* to) {
  const ByteView kept = to != nullptr ? ByteView(to, copy_bytes(landed, to)) : landed;
  const Checksum checksum = station_.seals.checksum(kept);
  if (!station_.seals.is_body(station_.self, header, checksum)) return std::nullopt;
  station_.grants.end(slot_of(header.ticket));
  take_serial(header);
  return checksum;
}

bool Link::take_frame(const Parsed& trailer, ByteView landed, Receiver& receiver) {
  if (landed.empty()) return false;
  Body body = receiver.place_body(peer(), trailer.head, landed.size());
  const bool is_wanted = body.bytes.size() >= landed.size();
  const auto checksum = copy_out(trailer.header, landed, is_wanted ? body.bytes.data() : nullptr);
  if (!checksum) return pass_over_unsealed();
  allowance_.note_used();
  if (allowance_.is_short() && !std::exchange(is_short_, true))
    station_.short_of_slots.push_back(this);
  if (!take_notes(trailer)) return false;
  if (!is_wanted) return true;
  body.bytes = body.bytes.first(landed.size());
  if (body.checksum != nullptr) *body.checksum = checksum;
  receiver.on_frame(peer(), trailer.head, std::move(body));
  return true;
}

bool Link::take_stretch(const Parsed& trailer, ByteView landed, Receiver& receiver) {
  const auto place = std::ranges::find(places_, trailer.header.number, &Place::offer);
  if (place == places_.end()) return false;
  const std::span<std::byte> rest = place->body.bytes.subspan(place->filled_bytes);
  if (landed.size() != std::min<uint64_t>(rest.size(), kMostBytesInSlot)) return false;
  const auto checksum = copy_out(trailer.header, landed, rest.data());
  if (!checksum) return pass_over_unsealed();
  if (!take_notes(trailer)) return false;
  place->has_slot = false;
  place->filled_bytes += landed.size();
  if (landed.size() == rest.size()) {
    Place full = std::move(*place);
    places_.erase(place);
    if (full.body.checksum != nullptr && landed.size() == full.filled_bytes)
      *full.body.checksum = checksum;
    receiver.on_frame(peer(), full.head, std::move(full.body));
  }
  grant_stretches();
  return true;
}

}  // namespace lc::net::fabric
