#include "node/site.hpp"

#include <fmt/format.h>

#include <cstring>

#include "node/halo_table.hpp"

namespace lc::node {

using protocol::Complaint;
using protocol::ElementRange;
using protocol::Fold;
using protocol::Kind;
using protocol::Operation;

namespace {

// Blames those who differ from most, or everyone if no call has a majority.
Complaint local_mismatch(CommMemory& memory, const Membership& membership, Seq seq) {
  std::vector<Operation> operations(memory.local_ranks());
  for (uint32_t ticket = 0; ticket < memory.local_ranks(); ++ticket) {
    const Entry& entry = memory.entry(seq, ticket);
    operations[entry.local_index] = entry.operation;
  }
  const auto support = [&](const Operation& some) { return std::ranges::count(operations, some); };
  const auto usual = std::ranges::max_element(operations, {}, support);
  const auto odd = std::ranges::find_if(operations, [&](auto& some) { return some != *usual; });
  const bool majority = 2 * support(*usual) > std::ssize(operations);

  const auto ranks = membership.local_ranks();
  Complaint complaint{LC_CAUSE_MISMATCH};
  for (size_t i = 0; i < ranks.size(); ++i) {
    if (!majority || operations[i] != *usual) complaint.blamed.push_back(ranks[i]);
  }
  complaint.detail = protocol::describe_mismatch(ranks[odd - operations.begin()], odd->call,
                                                 ranks[usual - operations.begin()], usual->call);
  return complaint;
}

}  // namespace

uint64_t partial_stride_bytes(const Membership& membership, const Operation& operation) {
  const uint64_t bytes =
      sum::partial_capacity_bytes(membership.reduction(operation.call), operation.piece(0).count,
                                  membership.local_ranks().size());
  return round_up(bytes, kCacheLineBytes);
}

bool passes_through(const Membership& membership, const Operation& operation) {
  return membership.local_ranks().size() == 1 && !membership.single_node() &&
         membership.is_scheduled(operation) && !operation.call.gathers();
}

Site::Site(CommMemory& memory, const Membership& membership, Seq seq)
    : memory_(memory),
      membership_(membership),
      seq_(seq),
      operation_(memory.entry(seq, 0).operation),
      element_bytes_(operation_.element_bytes()),
      scheduled_(membership.is_scheduled(operation_)),
      order_(operation_, membership.layout->node_count(), membership.node(), membership.algorithm),
      board_(memory.slot(seq).counters,
             std::span(memory.slot(seq).cells).first(operation_.piece_count()),
             memory.local_ranks()),
      partials_(scheduled_ ? memory.slot(seq).partials : memory.small_partials(seq)),
      stride_bytes_(scheduled_ ? partial_stride_bytes(membership, operation_)
                               : memory.small_partial_bytes()) {}

uint32_t Site::survey() {
  while (agreeing_ < memory_.local_ranks() && !dissent_) {
    const Entry& entry = memory_.entry(seq_, agreeing_);
    if (entry.seq.load() != seq_) break;
    dissent_ = entry.operation != operation_;
    agreeing_ += !dissent_;
  }
  return agreeing_;
}

const std::optional<Complaint>& Site::complaint() {
  // Waiting for everyone lets the complaint name all the odd ones.
  if (dissent_ && !complaint_ && memory_.absent(seq_).empty()) {
    complaint_ = local_mismatch(memory_, membership_, seq_);
  }
  return complaint_;
}

std::optional<Fold> Site::claim_final() {
  if (!all_agree() || passes_through(membership_, operation_)) return std::nullopt;
  if (ready_pieces_ < operation_.piece_count()) {
    ready_pieces_ = operation_.piece_count();
    for (uint32_t ticket = 0; ticket < agreeing_; ++ticket) {
      ready_pieces_ = std::min(ready_pieces_, memory_.entry(seq_, ticket).ready_pieces.load());
    }
  }
  return board_.claim_final(ready_pieces_);
}

std::optional<Fold> Site::claim_early(Time now, Duration patience) {
  if (operation_.count == 0 || operation_.call.gathers()) return std::nullopt;
  while (ready_inputs_ < survey() &&
         memory_.entry(seq_, ready_inputs_).ready_pieces.load() == operation_.piece_count()) {
    ++ready_inputs_;
    ready_since_ = now;
    early_scan_ = 0;
  }
  if (now < early_due(patience)) return std::nullopt;
  const std::optional<Fold> fold = board_.claim_early(ready_inputs_, early_scan_);
  if (!fold) ready_since_ = kNever;
  return fold;
}

std::optional<uint32_t> Site::run(const Fold& fold, std::vector<sum::Operand>& operands) {
  if (operation_.call.kind == Kind::kHalo) {
    complaint_ = match_local_halo(memory_, membership_, seq_);
    return complaint_ ? std::nullopt : std::optional(0U);
  }
  const uint32_t piece = order_.piece_at(fold.position);
  if (operation_.count == 0 || !is_source(piece)) return 0;

  const bool is_result = fold.final && scheduled_ && membership_.single_node();
  const std::span<std::byte> out =
      is_result ? memory_.at(result(piece), piece_bytes(piece))
                : memory_.at(partial(fold.position, fold.output_side()), stride_bytes_);
  if (fold.before.ahead) {
    const ByteView last = memory_.at(input(fold.inputs - 1, piece), piece_bytes(piece));
    std::memcpy(out.data(), last.data(), last.size());
    return last.size();
  }
  const auto bytes = operation_.call.gathers() ? gather(piece, out) : reduce(fold, out, operands);
  if (bytes && is_result) memory_.slot(seq_).stored[piece].store(true, std::memory_order_release);
  return bytes;
}

std::optional<uint32_t> Site::reduce(const Fold& fold, std::span<std::byte> out,
                                     std::vector<sum::Operand>& operands) {
  const uint32_t piece = order_.piece_at(fold.position);
  operands.clear();
  if (fold.before.inputs > 0) {
    operands.push_back({sum::Form::kPartial,
                        memory_.at(partial(fold.position, fold.before.side), fold.before.bytes)});
  }
  const uint64_t offset = offset_of(piece);
  const uint64_t raw_bytes = piece_bytes(piece);
  for (uint32_t ticket = fold.before.inputs; ticket < fold.inputs; ++ticket) {
    operands.push_back(
        {sum::Form::kRaw, memory_.at(memory_.entry(seq_, ticket).input + offset, raw_bytes)});
  }
  const sum::Form form =
      fold.final && membership_.single_node() ? sum::Form::kRaw : sum::Form::kPartial;
  const auto bytes = sum::combine(membership_.reduction(operation_.call),
                                  operation_.piece(piece).count, operands, form, out);
  if (!bytes) complaint_ = {LC_CAUSE_ABORTED, {membership_.rank}, "an input changed while in use"};
  return bytes;
}

uint32_t Site::gather(uint32_t piece, std::span<std::byte> out) {
  const ElementRange range = operation_.piece(piece);
  const auto given_by = [&](uint32_t ticket) {
    const Rank rank = membership_.local_ranks()[memory_.entry(seq_, ticket).local_index];
    return operation_.call.input_of(rank, membership_.layout->rank_count()) & operation_.elements();
  };
  uint64_t covered = 0;
  for (uint32_t ticket = 0; ticket < agreeing_; ++ticket)
    covered += (given_by(ticket) & range).count;
  if (covered < range.count) std::memset(out.data(), 0, range.count);

  for (uint32_t ticket = 0; ticket < agreeing_; ++ticket) {
    const ElementRange given = given_by(ticket);
    const ElementRange part = given & range;
    if (part.count == 0) continue;
    const Address source = memory_.entry(seq_, ticket).input + (part.first - given.first);
    std::memcpy(&out[part.first - range.first], memory_.at(source, part.count).data(), part.count);
  }
  return range.count;
}

bool Site::is_source(uint32_t piece) const {
  return operation_.sources(piece, *membership_.layout).contains(membership_.node());
}

Address Site::input(uint32_t ticket, uint32_t piece) const {
  return memory_.entry(seq_, ticket).input + offset_of(piece);
}

Address Site::partial(uint32_t position, uint32_t side) const {
  return partials_ + (2 * position + side) * stride_bytes_;
}

Address Site::result(uint32_t piece) const { return memory_.slot(seq_).result + offset_of(piece); }

}  // namespace lc::node
