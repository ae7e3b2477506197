#include "runtime/scripts/frame_carrier.hpp"

#include "base/wire.hpp"
#include "protocol/flow/pacing.hpp"

namespace lc::runtime {

namespace {

using protocol::Stamp;
using script::Head;
using Answer = script::Player::Admission::Answer;

bool has_own_body(const Head& head) { return head.label.topic == script::Topic::kPieces; }

// A node's ranks take turns to read pieces, and its first reads the agreement.
JobRank reader_of(const Group& group, NodeId node, const Head& head) {
  const std::span<const Rank> ranks = group.layout().ranks_on(node);
  const uint32_t round = head.label.piece / head.operation.plan.row_nodes;
  return group.members[ranks[has_own_body(head) ? round % ranks.size() : 0]];
}

}  // namespace

std::optional<FrameCarrier::Frame> FrameCarrier::decode(ByteView bytes) {
  WireReader reader(bytes);
  if (reader.get<Stamp>().kind != Stamp::Kind::kScript) return std::nullopt;
  Head head;
  reader.get_into(head.comm, head.seq, head.operation, head.label, head.ranks, head.votes,
                  head.content.bytes, head.content.form, head.content.digest);
  if (!reader.ok() || head.content.form > sum::Form::kPartial ||
      reader.rest().size() != (has_own_body(head) ? 0 : head.content.bytes))
    return std::nullopt;
  return Frame{head, reader.rest()};
}

void FrameCarrier::send(CommPlayer& from, const Head& head, const script::Body& body,
                        std::span<const script::Send> sends) {
  for (const script::Send& send : sends) {
    departures_.push_back(
        {reader_of(from.group(), send.to, head), head, shm::address_of(body.place), from.arena()});
  }
  has_unsent_ = true;
}

void FrameCarrier::hand_over(net::Transport& transport) {
  for (const auto& [to, head, address, arena] : departures_) {
    RoomWriter writer(head_);
    writer.put(Stamp{.kind = Stamp::Kind::kScript}, head.comm, head.seq, head.operation, head.label,
               head.ranks, head.votes, head.content.bytes, head.content.form, head.content.digest);
    Ref<SharedBlock> block = arena->view(address, head.content.bytes);
    if (has_own_body(head)) {
      block->checksum = head.content.digest;
      transport.send(to, net::Lane::kBulk, writer.written(), body_of(std::move(block)));
    } else {
      writer.put_raw({block->data, block->bytes});
      transport.send(to, net::Lane::kControl, writer.written(), {});
    }
  }
  departures_.clear();
  has_unsent_ = false;
}

net::Body FrameCarrier::place_body(const std::shared_ptr<CommPlayer>& to, const Head& head) {
  release_abandoned();
  arrivals_.reserve(arrivals_.size() + 1);
  const script::Player::Admission admission = to->admit(head);
  if (admission.answer != Answer::kWanted && admission.answer != Answer::kLater) return {};
  Arena& arena = *to->arena();
  const uint32_t bytes = head.content.bytes;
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
  } else {
    arrival.to->receive(arrival.head, body.bytes);
  }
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
