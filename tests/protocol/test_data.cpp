#include "protocol/test_data.hpp"

#include "base/check.hpp"
#include "sum/packing.hpp"

namespace lc::protocol {

namespace {

struct DataBlock : Block {
  const std::byte* data = nullptr;
  Bytes owned;
};

}  // namespace

Layout layout_of(const std::vector<uint32_t>& ranks_by_node) {
  std::vector<uint32_t> labels;
  for (NodeId node = 0; node < ranks_by_node.size(); ++node) {
    labels.insert(labels.end(), ranks_by_node[node], node);
  }
  return Layout(labels);
}

Payload payload_of(Bytes bytes) {
  return make_ref<DataBlock>(DataBlock{{bytes.size()}, bytes.data(), std::move(bytes)});
}

Payload payload_at(ByteView bytes) {
  return make_ref<DataBlock>(DataBlock{{bytes.size()}, bytes.data()});
}

ByteView data_of(const Payload& payload) {
  return {static_cast<const DataBlock&>(*payload).data, payload->bytes};
}

Payload copy_of(const Payload& payload) {
  const ByteView data = data_of(payload);
  return payload_of({data.begin(), data.end()});
}

ByteView piece_of(const Operation& operation, uint32_t piece, ByteView vector) {
  const ElementRange range = operation.piece(piece);
  const size_t size = operation.element_bytes();
  return vector.subspan(range.first * size, range.count * size);
}

Bytes TestSums::combine(uint32_t piece, std::span<const sum::Operand> operands,
                        sum::Form form) const {
  sum::Reduction reduction = operation.call.reduction();
  reduction.exact = is_agreed(algorithm);
  reduction.truncation = truncation;
  const size_t count = operation.piece(piece).count;
  Bytes out(std::max(count * operation.element_bytes(),
                     sum::partial_capacity_bytes(reduction, count, layout.rank_count())));
  out.resize(sum::combine(reduction, count, operands, form, out).value());
  return out;
}

Payload TestSums::run(const ReduceTask& task) const {
  if (task.kind == ReduceTask::Kind::kUnpack) {
    Bytes doubles(operation.piece(task.piece).count * sizeof(double));
    LC_CHECK(sum::unpack(data_of(task.addends[0].payload), doubles));
    return payload_of(doubles);
  }
  std::vector<sum::Operand> operands;
  operands.reserve(task.addends.size());
  for (const Addend& addend : task.addends) {
    operands.push_back({addend.form, data_of(addend.payload)});
  }
  const sum::Form form = task.final ? sum::Form::kRaw : sum::Form::kPartial;
  return payload_of(combine(task.piece, operands, form));
}

void TestResults::note_received(const Message& message) {
  if (const auto* result = std::get_if<Result>(&message.topic))
    note_made(message.seq, message.operation, result->piece);
}

void TestResults::note_finished(const ReduceTask& task, const Operation& operation,
                                const Payload& output) {
  if (task.final && task.kind != ReduceTask::Kind::kUnpack && output->bytes > 0)
    note_made(task.seq, operation, task.piece);
}

// A piece lands in its final place before it is verified. So a second copy, or one after the
// commit, could land in memory that has been reused.
void TestResults::note_made(Seq seq, const Operation& operation, uint32_t piece) {
  if (!operation.is_bulk()) return;
  LC_CHECK(pieces_made_.emplace(seq, piece).second);
  LC_CHECK(seq > ledger_.committed());
}

void TestResults::store(Seq seq, const Operation& operation, uint32_t piece,
                        const Payload& payload) {
  results_[seq].resize(operation.bytes());
  const size_t offset =
      (operation.piece(piece).first - operation.first) * operation.element_bytes();
  std::ranges::copy(data_of(payload), results_[seq].begin() + offset);
  stored_pieces_[seq].insert(piece);
  if (stored_pieces_[seq].size() == operation.piece_count()) whole_.insert(seq);
}

void TestResults::store_byte(Seq seq, size_t index, std::byte value) {
  Bytes& result = results_[seq];
  result.resize(std::max(result.size(), index + 1));
  result[index] = value;
}

void TestResults::commit(Seq seq) {
  results_.try_emplace(seq, ledger_.result(seq).begin(), ledger_.result(seq).end());
}

bool TestResults::has_piece(Seq seq, uint32_t piece) const {
  const auto stored = stored_pieces_.find(seq);
  return stored != stored_pieces_.end() && stored->second.contains(piece);
}

}  // namespace lc::protocol
