#include "sim/data/owned_pieces.hpp"

#include "sum/packed_block.hpp"
#include "sum/packing.hpp"

namespace lc::sim {
namespace {

WholePiece whole_piece(ByteView bytes) {
  return std::make_shared<Bytes>(bytes.begin(), bytes.end());
}

WholePiece packed_if_shorter(ByteView doubles) {
  Bytes packed(doubles.size());
  const std::optional<size_t> bytes = sum::pack(doubles, packed);
  return whole_piece(bytes ? ByteView(packed).first(*bytes) : doubles);
}

}  // namespace

WholePiece OwnedPieces::input(Rank rank) const {
  const workload::Ownership& ownership = *inputs_.ownership();
  std::vector<double> doubles;
  for (uint32_t role = 0; role < ownership.roles(); ++role) {
    const auto [first, end] = ownership.block_of(ownership.owner_for(rank, role));
    const protocol::ElementRange filled = elements_ & protocol::ElementRange{first, end - first};
    if (filled.count > 0) doubles.resize(elements_.count);
    for (uint64_t i = filled.first; i < filled.first + filled.count; ++i)
      doubles[i - elements_.first] = inputs_.draw(role, workload::vector_slot(step_, i));
  }
  return doubles.empty() ? nullptr : packed_if_shorter(std::as_bytes(std::span(doubles)));
}

WholePiece OwnedPieces::combine(std::span<const WholeAddend> addends, bool exact,
                                sum::Form form) const {
  if (addends.empty()) return nullptr;
  std::vector<sum::Operand> operands;
  operands.reserve(addends.size());
  for (const WholeAddend& addend : addends) operands.push_back({addend.form, *addend.piece});
  const sum::Reduction reduction{.exact = exact};
  Bytes out(sum::partial_capacity_bytes(reduction, elements_.count, inputs_.ownership()->roles()));
  out.resize(sum::combine(reduction, elements_.count, operands, form, out).value());
  return exact && form == sum::Form::kPartial ? whole_piece(out) : packed_if_shorter(out);
}

uint64_t OwnedPieces::bytes_of(const WholePiece& piece) const {
  if (piece) return piece->size();
  return ceil_div(elements_.count, sum::kBlockElements) * sum::PackedBlock::kHeaderBytes;
}

}  // namespace lc::sim
