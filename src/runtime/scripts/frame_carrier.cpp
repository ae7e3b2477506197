#include "runtime/scripts/frame_carrier.hpp"

#include "runtime/scripts/wire_head.hpp"
#include "shm/order_of_presums.hpp"

namespace lc::runtime {

namespace {

using protocol::Stamp;
using script::Head;
using Answer = script::Player::Admission::Answer;

bool has_own_body(const Head& head) {
  if (is_parcel(head)) return !is_short_parcel(head);
  return head.label.topic == script::Topic::kPieces && head.content.bytes > 0;
}

// While only short calls are open, nobody listens for a node's other ranks.
JobRank reader_on(NodeId node, const Group& group, const Head& head) {
  if (is_parcel(head)) return receiver_on(node, group, head);
  if (head.label.topic == script::Topic::kAgreement) return group.engine_of(node);
  const std::span<const Rank> ranks = group.layout().ranks_on(node);
  return group.members[ranks[group.local_index() % ranks.size()]];
}

// A letter's body lasts only until the node commits. So it must be one that the commit needs, and
// no message of the agreement or second copy.
bool goes_by_first_rank(const Head& head, const Group& group) {
  if (is_crate(head)) {
    return group.info.is_crowded() && group.local_index() > 0 && has_own_body(head) &&
           script::receiver_of(head.label) == 0;
  }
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
  const Head head = get_head(reader);
  if (!reader.ok() || reader.rest().size() != (has_own_body(head) ? 0 : head.content.bytes))
    return std::nullopt;
  return Frame{stamp, head, reader.rest()};
}

// ---- Sending ----

void FrameCarrier::send(CommPlayer& from, const Head& head, const script::Body& body,
                        std::span<const script::Send> sends) {
  const Group& group = from.group();
  const Handover handover(*group.memory, group.local_index());
  const bool is_handed_over = goes_by_first_rank(head, group);
  for (const script::Send& send : sends) {
    const Letter letter{head, shm::address_of(body.place), send};
    if (!is_handed_over) {
      departures_.push_back({letter, reader_on(send.to, group, head), from.arena()});
    } else if (!handover.post(letter)) {
      delayed_.push_back({letter, handover, group.memory});
    }
  }
  has_unsent_ = !departures_.empty() || !delayed_.empty();
}

bool FrameCarrier::take_turn(protocol::Pacer& pacer) {
  bool progressed = offer_early() || !departures_.empty();
  for (const auto& [letter, reader, arena] : departures_) pace(letter, reader, *arena, pacer);
  departures_.clear();

  const auto is_done_with = [](const Delayed& delayed) {
    return delayed.memory->ledger().frozen() || delayed.handover.post(delayed.letter);
  };
  progressed |= std::erase_if(delayed_, is_done_with) > 0;
  has_unsent_ = !delayed_.empty();
  return progressed;
}

bool FrameCarrier::collect_letters(const CommPlayer& player, protocol::Pacer& pacer) {
  const Group& group = player.group();
  bool any = false;
  Handover(*group.memory, 0).collect([&](const Letter& letter) {
    if (group.memory->ledger().frozen()) return;
    if (!is_parcel(letter.head))
      shm::show_order_of_presums(*group.memory, letter.head.seq, letter.head.operation);
    pace(letter, reader_on(letter.send.to, group, letter.head), *player.arena(), pacer);
    any = true;
  });
  return any;
}

// To the pacer, a head is a message's value, and a piece its payload.
void FrameCarrier::pace(const Letter& letter, JobRank reader, Arena& arena,
                        protocol::Pacer& pacer) {
  const Head& head = letter.head;
  RoomWriter writer(head_);
  writer.put(head.seq, head.operation, head.label, head.ranks, head.votes, head.content.bytes,
             head.content.form, head.content.digest);
  Ref<SharedBlock> block = arena.view(letter.body, head.content.bytes);
  protocol::Message message{.operation = head.operation};
  if (has_own_body(head)) {
    block->checksum = head.content.digest;
    message.payload = std::move(block);
  } else {
    writer.put_raw({block->data, block->bytes});
  }
  message.annex = parts_.annex(writer.written());
  const auto urgency = message.payload ? letter.send.urgency : protocol::Urgency::kControl;
  pacer.push(reader, head.comm, urgency, std::move(message), Stamp::Kind::kScript);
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
  LC_CHECK(found != arrivals_.end());
  const Arrival arrival = std::move(*found);
  arrivals_.erase(found);
  if (arrival.admission.answer == Answer::kWanted) {
    arrival.to->player().finish(arrival.admission.claim, arrival.admission.outcome);
  } else if (!offer(arrival)) {
    early_.push_back(arrival);
  }
}

bool FrameCarrier::has_early_crates() const {
  return std::ranges::any_of(early_, [](const Arrival& early) { return is_crate(early.head); });
}

bool FrameCarrier::offer_early() {
  std::erase_if(in_use_, [](const Arrival& used) {
    const Seq seq = used.head.seq;
    shm::CommMemory& memory = *used.to->group().memory;
    // A parcel may be copied out after the commit, and from a crate by any rank of the node.
    return seq <= memory.ledger().committed() &&
           (!is_parcel(used.head) || seq <= memory.completed_by_all(seq));
  });
  return std::erase_if(early_, [this](const Arrival& early) { return offer(early); }) > 0;
}

// Returns false if it is still too early. An addend is summed where it lies. A result cannot come
// before the rank has entered, so only a second copy of one is ever moved.
bool FrameCarrier::offer(const Arrival& early) {
  if (is_crate(early.head)) {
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
