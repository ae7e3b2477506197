#pragma once

#include "base/fifo.hpp"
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
        role_(role),
        pieces_(operation, role) {}

  // Begins a later operation.
  void restart(Seq seq, const Operation& operation) {
    seq_ = seq;
    operation_ = operation;
    pieces_ = {operation, role_};
    now_ = {};
    unsent_ = unstored_ = 0;
    to_unpack_.clear();
  }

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

  void tell(NodeId to, const Message::Topic& topic, ByteView value = {}) {
    send(to, Urgency::kControl, topic, nullptr, value);
  }
  void send(NodeId to, Urgency urgency, const Message::Topic& topic, Payload payload,
            ByteView value = {}) {
    if (payload) ++unsent_;
    io_.send(to, urgency,
             {seq_, operation_, topic, std::move(payload),
              value.empty() ? nullptr : io_.parts().annex(value), nullptr});
  }
  void contribute(NodeId to, Urgency urgency, uint32_t piece, Addend addend) {
    const Contribution topic{piece, addend.ranks, addend.direct_ranks,
                             addend.form == sum::Form::kRaw};
    send(to, urgency, topic, std::move(addend.payload));
  }

  // For what no healthy node does. To ignore it would leave the operation waiting for ever.
  void report_fault(NodeId node, const char* what) {
    const std::span<const Rank> ranks = layout_.ranks_on(node);
    io_.complain({LC_CAUSE_ABORTED,
                  {ranks.begin(), ranks.end()},
                  std::string("an internal error of Latecomer: ") + what});
  }

  // A packed piece is stored once a task has unpacked it.
  void store_result(uint32_t piece, const Payload& payload) {
    if (payload->bytes == operation_.piece(piece).count * operation_.element_bytes())
      return io_.store_result(seq_, piece, payload);
    to_unpack_.push({piece, payload});
    ++unstored_;
  }
  std::optional<ReduceTask> poll_unpacking() {
    if (to_unpack_.empty()) return std::nullopt;
    auto [piece, packed] = to_unpack_.pop();
    return ReduceTask{
        seq_, piece, {{std::move(packed), sum::Form::kRaw, 0}}, true, ReduceTask::Kind::kUnpack};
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
  EngineRole role_;
  PieceSet pieces_;
  Time now_{0};
  uint32_t unsent_ = 0;
  uint32_t unstored_ = 0;
  Fifo<std::pair<uint32_t, Payload>> to_unpack_;  // With their pieces.
};

}  // namespace lc::protocol
