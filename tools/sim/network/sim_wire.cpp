#include "sim/network/sim_wire.hpp"

#include "net/fabric/wire.hpp"
#include "net/stall_clock.hpp"

namespace lc::sim {

namespace fabric = net::fabric;
using Way = Parcel::Way;

namespace {

template <typename Note>
constexpr uint32_t kNoteBytes = sizeof(fabric::Tag) + sizeof(Note);

bool is_write(Way way) {
  return way == Way::kSlot || way == Way::kStretch || way == Way::kLastStretch;
}
bool is_numbered(Way way) { return way == Way::kPacket || way == Way::kOffer; }

}  // namespace

void SimWire::catch_up(Time now) {
  if (now < next_tick_) return;
  next_tick_ = now + net::kStallCheckPeriod;
  peers_.for_each([&](Peer& each) { tick(each); });
}

void SimWire::tick(Peer& each) {
  if (!each.has_spoken && each.owes_acknowledgement) send_notes(each);
  each.has_spoken = false;
  if (each.slots == 0 || ++each.ticks_without_body < fabric::kTicksUntilSlotsReturn) return;
  each.bodies_expected = 0;
  send_notes(each, {.slots_returned = static_cast<uint8_t>(std::exchange(each.slots, 0))});
}

// ---- Sending ----

void SimWire::send(Parcel&& parcel) {
  Peer& to = peer(parcel.to);
  if (to.bodies_expected > 0 && !fabric::is_copied(parcel.body_bytes())) --to.bodies_expected;
  if (start(to, parcel)) return;
  ++to.waiting;
  waiting_.push_back(std::move(parcel));
}

// Takes the parcel, unless that must wait.
bool SimWire::start(Peer& to, Parcel& parcel) {
  const uint64_t bytes = parcel.body_bytes();
  const bool for_slot = !fabric::is_copied(bytes) && fabric::fits_slot(parcel.head_bytes, bytes);
  if (for_slot) to.ticks_without_body = 0;
  if (for_slot && to.slots > 0) {
    --to.slots;
    post(to, std::move(parcel), Way::kSlot);
    return true;
  }
  if (to.packets_sent - to.packets_acknowledged >= fabric::kMostUnacknowledgedPackets) return false;
  if (fabric::is_copied(bytes)) {
    post(to, std::move(parcel), Way::kPacket);
    return true;
  }
  if (to.offers == fabric::kMostOffers) return false;
  ++to.offers;
  Parcel offer{.head_bytes = parcel.head_bytes, .added_bytes = sizeof(fabric::Offer)};
  offer.notes = {.offer = offered_.put({std::move(parcel), bytes}), .lacked_slot = for_slot};
  post(to, std::move(offer), Way::kOffer);
  return true;
}

void SimWire::start_waiting(Peer& to) {
  to.waiting -=
      waiting_.remove_if([&](Parcel& some) { return some.to == to.node && start(to, some); });
}

void SimWire::write_stretch(Peer& to, uint32_t offer) {
  if (offered_[offer].bytes_left > fabric::kMostBytesInSlot) {
    offered_[offer].bytes_left -= fabric::kMostBytesInSlot;
    return send_notes(to, {.offer = offer}, Way::kStretch);
  }
  --to.offers;
  Parcel last = offered_.take(offer).parcel;
  last.head_bytes = 0;
  post(to, std::move(last), Way::kLastStretch);
}

void SimWire::expect_body(NodeId to) {
  Peer& expecting = peer(to);
  expecting.ticks_without_body = 0;
  if (++expecting.bodies_expected > expecting.slots)
    send_notes(expecting, {.slots_requested = expecting.bodies_expected});
}

void SimWire::send_notes(Peer& to, Parcel::Notes notes, Way way) {
  const uint32_t bytes = notes.slots_returned * kNoteBytes<fabric::SlotReturn> +
                         (way == Way::kStretchGrant ? kNoteBytes<fabric::StretchGrant> : 0);
  post(to, {.added_bytes = bytes, .notes = notes}, way);
}

void SimWire::post(Peer& to, Parcel&& parcel, Way way) {
  parcel.to = to.node;
  parcel.way = way;
  to.packets_sent += is_numbered(way) ? 1 : 0;
  add_notes(to, parcel);
  ready_.push(std::move(parcel));
}

void SimWire::add_notes(Peer& to, Parcel& parcel) {
  Parcel::Notes& notes = parcel.notes;
  const uint32_t most_bytes = is_write(parcel.way) ? fabric::kMostTrailerBytes - parcel.head_bytes
                                                   : fabric::kMostHeaderAndNotesBytes;
  parcel.added_bytes += sizeof(fabric::Header);
  while (to.allowance.is_owed() && slots_granted_ < most_slots_ &&
         parcel.added_bytes + kNoteBytes<fabric::SlotGrant> <= most_bytes) {
    to.allowance.note_granted();
    ++slots_granted_;
    ++notes.slots_granted;
    parcel.added_bytes += kNoteBytes<fabric::SlotGrant>;
  }
  notes.packets_taken = to.packets_taken_told = to.packets_taken;
  to.owes_acknowledgement = false;
  to.has_spoken = true;
}

bool SimWire::grant_slots_to_one() {
  while (!short_of_slots_.empty()) {
    Peer& to = peer(short_of_slots_.back());
    short_of_slots_.pop_back();
    to.is_short = false;
    if (!to.allowance.is_short()) continue;
    send_notes(to);
    return true;
  }
  return false;
}

// ---- Receiving ----

void SimWire::receive(NodeId node, const Parcel& parcel) {
  Peer& from = peer(node);
  from.owes_acknowledgement |= parcel.way < Way::kStretchGrant;
  from.packets_taken += is_numbered(parcel.way) ? 1 : 0;
  if (parcel.way == Way::kSlot) {
    --slots_granted_;
    from.allowance.note_used();
    if (from.allowance.is_short() && !std::exchange(from.is_short, true))
      short_of_slots_.push_back(node);
  } else if (parcel.way == Way::kStretchGrant) {
    write_stretch(from, parcel.notes.offer);
  }
  take_notes(from, parcel.notes);
  if (parcel.notes.lacked_slot) from.allowance.note_miss();
  if (parcel.way == Way::kOffer || parcel.way == Way::kStretch)
    send_notes(from, {.offer = parcel.notes.offer}, Way::kStretchGrant);
  if (from.packets_taken - from.packets_taken_told >= fabric::kPacketsPerAcknowledgement)
    send_notes(from);
}

void SimWire::take_notes(Peer& from, const Parcel::Notes& notes) {
  from.slots += notes.slots_granted;
  from.packets_acknowledged = std::max(from.packets_acknowledged, notes.packets_taken);
  for (uint32_t i = 0; i < notes.slots_returned; ++i) from.allowance.note_returned();
  slots_granted_ -= notes.slots_returned;
  if (notes.slots_requested > 0) {
    from.allowance.note_request(notes.slots_requested);
    send_notes(from);
  }
  if (from.waiting > 0) start_waiting(from);
}

}  // namespace lc::sim
