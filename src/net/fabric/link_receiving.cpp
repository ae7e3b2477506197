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

bool Link::handle_packet(ByteView packet, Receiver& receiver) {
  if (station_.checksums) {
    const auto claimed = WireReader(packet.last(sizeof(Checksum))).get<Checksum>();
    packet = packet.first(packet.size() - sizeof(Checksum));
    if (checksum_of(packet) != claimed) return false;
  }
  const std::optional<Parsed> parsed = Parsed::from(packet);
  if (!parsed || !take_notes(*parsed)) return false;
  if (parsed->header.content <= Content::kGoodbye) return true;
  if (!take_in_order(*parsed, packet, receiver)) return false;
  if (packets_taken_ - packets_taken_told_ >= kPacketsPerAcknowledgement) send_notes();
  return true;
}

bool Link::take_notes(const Parsed& parsed) {
  const uint32_t packets_posted = packets_sent_ - packets_beyond_limit_.size();
  if (!advance(packets_acknowledged_, parsed.header.packets_taken, packets_posted) ||
      !advance(writes_acknowledged_, parsed.header.writes_landed, writes_sent_)) {
    return false;
  }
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
    case Tag::kWindowGrant: {
      const auto grant = in.get<WindowGrant>();
      window_at_peer(grant.id) = grant;
      return in.ok();
    }
    case Tag::kPlaceGrant: {
      const auto grant = in.get<PlaceGrant>();
      return in.ok() && write_into_place(grant);
    }
    case Tag::kSlotRequest:
      allowance_.note_request(in.get<SlotRequest>().slots);
      send_notes();
      return in.ok();
    case Tag::kSlotReturn: {
      const uint32_t number = in.get<SlotReturn>().slot;
      if (!in.ok() || station_.grants.holder_of_slot(number) != peer()) return false;
      station_.grants.free_slot(number);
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
  if (body.bytes.size() < offer.bytes) return send_note(PlaceGrant{.offer = number});
  body.bytes = body.bytes.first(offer.bytes);
  send_note(
      station_.grants.grant_place({peer(), number, {head.begin(), head.end()}, std::move(body)}));
}

// ---- Writes ----

bool Link::handle_landed(uint64_t data, Receiver& receiver) {
  ++writes_landed_;
  switch (Mark(data).kind()) {
    case Mark::Kind::kSlot:
      return take_slot(data, receiver);
    case Mark::Kind::kPlace:
      return take_stretch(data, receiver);
    case Mark::Kind::kWindow:
      return take_window_part(data, receiver);
  }
  return false;
}

// A mark that was damaged may name a grant whose write is still to come. So none ends before the
// write has been verified.
bool Link::take_slot(uint64_t data, Receiver& receiver) {
  const Mark mark(data);
  if (!fits_slot(0, mark.body_bytes())) return false;
  const ByteView landed(station_.grants.slot_data(mark.slot()), mark.body_bytes());
  const ByteView room(std::to_address(landed.end()), kMostTrailerBytes);
  const std::optional<Parsed> trailer = Parsed::from(room);
  std::optional<Checksum> checksum;
  if (!trailer || !is_from_peer(trailer->header) ||
      !is_intact(data, landed, room.first(room.size() - trailer->rest.size()), &checksum)) {
    return false;
  }
  Body body = station_.grants.take_slot(mark.slot(), landed.size());
  if (body.checksum != nullptr) *body.checksum = checksum;
  allowance_.note_used();
  if (allowance_.is_short() && !std::exchange(is_short_, true))
    station_.short_of_slots.push_back(this);
  if (!take_notes(*trailer)) return false;
  // The head lies in the slot, which the receiver could drop and have granted again at once.
  std::array<std::byte, kMostTrailerBytes> head;
  receiver.on_frame(peer(), {head.data(), copy_bytes(trailer->head, head.data())}, std::move(body));
  return true;
}

bool Link::take_stretch(uint64_t data, Receiver& receiver) {
  const uint32_t number = Mark(data).place();
  const Grants::Place& granted = *station_.grants.find_place(number);
  const bool is_all = granted.stretch.size() == granted.body.bytes.size();
  if (!is_intact(data, granted.stretch, {}, is_all ? granted.body.checksum : nullptr)) return false;
  if (granted.bytes_after_stretch() > 0) {
    send_note(station_.grants.grant_next_stretch(number));
    return true;
  }
  Grants::Place place = station_.grants.take_place(number);
  receiver.on_frame(peer(), place.head, std::move(place.body));
  return true;
}

bool Link::take_window_part(uint64_t data, Receiver& receiver) {
  const Mark mark(data);
  const Grants::Permit& permit = *station_.grants.find_permit(mark.permit());
  if (permit.bytes.empty()) return true;
  const uint64_t offset = uint64_t{mark.part().index} * permit.part_bytes;
  if (offset >= permit.bytes.size()) return false;
  const ByteView rest = permit.bytes.subspan(offset);
  if (!is_intact(data, rest.first(std::min<size_t>(rest.size(), permit.part_bytes)), {}, nullptr))
    return false;
  receiver.on_window_part(peer(), permit.window, mark.part());
  return true;
}

bool Link::is_intact(uint64_t data, ByteView body, ByteView trailer,
                     std::optional<Checksum>* kept) const {
  if (!station_.checksums) return true;
  const Checksum checksum = checksum_of(body);
  if (kept != nullptr) *kept = checksum;
  return Mark(data).sealed(checksum, trailer) == data;
}

}  // namespace lc::net::fabric
