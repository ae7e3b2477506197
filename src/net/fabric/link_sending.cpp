#include <utility>

#include "net/fabric/link.hpp"

namespace lc::net::fabric {
namespace {

constexpr size_t kMostContentBytes = kPacketBytes - kMostHeaderAndNotesBytes;
static_assert(kMostCopiedBytes < kMostContentBytes);

template <typename Note>
bool has_room_for(const Composer& out, size_t most_bytes) {
  return out.size() + sizeof(Tag) + sizeof(Note) <= most_bytes;
}

}  // namespace

// Those that are still blocked join the end of the list again.
bool Station::retry_each() {
  bool progressed = false;
  for (size_t left = blocked.size(); left > 0; --left) progressed |= blocked.pop()->retry();
  return progressed;
}

// One at a time, so that what arrives meanwhile does not wait.
bool Station::grant_slots_to_one() {
  while (!short_of_slots.empty()) {
    Link* link = short_of_slots.back();
    short_of_slots.pop_back();
    if (link->grant_slots_if_short()) return true;
  }
  return false;
}

// ---- Bodies ----

void Link::send(ByteView head, Body&& body) {
  const bool is_short = is_copied(body.bytes.size());
  Sending& frame = outbox_.add(ids_.next(!body.bytes.empty()), head, body.bytes,
                               is_short ? 0 : digest_to_send(station_.seals.body_key(), body));
  ids_.use(frame.id);
  if (is_short) {
    send_numbered(Content::kFrame, frame.id, head, body.bytes);
    frame.last_serial = serials_sent_;
    return;
  }
  frame.owner = std::move(body.owner);
  add_backlog(std::ssize(body.bytes));
  bodies_expected_ -= bodies_expected_ > 0 ? 1 : 0;
  if (!waiting_bodies_.empty() || !start_body(frame, body))
    waiting_bodies_.push_back({&frame, std::move(body)});
}

// Takes the body, unless that must wait.
bool Link::start_body(Sending& frame, Body& body) {
  const bool for_slot = fits_slot(frame.head_bytes, body.bytes.size());
  if (for_slot) ticks_without_body_ = 0;
  if (!for_slot || slots_.empty()) return offer(frame, body, for_slot);
  const SlotGrant slot = slots_.back();
  slots_.pop_back();
  write(station_.sendings.begin_write(*this, body, &frame), slot,
        {.content = Content::kFrame,
         .frame = frame.id,
         .ticket = slot.ticket,
         .body_digest = frame.checksum,
         .body_bytes = static_cast<uint32_t>(body.bytes.size())},
        frame.head(), body.bytes);
  frame.last_serial = serials_sent_;
  return true;
}

bool Link::offer(Sending& frame, Body& body, bool for_slot) {
  if (offers_.size() == kMostOffers) return false;
  send_numbered(Content::kOffer, frame.id, frame.head(),
                bytes_of(Offer{body.bytes.size(), for_slot}));
  offers_.push_back({packets_sent_ - 1, &frame, std::move(body)});
  return true;
}

void Link::start_waiting_bodies() {
  while (!waiting_bodies_.empty() &&
         start_body(*waiting_bodies_.front().frame, waiting_bodies_.front().body)) {
    waiting_bodies_.pop_front();
  }
}

void Link::write_stretch(const StretchGrant& grant) {
  const auto offer = std::ranges::find(offers_, grant.offer, &OpenOffer::number);
  const bool is_wanted = grant.slot.ticket != kNoTicket;
  if (offer == offers_.end()) {
    if (is_wanted) send_note(StretchReturn{slot_of(grant.slot.ticket)});
    return;
  }
  Sending& frame = *offer->frame;
  if (&frame == &outbox_.oldest()) stalled_ticks_ = 0;
  Body& rest = offer->rest;
  const bool is_last = !is_wanted || rest.bytes.size() <= kMostBytesInSlot;
  Body stretch;
  if (is_last) {
    stretch = std::move(rest);
    offers_.erase(offer);
  } else {
    stretch = {.bytes = rest.bytes.first(kMostBytesInSlot), .home = rest.home};
    rest.bytes = rest.bytes.subspan(kMostBytesInSlot);
    rest.checksum = nullptr;
  }
  if (is_wanted) {
    stretch.owner = frame.owner;
    const Subject subject{.content = Content::kStretch,
                          .number = static_cast<uint32_t>(grant.offer),
                          .ticket = grant.slot.ticket,
                          .body_digest = digest_to_send(station_.seals.body_key(), stretch),
                          .body_bytes = static_cast<uint32_t>(stretch.bytes.size())};
    write(station_.sendings.begin_write(*this, stretch, nullptr), grant.slot, subject, {},
          stretch.bytes);
  } else {
    add_backlog(-std::ssize(stretch.bytes));
  }
  if (is_last) frame.last_serial = is_wanted ? serials_sent_ : 0;
}

// The trailer comes last, so that a card which writes in order has finished once that is there.
void Link::write(Sending& sending, const SlotGrant& slot, const Subject& subject, ByteView head,
                 ByteView body) {
  const Sendings::Trailer room = station_.sendings.trailer_of(sending);
  Composer trailer(room.bytes);
  add_notes(trailer, kMostTrailerBytes - head.size());
  seal(trailer, subject, head);
  post_write({.to = route_,
              .scratch = &sending,
              .sources = {{{body, sending.source->descriptor}, {trailer.bytes(), room.descriptor}}},
              .target = {slot.trailer.address - body.size(), slot.trailer.key},
              .data = station_.mark(slot.ticket)});
}

void Link::post_write(const Card::Write& write) {
  if (blocked_writes_.empty() && may_write() && station_.card.write(write)) [[likely]] {
    ++writes_at_card_;
    return;
  }
  blocked_writes_.push(write);
  if (writes_at_card_ < kMostWritesAtCard) note_blocked();
}

void Link::handle_written(Sending& write) {
  --writes_at_card_;
  if (backlog_bytes_ > 0) add_backlog(-int64_t{write.write_bytes});
  station_.sendings.end_write(write);
  if (!blocked_writes_.empty()) note_blocked();
}

void Link::doubt_peer() {
  doubt_ = Doubt::kNew;
  if (!blocked_writes_.empty()) note_blocked();
}

void Link::challenge_peer() {
  doubt_ = Doubt::kChallenged;
  challenge_ = packets_sent_;
  send_packet({.content = Content::kPartOfHead}, {}, {});
  request_acknowledgement();
}

void Link::note_answer() {
  if (static_cast<int32_t>(packets_acknowledged_ - challenge_) <= 0) return;
  doubt_ = Doubt::kNone;
  note_blocked();
}

void Link::expect_body() {
  ticks_without_body_ = 0;
  if (++bodies_expected_ > slots_.size()) send_note(SlotRequest{bodies_expected_});
}

// ---- Packets ----

void Link::request_acknowledgement() {
  if (outbox_.empty()) return;
  Composer packet(station_.packet.data());
  packet.add(bytes_of(Tag::kAcknowledgementRequest));
  send_notes(packet);
}

void Link::send_numbered(Content content, FrameId id, ByteView head, ByteView rest) {
  while (head.size() + rest.size() > kMostContentBytes) {
    const ByteView part = head.first(std::min(head.size(), kMostContentBytes));
    send_packet({.content = Content::kPartOfHead}, part, {});
    head = head.subspan(part.size());
  }
  send_packet({.content = content, .frame = id}, head, rest);
}

// One that must wait for the peer carries no notes, because the peer may be waiting for those.
void Link::send_packet(Subject subject, ByteView head, ByteView rest) {
  const bool waits = packets_sent_ - packets_acknowledged_ >= kMostUnacknowledgedPackets;
  Composer packet(station_.packet.data());
  if (!waits) add_notes(packet, kMostHeaderAndNotesBytes);
  subject.number = packets_sent_;
  seal(packet, subject, head, rest);
  ++packets_sent_;
  if (!waits) return post_packet(packet.bytes());
  packets_beyond_limit_.emplace_back(packet.bytes().begin(), packet.bytes().end());
  add_backlog(std::ssize(packet.bytes()));
}

void Link::release_packets() {
  while (!packets_beyond_limit_.empty()) {
    const Bytes& packet = packets_beyond_limit_.front();
    const uint32_t number = packets_sent_ - packets_beyond_limit_.size();
    if (number - packets_acknowledged_ >= kMostUnacknowledgedPackets) return;
    post_packet(packet);
    add_backlog(-std::ssize(packet));
    packets_beyond_limit_.pop_front();
  }
}

void Link::send_notes(Composer packet) {
  add_notes(packet, kMostHeaderAndNotesBytes);
  seal(packet, {.content = Content::kNotesOnly});
  post_packet(packet.bytes());
}

void Link::add_notes(Composer& out, size_t most_bytes) {
  while (allowance_.is_owed() && has_room_for<SlotGrant>(out, most_bytes) &&
         station_.grants.make_room()) {
    out.add_note(station_.grants.grant(*this, peer()));
    allowance_.note_granted();
  }
  packets_taken_told_ = packets_taken_;
  serials_taken_told_ = serials_to_acknowledge();
  has_spoken_ = true;
}

// Fills in the rest of the header, and adds what follows the notes.
void Link::seal(Composer& out, const Subject& subject, ByteView head, ByteView rest) {
  ++serials_sent_;
  if (subject.content != Content::kNotesOnly) last_serial_awaited_ = serials_sent_;
  out.set_header({.password = own_password_,
                  .body_digest = subject.body_digest,
                  .serial = serials_sent_,
                  .serials_taken = serials_to_acknowledge(),
                  .ticket = subject.ticket,
                  .frame = subject.frame,
                  .from = station_.self,
                  .number = subject.number,
                  .packets_taken = packets_taken_,
                  .body_bytes = subject.body_bytes,
                  .head_bytes = static_cast<uint16_t>(head.size()),
                  .content = subject.content});
  out.add(head);
  out.add(rest);
  station_.seals.seal(out.bytes());
}

void Link::post_packet(ByteView packet) {
  if (blocked_packets_.empty() && station_.card.send(route_, packet)) return;
  blocked_packets_.emplace_back(packet.begin(), packet.end());
  add_backlog(std::ssize(packet));
  note_blocked();
}

// ---- What is left for later ----

void Link::note_blocked() {
  if (!std::exchange(is_blocked_, true)) station_.blocked.push(this);
}

bool Link::retry() {
  is_blocked_ = false;
  const size_t before = blocked_packets_.size() + blocked_writes_.size();
  while (!blocked_packets_.empty() && station_.card.send(route_, blocked_packets_.front())) {
    add_backlog(-std::ssize(blocked_packets_.front()));
    blocked_packets_.pop_front();
  }
  const auto has_write = [&] { return !blocked_writes_.empty(); };
  if (has_write() && doubt_ == Doubt::kNew && blocked_packets_.empty()) challenge_peer();
  while (has_write() && may_write() && station_.card.write(blocked_writes_.front())) {
    ++writes_at_card_;
    blocked_writes_.drop_front();
  }
  if (!blocked_packets_.empty() || (has_write() && may_write())) note_blocked();
  return blocked_packets_.size() + blocked_writes_.size() < before;
}

bool Link::grant_slots_if_short() {
  is_short_ = false;
  if (!allowance_.is_short()) return false;
  send_notes();
  return true;
}

void Link::acknowledge() {
  if (packets_taken_told_ != packets_taken_ ||
      serials_taken_told_ < std::min(serials_to_acknowledge(), last_serial_owed_)) {
    send_notes();
  }
}

void Link::tick() {
  const bool waits = !outbox_.empty() || (!is_set_aside_ && !blocked_packets_.empty());
  stalled_ticks_ = waits ? stalled_ticks_ + 1 : 0;
  if (!has_spoken_) acknowledge();
  has_spoken_ = false;
  if (!slots_.empty() && ++ticks_without_body_ >= kTicksUntilSlotsReturn) return_slots();
}

void Link::return_slots() {
  bodies_expected_ = 0;
  Composer packet(station_.packet.data());
  for (; !slots_.empty() && has_room_for<SlotReturn>(packet, kMostHeaderAndNotesBytes);
       slots_.pop_back()) {
    packet.add_note(SlotReturn{slot_of(slots_.back().ticket)});
  }
  send_notes(packet);
}

void Link::set_aside() {
  if (!std::exchange(is_set_aside_, true)) station_.backlog_bytes -= backlog_bytes_;
  for (const WaitingFrame& waiting : waiting_bodies_) backlog_bytes_ -= waiting.body.bytes.size();
  for (const OpenOffer& offer : offers_) backlog_bytes_ -= offer.rest.bytes.size();
  waiting_bodies_.clear();
  offers_.clear();
  stalled_ticks_ = 0;
  station_.sendings.disown(*this);
}

void Link::close() {
  set_aside();
  while (!blocked_writes_.empty())
    station_.sendings.end_write(static_cast<Sending&>(*blocked_writes_.pop().scratch));
  blocked_packets_.clear();
  packets_beyond_limit_.clear();
  places_.clear();
  backlog_bytes_ = 0;
  station_.blocked.erase_if([this](const Link* link) { return link == this; });
  std::erase(station_.short_of_slots, this);
}

bool Link::awaits_peer() const {
  return backlog_bytes_ > 0 || packets_acknowledged_ != packets_sent_ ||
         serials_acknowledged_ < last_serial_awaited_;
}

void Link::add_backlog(int64_t bytes) {
  backlog_bytes_ += bytes;
  if (!is_set_aside_) station_.backlog_bytes += bytes;
}

}  // namespace lc::net::fabric
