#include "protocol/test_node.hpp"

#include "base/check.hpp"
#include "protocol/schedule/grid.hpp"
#include "sum/packing.hpp"

namespace lc::protocol {

TestNode::TestNode(Dependencies& dependencies, const Layout& layout, NodeId self, Ledger& ledger,
                   Participant::Options options)
    : dependencies_(dependencies),
      layout_(layout),
      self_(self),
      ledger_(ledger),
      algorithm_(options.algorithm),
      participant_(layout, self, ledger, *this, options) {}

void TestNode::enter(Seq seq, const Operation& operation) {
  operations_[seq] = operation;
  participant_.handle_entry(now(), seq, operation);
}

void TestNode::await_last_rank(Seq seq, const std::vector<Bytes>& inputs) {
  if (layout_.ranks_on(self_).size() > 1) waiting_[seq] = {&inputs};
}

void TestNode::send_sums_ahead() {
  const auto ranks = layout_.ranks_on(self_).first(layout_.ranks_on(self_).size() - 1);
  for (auto& [seq, waiting] : waiting_) {
    const Operation& operation = operations_.at(seq);
    const PieceOrder order(operation, layout_.node_count(), self_, algorithm_);
    while (participant_.wants_ahead(seq) && waiting.positions_ahead < operation.piece_count()) {
      const uint32_t piece = order.piece_at(waiting.positions_ahead++);
      participant_.handle_ahead(now(), seq, piece,
                                {payload_of(fold(operation, piece, *waiting.inputs, ranks)),
                                 sum::Form::kPartial, static_cast<uint32_t>(ranks.size())});
    }
  }
}

void TestNode::arrive(Seq seq, const std::vector<Bytes>& inputs) {
  const auto ranks = layout_.ranks_on(self_);
  const auto waiting = waiting_.extract(seq);
  const uint32_t positions_ahead = waiting ? waiting.mapped().positions_ahead : 0;
  const Operation operation = operations_.at(seq);
  if (!is_scheduled(algorithm_, operation)) {
    return participant_.handle_arrival(now(), seq, fold(operation, 0, inputs, ranks));
  }
  inputs_[seq] = &inputs;
  participant_.handle_arrival(now(), seq, {});
  const PieceOrder order(operation, layout_.node_count(), self_, algorithm_);
  for (uint32_t position = 0; position < operation.piece_count(); ++position) {
    const uint32_t piece = order.piece_at(position);
    if (!operation.sources(piece, layout_).contains(self_)) continue;
    const bool ahead = position < positions_ahead;
    const ByteView last = piece_of(operation, piece, inputs[ranks.back()]);
    Bytes bytes = ahead ? Bytes(last.begin(), last.end()) : fold(operation, piece, inputs, ranks);
    participant_.handle_local(now(), seq, piece,
                              final_addend(payload_of(std::move(bytes)), ahead, ranks.size()));
  }
}

void TestNode::exchange_halo(Seq seq, Rank rank, HaloLists lists) {
  if (rank == layout_.ranks_on(self_).front()) enter(seq, {{.kind = Kind::kHalo}});
  participant_.handle_halo(now(), seq, rank, std::move(lists));
  if (rank == layout_.ranks_on(self_).back()) participant_.handle_arrival(now(), seq, {});
}

void TestNode::receive(NodeId from, const Message& message) {
  if (message.payload && dependencies_.withholds_work(self_)) return;
  Bytes wire;
  RoomWriter writer(wire);
  encode(message, writer);
  Message received;
  LC_CHECK(decode(wire, received, parts()));
  received.payload = message.payload;
  results_.note_received(message);
  participant_.handle_message(now(), from, std::move(received));
}

void TestNode::finish(const ReduceTask& task) {
  if (dependencies_.withholds_work(self_)) return;
  const Operation& operation = operations_.at(task.seq);
  Payload output = sums(operation, task.kind == ReduceTask::Kind::kRefetch).run(task);
  results_.note_finished(task, operation, output);
  participant_.handle_task_done(now(), task, std::move(output));
}

void TestNode::settle() {
  send_sums_ahead();
  // Once for each operation at most: a lease is an event for those that hear of it.
  const Seq oldest = ledger_.committed() + 1;
  if (const uint32_t count = oldest > declined_in_ ? dependencies_.declines_share(self_) : 0) {
    declined_in_ = oldest;
    participant_.decline_share(oldest, count);
  }
  for (const Priority priority : {Priority::kNeeded, Priority::kSpare}) {
    while (const std::optional<ReduceTask> task = participant_.poll_task(priority)) {
      dependencies_.at(now() + dependencies_.jitter(), self_, [this, task] { finish(*task); });
    }
  }
  const Time timeout = participant_.poll_timeout();
  if (timeout >= alarm_) return;
  alarm_ = timeout;
  dependencies_.at(timeout, self_, [this] {
    alarm_ = kNever;
    participant_.handle_timeout(now());
  });
}

void TestNode::send(NodeId to, Urgency urgency, Message&& message) {
  LC_CHECK(to != self_);
  const Time arrival = now() + dependencies_.jitter();
  if (message.payload) {
    dependencies_.at(arrival, self_,
                     [this, seq = message.seq] { participant_.handle_sent(now(), seq); });
  }
  const auto* part = std::get_if<Contribution>(&message.topic);
  if (message.payload && bytes_of_doubles(message) == message.payload->bytes &&
      (!part || part->raw || !is_agreed(algorithm_)) && dependencies_.packs_payload()) {
    Bytes packed(message.payload->bytes);
    if (const auto bytes = sum::pack(data_of(message.payload), packed))
      message.payload = payload_of({packed.begin(), packed.begin() + *bytes});
  }
  dependencies_.carry(self_, to, urgency, message, arrival);
}

Payload TestNode::input(Seq seq, uint32_t index, uint32_t piece) {
  // A rank that has all of its result may have left.
  LC_CHECK(!results_.has_piece(seq, piece));
  const Bytes& vector = inputs_.at(seq)->at(layout_.ranks_on(self_)[index]);
  const ByteView bytes = piece_of(operations_.at(seq), piece, vector);
  return payload_of({bytes.begin(), bytes.end()});
}

void TestNode::store_result(Seq seq, uint32_t piece, const Payload& payload) {
  results_.store(seq, operations_.at(seq), piece, payload);
}

// Each byte tells in which cache line it lay.
Payload TestNode::halo_payload(Seq /*seq*/, uint64_t place, uint64_t bytes) {
  Bytes data;
  for (uint64_t at = place; at < place + bytes; ++at)
    data.push_back(std::byte(at / kCacheLineBytes));
  return payload_of(std::move(data));
}

void TestNode::store_halo(Seq seq, Rank /*rank*/, uint32_t index, const Payload& payload,
                          uint64_t offset) {
  LC_CHECK(offset < payload->bytes);
  results_.store_byte(seq, index, data_of(payload)[offset]);
}

void TestNode::committed(Seq seq) {
  inputs_.erase(seq);
  results_.commit(seq);
}

std::vector<Rank> TestNode::absent_ranks(Seq seq) {
  const auto ranks = layout_.ranks_on(self_);
  return operations_.contains(seq) ? std::vector<Rank>{} : std::vector(ranks.begin(), ranks.end());
}

void TestNode::complain(Complaint complaint) {
  dependencies_.on_complaint(self_, std::move(complaint));
}

TestSums TestNode::sums(const Operation& operation, bool refetching) const {
  const bool truncates =
      is_scheduled(algorithm_, operation) && can_refetch(algorithm_, operation) && !refetching;
  return {layout_, operation, algorithm_,
          truncates ? sum::Truncation::kWanted : sum::Truncation::kNever};
}

Bytes TestNode::fold(const Operation& operation, uint32_t piece, const std::vector<Bytes>& inputs,
                     std::span<const Rank> ranks) const {
  std::vector<sum::Operand> operands;
  for (const Rank rank : ranks)
    operands.push_back({sum::Form::kRaw, piece_of(operation, piece, inputs[rank])});
  return sums(operation).combine(piece, operands, sum::Form::kPartial);
}

}  // namespace lc::protocol
