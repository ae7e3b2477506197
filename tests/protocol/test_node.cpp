#include "protocol/test_node.hpp"

#include "base/check.hpp"
#include "protocol/grid.hpp"

namespace lc::protocol {

namespace {

struct DataBlock : Block {
  Bytes data;
};

const Bytes& data_of(const Payload& payload) {
  return static_cast<const DataBlock&>(*payload).data;
}

}  // namespace

Payload payload_of(Bytes bytes) {
  return std::make_shared<DataBlock>(DataBlock{{bytes.size()}, std::move(bytes)});
}

Layout layout_of(const std::vector<uint32_t>& ranks_by_node) {
  std::vector<uint32_t> labels;
  for (NodeId node = 0; node < ranks_by_node.size(); ++node) {
    labels.insert(labels.end(), ranks_by_node[node], node);
  }
  return Layout(labels);
}

TestNode::TestNode(Surroundings& surroundings, const Layout& layout, NodeId self, Ledger& ledger,
                   Participant::Options options)
    : surroundings_(surroundings),
      layout_(layout),
      self_(self),
      ledger_(ledger),
      algorithm_(options.algorithm),
      participant_(layout, self, ledger, *this, options) {}

void TestNode::enter(Seq seq, const Operation& operation) {
  operations_[seq] = operation;
  participant_.handle_entry(now(), seq, operation, surroundings_.link_seems_slow());
}

void TestNode::arrive(Seq seq, const std::vector<Bytes>& inputs) {
  const Operation operation = operations_.at(seq);
  if (!is_scheduled(algorithm_, operation)) {
    return participant_.handle_arrival(now(), seq, fold(operation, 0, inputs));
  }
  participant_.handle_arrival(now(), seq, {});
  const PieceOrder order(operation, layout_.node_count(), self_, algorithm_);
  for (uint32_t position = 0; position < operation.piece_count(); ++position) {
    const uint32_t piece = order.piece_at(position);
    if (!operation.sources(piece, layout_).contains(self_)) continue;
    const uint32_t ranks = layout_.ranks_on(self_).size();
    participant_.handle_local(
        now(), seq, piece,
        {payload_of(fold(operation, piece, inputs)), sum::Form::kPartial, ranks});
  }
}

void TestNode::exchange_halo(Seq seq, HaloLists lists) {
  enter(seq, {{.kind = Kind::kHalo}});
  participant_.handle_halo(now(), seq, layout_.ranks_on(self_)[0], std::move(lists));
  participant_.handle_arrival(now(), seq, {});
}

void TestNode::receive(NodeId from, const Message& message) {
  Bytes wire;
  encode(message, wire);
  Message received = decode(wire).value();
  received.payload = message.payload;
  participant_.handle_message(now(), from, std::move(received));
}

void TestNode::settle() {
  for (const Priority priority : {Priority::kNeeded, Priority::kSpare}) {
    while (const std::optional<Job> job = participant_.poll_job(priority)) {
      surroundings_.at(now() + surroundings_.jitter(), self_,
                       [this, job] { participant_.handle_job_done(now(), *job, run(*job)); });
    }
  }
  const Time timeout = participant_.poll_timeout();
  if (timeout >= alarm_) return;
  alarm_ = timeout;
  surroundings_.at(timeout, self_, [this] {
    alarm_ = kNever;
    participant_.handle_timeout(now());
  });
}

void TestNode::send(NodeId to, Urgency urgency, Message message) {
  LC_CHECK(to != self_);
  const Time arrival = now() + surroundings_.jitter();
  if (message.payload) {
    surroundings_.at(arrival, self_,
                     [this, seq = message.seq] { participant_.handle_sent(now(), seq); });
  }
  surroundings_.carry(self_, to, urgency, message, arrival);
}

void TestNode::store_result(Seq seq, uint32_t piece, const Payload& payload) {
  const Operation& operation = operations_.at(seq);
  results_[seq].resize(operation.bytes());
  const size_t offset =
      (operation.piece(piece).first - operation.first) * operation.element_bytes();
  std::ranges::copy(data_of(payload), results_[seq].begin() + offset);
}

void TestNode::store_halo(Seq seq, Rank /*rank*/, uint32_t /*index*/, const Payload& payload) {
  results_[seq].insert(results_[seq].end(), data_of(payload).begin(), data_of(payload).end());
}

void TestNode::committed(Seq seq) {
  results_.try_emplace(seq, ledger_.result(seq).begin(), ledger_.result(seq).end());
  surroundings_.on_committed(self_);
}

std::vector<Rank> TestNode::absent_ranks(Seq seq) {
  const auto ranks = layout_.ranks_on(self_);
  return operations_.contains(seq) ? std::vector<Rank>{} : std::vector(ranks.begin(), ranks.end());
}

void TestNode::complain(Complaint complaint) {
  surroundings_.on_complaint(self_, std::move(complaint));
}

Bytes TestNode::combine(const Operation& operation, uint32_t piece,
                        std::span<const sum::Operand> operands, sum::Form form) const {
  sum::Reduction reduction = operation.call.reduction();
  reduction.exact = is_exact(algorithm_);
  const size_t count = operation.piece(piece).count;
  Bytes out(std::max(count * operation.element_bytes(),
                     sum::partial_capacity_bytes(reduction, count, layout_.rank_count())));
  out.resize(sum::combine(reduction, count, operands, form, out).value());
  return out;
}

Bytes TestNode::fold(const Operation& operation, uint32_t piece,
                     const std::vector<Bytes>& inputs) const {
  const ElementRange range = operation.piece(piece);
  const size_t size = operation.element_bytes();
  std::vector<sum::Operand> operands;
  for (const Rank rank : layout_.ranks_on(self_)) {
    operands.push_back(
        {sum::Form::kRaw, ByteView(inputs[rank]).subspan(range.first * size, range.count * size)});
  }
  return combine(operation, piece, operands, sum::Form::kPartial);
}

Payload TestNode::run(const Job& job) const {
  std::vector<sum::Operand> operands;
  operands.reserve(job.addends.size());
  for (const Addend& addend : job.addends) {
    operands.push_back({addend.form, data_of(addend.payload)});
  }
  const sum::Form form = job.final ? sum::Form::kRaw : sum::Form::kPartial;
  return payload_of(combine(operations_.at(job.seq), job.piece, operands, form));
}

}  // namespace lc::protocol
