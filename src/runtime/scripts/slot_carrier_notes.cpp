// What posters tell each other in frames.

#include "runtime/scripts/slot_carrier.hpp"
#include "shm/rooms.hpp"

namespace lc::runtime {

namespace {

using script::Head;
using script::Topic;

// Its topic leads it to the peer's first rank. The stream's stage stands in the place of a piece.
script::Label label_of(SlotCarrier::Note note, NodeId self, uint8_t stage = 0) {
  return {self, stage, note, Topic::kAgreement};
}

// An answer has no body, which would have to lie in the node's memory until it has left.
void put_stream(Head& answer, const slots::Stream& stream) {
  answer.ranks = stream.offset;
  answer.content.digest = uint64_t{stream.slot_bytes} << 32 | stream.slots;
}

slots::Stream stream_in(const Head& answer) {
  return {.stage = static_cast<uint8_t>(answer.label.piece),
          .slots = static_cast<uint32_t>(answer.content.digest),
          .slot_bytes = static_cast<uint32_t>(answer.content.digest >> 32),
          .offset = answer.ranks};
}

}  // namespace

void SlotCarrier::send_note(NodeId to, const Head& head, const script::Body& body) {
  const script::Send send{to, script::Urgency::kControl};
  reliable_.send(head, body, {&send, 1});
}

void SlotCarrier::tell_address(NodeId to) {
  if (!endpoint_ || is_told_[to]) return;
  is_told_[to] = true;
  send_note(to,
            {.comm = group_.id(),
             .label = label_of(kAddress, group_.info.node()),
             .content = {own_address_bytes_}},
            {memory_.at(own_address_, own_address_bytes_), shm::place_of(own_address_)});
}

void SlotCarrier::ask_for_stream(NodeId to, const protocol::Operation& operation, uint8_t stage) {
  if (!endpoint_) return;
  tell_address(to);
  send_note(to, {.comm = group_.id(),
                 .operation = operation,
                 .label = label_of(kQuestion, group_.info.node(), stage)});
}

// Or a link that always damages would cost every operation the poster's whole patience.
void SlotCarrier::tell_of_damage(NodeId from) {
  memory_.header().damaged_by = from + 1;
  send_note(from, {.comm = group_.id(), .label = label_of(kDamage, group_.info.node())});
}

Head SlotCarrier::answer_to(const Head& question, NodeId self,
                            std::span<const slots::Stream> streams) {
  const uint8_t stage = question.label.piece;
  const auto found = std::ranges::find_if(streams, [&](const slots::Stream& stream) {
    return stream.stage == stage && stream.has_sender(question.label.origin);
  });
  Head answer{.comm = question.comm,
              .operation = question.operation,
              .label = label_of(kAnswer, self, stage)};
  put_stream(answer, found != streams.end() ? *found : slots::Stream{});
  return answer;
}

void SlotCarrier::answer(const Head& question) {
  const protocol::Operation& operation = question.operation;
  if (!operation.well_formed() || !operation.is_bulk()) return;
  const NodeId self = group_.info.node();
  const auto build = [&] {
    return slots::streams_of(
        script_of(group_.layout(), group_.agreement_radix, self, operation, Topic::kPieces),
        operation, kSetBytes);
  };
  send_note(question.label.origin, answer_to(question, self, *own_streams_.get(operation, build)));
}

void SlotCarrier::receive_note(const Head& head, ByteView body) {
  const NodeId from = head.label.origin;
  if (from >= group_.layout().node_count() || from == group_.info.node()) return;
  attach();
  if (!endpoint_) return;
  if (head.label.stage == kQuestion) return answer(head);
  if (head.label.stage == kDamage) return poster_->on_failed(from);
  if (head.label.stage == kAnswer)
    return poster_->learn_stream(from, head.comm, head.operation, stream_in(head));
  endpoint_->learn_address(from, body);
  tell_address(from);
}

}  // namespace lc::runtime
