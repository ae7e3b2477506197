#include "runtime/scripts/frame_carrier.hpp"

#include "runtime/scripts/wire_head.hpp"
#include "script/relays.hpp"
#include "shm/order_of_presums.hpp"

namespace lc::runtime {

namespace {

using protocol::Stamp;
using script::Head;
using script::Route;
using Answer = script::Player::Admission::Answer;

bool has_own_body(const Head& head) {
  if (is_parcel(head)) return !is_short_parcel(head);
  return head.label.topic == script::Topic::kPieces && head.content.bytes > 0;
}

// While only short calls are open, nobody listens for a node's other ranks.
JobRank reader_on(NodeId node, const Group& group, const Head& head) {
  if (route_of(head) == Route::kByFirstRanks) return group.engine_of(node);
  if (route_of(head) != Route::kDirect)
    return group.engine_of(
        script::next_relay(group.info.node(), node, group.layout().node_count()));
  if (is_parcel(head)) return receiver_on(node, group, head);
  if (head.label.topic == script::Topic::kAgreement) return group.engine_of(node);
  const std::span<const Rank> ranks = group.layout().ranks_on(node);
  return group.members[ranks[group.local_index() % ranks.size()]];
}

// A letter's body lasts only until the node commits. So it must be one that the commit needs, and
// no message of the agreement.
bool goes_by_first_rank(const Head& head, const Group& group) {
  if (is_parcel(head)) return group.local_index() > 0 && route_of(head) != Route::kDirect;
  const uint32_t senders = group.memory->header().link.all_ranks_send.load()
                               ? FrameCarrier::kMostSendersToARank * group.layout().fewest_ranks()
                               : 1;
  return head.label.topic == script::Topic::kPieces && group.local_index() >= senders;
}

}  // namespace

std::optional<FrameCarrier::Frame> FrameCarrier::decode(ByteView bytes) {
  WireReader reader(bytes);
  const auto stamp = reader.get<Stamp>();
  if (stamp.kind != Stamp::Kind::kScript) return std::nullopt;
  Head head = get_head(reader);
  if (route_of(head) != Route::kDirect) reader.get_into(head.goal);
  if (!reader.ok() || reader.rest().size() != (has_own_body(head) ? 0 : head.content.bytes))
    return std::nullopt;
  return Frame{stamp, head, reader.rest()};
}

// ---- Sending ----

void FrameCarrier::send(CommPlayer& from, const Head& head, const script::Body& body,
                        std::span<const script::Send> sends) {
  const Group& group = from.group();
  const Handover handover(group);
  const bool is_handed_over = goes_by_first_rank(head, group);
  const bool is_copied = is_short_parcel(head) && head.label.origin != group.info.node();
  for (const script::Send& send : sends) {
    const Letter letter{head, shm::address_of(body.place), send};
    if (!is_handed_over) {
      departures_.push_back({letter, from.shared_group(), from.arena()});
      if (is_copied) departures_.back().relayed.assign(body.bytes.begin(), body.bytes.end());
    } else if (!handover.post(letter)) {
      delayed_.push_back({letter, handover, group.memory});
    }
  }
  // A player rings once for all its parcels.
  if (is_handed_over && !is_parcel(head)) handover.ring_bell();
  has_unsent_ = !departures_.empty() || !delayed_.empty();
}

bool FrameCarrier::take_turn(protocol::Pacer& pacer) {
  bool progressed = offer_early() || !departures_.empty();
  for (const auto& [letter, group, arena, relayed] : departures_)
    pace(letter, *group, *arena, pacer, relayed);
  departures_.clear();

  const auto is_done_with = [](const Delayed& delayed) {
    if (delayed.memory->ledger().frozen()) return true;
    const bool is_posted = delayed.handover.post(delayed.letter);
    delayed.handover.ring_bell();
    return is_posted;
  };
  progressed |= std::erase_if(delayed_, is_done_with) > 0;
  has_unsent_ = !delayed_.empty();
  return progressed;
}

bool FrameCarrier::collect_letters(const CommPlayer& player, protocol::Pacer& pacer) {
  const Group& group = player.group();
  bool any = false;
  Handover(group).collect([&](const Letter& letter) {
    if (group.memory->ledger().frozen()) return;
    if (!is_parcel(letter.head))
      shm::show_order_of_presums(*group.memory, letter.head.seq, letter.head.operation);
    pace(letter, group, *player.arena(), pacer);
    any = true;
  });
  return any;
}

// To the pacer, a head is a message's value, and a piece its payload.
void FrameCarrier::pace(const Letter& letter, const Group& group, Arena& arena,
                        protocol::Pacer& pacer, ByteView relayed) {
  const Head& head = letter.head;
  // A second copy or a request has become needless, and its memory may serve again.
  if (is_parcel(head) && head.seq <= group.memory->ledger().committed()) return;
  RoomWriter writer(head_);
  writer.put(head.seq, head.operation, head.label, head.ranks, head.votes, head.content.bytes,
             head.content.form, head.content.digest);
  if (route_of(head) != Route::kDirect) writer.put(letter.send.to);
  protocol::Message message{.operation = head.operation};
  if (has_own_body(head)) {
    Ref<SharedBlock> block = arena.view(letter.body, head.content.bytes);
    block->checksum = head.content.digest;
    message.payload = std::move(block);
  } else {
    writer.put_raw(relayed.empty() ? group.memory->at(letter.body, head.content.bytes) : relayed);
  }
  message.annex = parts_.annex(writer.written());
  const auto urgency = message.payload ? letter.send.urgency : protocol::Urgency::kControl;
  pacer.push(reader_on(letter.send.to, group, head), head.comm, urgency, std::move(message),
             Stamp::Kind::kScript);
}

// ---- Receiving ----

net::Body FrameCarrier::place_body(const std::shared_ptr<CommPlayer>& to, const Head& head) {
  release_abandoned();
  arrivals_.reserve(arrivals_.size() + 1);
  const script::Player::Admission admission = to->admit(head);
  if (admission.answer != Answer::kWanted && admission.answer != Answer::kLater) return {};
  Arena& arena = *to->arena();
  const uint64_t bytes = head.content.bytes;
  Ref<SharedBlock> block = admission.answer == Answer::kWanted
                               ? arena.view(shm::address_of(admission.outcome.place), bytes)
                               : arena.allocate(bytes);
  arrivals_.push_back({to, head, admission, block});
  return body_of(std::move(block));
}

void FrameCarrier::on_body(const net::Body& body) {
  const auto found = std::ranges::find(arrivals_, body.owner.get(), [](const Arrival& arrival) {
    return static_cast<const Counted*>(arrival.block.get());
  });
  if (found == arrivals_.end()) return;  // Its communicator has been freed.
  const Arrival arrival = std::move(*found);
  arrivals_.erase(found);
  if (arrival.admission.answer == Answer::kWanted) {
    arrival.to->player().finish(arrival.admission.claim, arrival.admission.outcome);
  } else if (!offer(arrival)) {
    early_.push_back(arrival);
  }
}

bool FrameCarrier::has_early_crates() const {
  return std::ranges::any_of(early_, [](const Arrival& early) { return is_for_dock(early.head); });
}

void FrameCarrier::drop_used() {
  std::erase_if(in_use_, [](const Arrival& used) {
    const Seq seq = used.head.seq;
    shm::CommMemory& memory = *used.to->group().memory;
    // A parcel may be copied out after the commit, and from a crate by any rank of the node.
    return seq <= memory.ledger().committed() &&
           (!is_parcel(used.head) || seq <= memory.completed_by_all(seq));
  });
}

bool FrameCarrier::offer_early() {
  drop_used();
  return std::erase_if(early_, [this](const Arrival& early) { return offer(early); }) > 0;
}

// Returns false if it is still too early. An addend is summed where it lies. A result cannot come
// before the rank has entered, so only a second copy of one is ever moved.
bool FrameCarrier::offer(const Arrival& early) {
  if (is_for_dock(early.head)) {
    in_use_.push_back(early);
    if (early.to->land(early.head, early.block->address)) return true;
    in_use_.pop_back();
    return false;
  }
  script::Player::Admission admission = early.to->admit(early.head);
  if (admission.answer != Answer::kWanted) return admission.answer != Answer::kLater;
  if (admission.claim.row().yields_result()) {
    copy_bytes({early.block->data, early.block->bytes}, admission.room.data());
  } else {
    admission.outcome.place = shm::place_of(early.block->address);
    in_use_.push_back(early);
  }
  early.to->player().finish(admission.claim, admission.outcome);
  return true;
}

void FrameCarrier::forget(CommId id) {
  const auto is_for_it = [id](const Arrival& arrival) { return arrival.head.comm == id; };
  std::erase_if(arrivals_, is_for_it);
  std::erase_if(early_, is_for_it);
  std::erase_if(in_use_, is_for_it);
}

// The transport drops a body whose connection has ended, and asks for a place again.
void FrameCarrier::release_abandoned() {
  std::erase_if(arrivals_, [](const Arrival& arrival) {
    const bool is_abandoned = arrival.block.use_count() == 1;
    if (is_abandoned && arrival.admission.answer == Answer::kWanted)
      arrival.to->player().release(arrival.admission.claim);
    return is_abandoned;
  });
}

}  // namespace lc::runtime
