#pragma once

#include "protocol/core/mechanisms.hpp"
#include "protocol/core/node_io.hpp"
#include "protocol/core/stripe.hpp"

namespace lc::protocol {

// What a schedule needs to run one operation on one node: who it is, a way to send, and a place for
// results.
class OpContext {
 public:
  OpContext(const Layout& layout, NodeId self, NodeIo& io, Mechanisms& mechanisms, Seq seq,
            const Operation& operation, EngineRole role = {})
      : layout_(layout),
        self_(self),
        io_(io),
        mechanisms_(mechanisms),
        seq_(seq),
        operation_(operation),
        pieces_(operation, role) {}

  const Layout& layout() const { return layout_; }
  NodeId self() const { return self_; }
  NodeIo& io() const { return io_; }
  Mechanisms& mechanisms() const { return mechanisms_; }
  Seq seq() const { return seq_; }
  const Operation& operation() const { return operation_; }
  // Those that this engine handles. A schedule hears of no others.
  const PieceSet& pieces() const { return pieces_; }
  // Of the event that is being handled.
  Time now() const { return now_; }
  void set_time(Time now) { now_ = now; }

  void tell(NodeId to, Message::Topic topic, Bytes value = {}) {
    io_.send(to, Urgency::kControl, {seq_, operation_, topic, std::move(value)});
  }
  void send(NodeId to, Urgency urgency, Message::Topic topic, Payload payload) {
    if (payload) ++unsent_;
    io_.send(to, urgency, {seq_, operation_, topic, {}, std::move(payload)});
  }
  void contribute(NodeId to, Urgency urgency, uint32_t piece, Addend addend) {
    const Contribution topic{piece, addend.ranks, addend.direct_ranks,
                             addend.form == sum::Form::kRaw};
    send(to, urgency, topic, std::move(addend.payload));
  }

  // A packed piece is stored once a task has unpacked it.
  void store_result(uint32_t piece, const Payload& payload) {
    if (payload->bytes == operation_.piece(piece).count * operation_.element_bytes())
      return io_.store_result(seq_, piece, payload);
    to_unpack_.push_back(
        {seq_, piece, {{payload, sum::Form::kRaw, 0}}, true, ReduceTask::Kind::kUnpack});
    ++unstored_;
  }
  std::optional<ReduceTask> poll_unpacking() {
    if (next_to_unpack_ == to_unpack_.size()) return std::nullopt;
    return std::move(to_unpack_[next_to_unpack_++]);
  }
  void handle_unpacked(uint32_t piece, const Payload& payload) {
    --unstored_;
    io_.store_result(seq_, piece, payload);
  }
  bool all_stored() const { return unstored_ == 0; }

  void note_sent() { --unsent_; }
  uint32_t unsent() const { return unsent_; }
  // Whether every payload has left the node.
  bool drained() const { return unsent_ == 0; }

 private:
  const Layout& layout_;
  NodeId self_;
  NodeIo& io_;
  Mechanisms& mechanisms_;
  Seq seq_;
  Operation operation_;
  PieceSet pieces_;
  Time now_{0};
  uint32_t unsent_ = 0;
  std::vector<ReduceTask> to_unpack_;
  uint32_t next_to_unpack_ = 0;
  uint32_t unstored_ = 0;
};

}  // namespace lc::protocol
