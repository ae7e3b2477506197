#include <ranges>
#include <utility>

#include "net/fabric/link.hpp"

namespace lc::net::fabric {
namespace {

constexpr size_t kMostContentBytes = kPacketBytes - kMostHeaderAndNotesBytes - sizeof(Checksum);
static_assert(kMostCopiedBytes < kMostContentBytes);

template <typename Note>
bool has_room_for(const Composer& out, size_t most_bytes) {
  return out.size() + sizeof(Tag) + sizeof(Note) <= most_bytes;
}

Checksum checksum_of_body(const Body& body) {
  if (body.checksum == nullptr) return checksum_of(body.bytes);
  if (!*body.checksum) *body.checksum = checksum_of(body.bytes);
  return **body.checksum;
}

}  // namespace

uint64_t Station::password(JobRank from, JobRank to) const {
  const Mac mac = compute_quick_mac(key, bytes_of(std::array{from, to}));
  return WireReader(mac).get<uint64_t>();
}

bool Station::retry_blocked() {
  if (blocked.empty()) return false;
  bool progressed = false;
  for (Link* link : std::exchange(blocked, {})) progressed |= link->retry();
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

Link::Link(Route route, Station& station)
    : station_(station),
      route_(route),
      index_(station.windows_at_peers.front().size()),
      password_(station.password(station.self, route.peer)),
      peers_password_(station.password(route.peer, station.self)) {
  for (std::vector<WindowGrant>& by_link : station.windows_at_peers | std::views::reverse)
    by_link.resize(index_ + 1);
}

// ---- Bodies ----

void Link::send(ByteView head, Body&& body) {
  if (is_copied(body.bytes.size())) return send_numbered(Content::kFrame, head, body.bytes);
  add_backlog(std::ssize(body.bytes));
  bodies_expected_ -= bodies_expected_ > 0 ? 1 : 0;
  if (waiting_bodies_.empty() && start_body(head, body)) return;
  waiting_bodies_.push_back({{head.begin(), head.end()}, std::move(body)});
}

// Takes the body, unless that must wait.
bool Link::start_body(ByteView head, Body& body) {
  const bool for_slot = !body.has_final_place && fits_slot(head.size(), body.bytes.size());
  if (for_slot) ticks_without_body_ = 0;
  if (for_slot && !slots_.empty()) {
    write_into_slot(head, std::move(body));
    return true;
  }
  if (offers_.size() == kMostOffers) return false;
  send_numbered(Content::kOffer, head, bytes_of(Offer{body.bytes.size(), for_slot}));
  offers_.push_back({packets_sent_ - 1, std::move(body)});
  return true;
}

void Link::start_waiting_bodies() {
  while (!waiting_bodies_.empty() &&
         start_body(waiting_bodies_.front().head, waiting_bodies_.front().body)) {
    waiting_bodies_.pop_front();
  }
}

void Link::write_into_slot(ByteView head, Body&& body) {
  __builtin_prefetch(&slots_.back());
  station_.writes.prefetch_next();
  Writes::Pending& pending = station_.writes.add(*this, route_, {}, std::move(body));
  const Writes::TrailerRoom room = station_.writes.trailer_room(pending.write.id);
  Composer trailer(room.data);
  add_notes_and_header(trailer, kMostTrailerBytes - head.size(), Content::kFrame, head.size());
  trailer.add(head);
  pending.write.sources[1] = {trailer.bytes(), room.descriptor};
  const SlotGrant slot = slots_.back();
  slots_.pop_back();
  pending.write.target = {slot.address, slot.key};
  post_write(pending, Mark::of_slot(slot.slot, pending.body.bytes.size()));
}

bool Link::send_into_window(WindowId id, WindowPart part, Body& body) {
  const WindowGrant& window = window_at_peer(id);
  const uint64_t offset = uint64_t{part.index} * window.part_bytes;
  if (window.id != id || offset >= window.bytes ||
      body.bytes.size() != std::min<uint64_t>(window.part_bytes, window.bytes - offset)) {
    return false;
  }
  add_backlog(std::ssize(body.bytes));
  const Target target{window.target.address + offset, window.target.key};
  post_write(station_.writes.add(*this, route_, target, std::move(body)),
             Mark::of_window(window.permit, part));
  return true;
}

bool Link::write_into_place(const PlaceGrant& grant) {
  const auto offer = std::ranges::find(offers_, grant.offer, &OpenOffer::number);
  if (offer == offers_.end() || grant.bytes > offer->rest.bytes.size()) return false;
  Body& rest = offer->rest;
  Body stretch;
  if (grant.bytes == 0 || grant.bytes == rest.bytes.size()) {
    stretch = std::move(rest);
    offers_.erase(offer);
  } else {
    stretch = {.bytes = rest.bytes.first(grant.bytes), .owner = rest.owner, .home = rest.home};
    rest.bytes = rest.bytes.subspan(grant.bytes);
    rest.checksum = nullptr;
  }
  if (grant.bytes == 0) {
    add_backlog(-std::ssize(stretch.bytes));
  } else {
    post_write(station_.writes.add(*this, route_, grant.target, std::move(stretch)),
               Mark::of_place(grant.place));
  }
  return true;
}

void Link::post_write(Writes::Pending& pending, Mark mark) {
  Card::Write& write = pending.write;
  write.data = station_.checksums
                   ? mark.sealed(checksum_of_body(pending.body), write.sources[1].bytes)
                   : mark.bits();
  ++writes_sent_;
  if (!is_mute_ && blocked_writes_.empty() && writes_at_card_ < kMostWritesAtCard &&
      station_.card.write(write)) {
    ++writes_at_card_;
    return station_.writes.prefetch_next();
  }
  blocked_writes_.push_back(write.id);
  if (writes_at_card_ < kMostWritesAtCard) note_blocked();
}

void Link::handle_written(uint32_t id) {
  --writes_at_card_;
  if (backlog_bytes_ > 0) add_backlog(-std::ssize(station_.writes[id].body.bytes));
  station_.writes.remove(id);
  if (!blocked_writes_.empty()) note_blocked();
}

void Link::expect_body() {
  ticks_without_body_ = 0;
  if (++bodies_expected_ > slots_.size()) send_note(SlotRequest{bodies_expected_});
}

// ---- Packets ----

void Link::send_numbered(Content content, ByteView head, ByteView rest) {
  while (head.size() + rest.size() > kMostContentBytes) {
    const ByteView part = head.first(std::min(head.size(), kMostContentBytes));
    send_packet(Content::kPartOfHead, part, {});
    head = head.subspan(part.size());
  }
  send_packet(content, head, rest);
}

// One that must wait for the peer carries no notes, because the peer may be waiting for those.
void Link::send_packet(Content content, ByteView head, ByteView rest) {
  const bool waits = packets_sent_ - packets_acknowledged_ >= kMostUnacknowledgedPackets;
  Composer packet(station_.packet.data());
  if (waits) {
    packet.set_header(header(content, head.size()));
  } else {
    add_notes_and_header(packet, kMostHeaderAndNotesBytes, content, head.size());
  }
  packet.add(head);
  packet.add(rest);
  seal(packet);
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
  add_notes_and_header(packet, kMostHeaderAndNotesBytes, Content::kNotesOnly, 0);
  seal(packet);
  post_packet(packet.bytes());
}

void Link::add_notes_and_header(Composer& out, size_t most_bytes, Content content,
                                size_t head_bytes) {
  Grants& grants = station_.grants;
  while (windows_told_ < grants.newest_window() && has_room_for<WindowGrant>(out, most_bytes)) {
    if (const auto window = grants.grant_window(peer(), windows_told_)) out.add_note(*window);
  }
  while (allowance_.is_owed() && has_room_for<SlotGrant>(out, most_bytes)) {
    const std::optional<SlotGrant> slot = grants.grant_slot(peer());
    if (!slot) break;
    out.add_note(*slot);
    allowance_.note_granted();
  }
  out.set_header(header(content, head_bytes));
  packets_taken_told_ = packets_taken_;
  writes_landed_told_ = writes_landed_;
  has_spoken_ = true;
}

Header Link::header(Content content, size_t head_bytes) const {
  return {.password = password_,
          .from = station_.self,
          .number = packets_sent_,
          .packets_taken = packets_taken_,
          .writes_landed = writes_landed_,
          .head_bytes = static_cast<uint16_t>(head_bytes),
          .content = content};
}

void Link::seal(Composer& packet) const {
  if (station_.checksums) packet.add(bytes_of(checksum_of(packet.bytes())));
}

void Link::post_packet(ByteView packet) {
  if (!is_mute_ && blocked_packets_.empty() && station_.card.send(route_, packet)) return;
  blocked_packets_.emplace_back(packet.begin(), packet.end());
  add_backlog(std::ssize(packet));
  note_blocked();
}

// ---- What is left for later ----

void Link::note_blocked() {
  if (!is_mute_ && !std::exchange(is_blocked_, true)) station_.blocked.push_back(this);
}

bool Link::retry() {
  is_blocked_ = false;
  const size_t before = blocked_packets_.size() + blocked_writes_.size();
  while (!blocked_packets_.empty() && station_.card.send(route_, blocked_packets_.front())) {
    add_backlog(-std::ssize(blocked_packets_.front()));
    blocked_packets_.pop_front();
  }
  const auto may_write = [&] {
    return !blocked_writes_.empty() && writes_at_card_ < kMostWritesAtCard;
  };
  while (may_write() && station_.card.write(station_.writes[blocked_writes_.front()].write)) {
    ++writes_at_card_;
    blocked_writes_.pop_front();
  }
  if (!blocked_packets_.empty() || may_write()) note_blocked();
  return blocked_packets_.size() + blocked_writes_.size() < before;
}

bool Link::grant_slots_if_short() {
  is_short_ = false;
  if (!allowance_.is_short()) return false;
  send_notes();
  return true;
}

void Link::acknowledge() {
  if (packets_taken_told_ != packets_taken_ || writes_landed_told_ != writes_landed_) send_notes();
}

void Link::tick() {
  if (!has_spoken_) acknowledge();
  has_spoken_ = false;
  if (!slots_.empty() && ++ticks_without_body_ >= kTicksUntilSlotsReturn) return_slots();
}

void Link::return_slots() {
  bodies_expected_ = 0;
  Composer packet(station_.packet.data());
  for (; !slots_.empty() && has_room_for<SlotReturn>(packet, kMostHeaderAndNotesBytes);
       slots_.pop_back()) {
    packet.add_note(SlotReturn{slots_.back().slot});
  }
  send_notes(packet);
}

void Link::fall_silent() {
  is_mute_ = true;
  std::erase(station_.blocked, this);
}

void Link::say_goodbye() {
  if (is_mute_ && !owes_goodbye_) return;
  fall_silent();
  Composer packet(station_.packet.data());
  packet.set_header(header(Content::kGoodbye, 0));
  seal(packet);
  owes_goodbye_ = !station_.card.send(route_, packet.bytes());
}

void Link::close() {
  for (const uint32_t id : std::exchange(blocked_writes_, {})) station_.writes.remove(id);
  blocked_packets_.clear();
  packets_beyond_limit_.clear();
  waiting_bodies_.clear();
  offers_.clear();
  add_backlog(-static_cast<int64_t>(backlog_bytes_));
  std::erase(station_.blocked, this);
  std::erase(station_.short_of_slots, this);
}

bool Link::awaits_peer() const {
  return backlog_bytes_ > 0 || packets_acknowledged_ != packets_sent_ ||
         writes_acknowledged_ != writes_sent_;
}

void Link::add_backlog(int64_t bytes) {
  backlog_bytes_ += bytes;
  station_.backlog_bytes += bytes;
}

}  // namespace lc::net::fabric
