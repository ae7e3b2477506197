#include "shm/op_state.hpp"

#include <fmt/format.h>

#include <cstring>
#include <ranges>

#include "shm/halo_table.hpp"
#include "shm/mismatch.hpp"
#include "sum/work_timer.hpp"

namespace lc::shm {

using protocol::Complaint;
using protocol::ElementRange;
using protocol::Fold;
using protocol::Kind;
using protocol::Operation;

namespace {

Complaint local_mismatch(CommMemory& memory, const CommInfo& info, Seq seq) {
  std::vector<Operation> operations(memory.local_ranks());
  for (uint32_t ticket = 0; ticket < memory.local_ranks(); ++ticket) {
    const Entry& entry = memory.entry(seq, ticket);
    operations[entry.local_index] = entry.operation;
  }
  return mismatch_among(info.local_ranks(), operations);
}

protocol::FoldBoard fold_board(CommMemory& memory, Seq seq) {
  Slot& slot = memory.slot(seq);
  return {slot.counters, std::span(slot.cells).first(memory.entry(seq, 0).operation.piece_count()),
          memory.local_ranks()};
}

}  // namespace

uint64_t partial_stride_bytes(const CommInfo& info, const Operation& operation) {
  const uint64_t bytes = sum::partial_capacity_bytes(
      info.reduction(operation.call), operation.piece(0).count, info.local_ranks().size());
  return round_up(bytes, kCacheLineBytes);
}

OpState::OpState(CommMemory& memory, const CommInfo& info, Seq seq)
    : OpView(*info.layout, info.node(), info.algorithm, memory.ledger().mechanisms(), seq,
             memory.entry(seq, 0).operation, fold_board(memory, seq)),
      memory_(memory),
      info_(info),
      element_bytes_(operation().element_bytes()),
      partials_(scheduled() || !fits_entry(operation()) ? memory.slot(seq).partials
                                                        : memory.small_partials(seq)),
      stride_bytes_(scheduled() || !fits_entry(operation())
                        ? partial_stride_bytes(info, operation())
                        : memory.small_partial_bytes()) {}

uint32_t OpState::count_entries() {
  while (agreeing_ < memory_.local_ranks() && !mismatch_) {
    const Entry& entry = memory_.entry(seq(), agreeing_);
    if (entry.seq.load() != seq()) break;
    mismatch_ = entry.operation != operation();
    agreeing_ += !mismatch_;
  }
  return agreeing_;
}

const std::optional<Complaint>& OpState::complaint() {
  // Waiting for all ranks lets the error name every one whose call differs.
  const auto is_there = [&](uint32_t ticket) {
    return memory_.entry(seq(), ticket).seq.load() == seq();
  };
  if (mismatch_ && !complaint_ &&
      std::ranges::all_of(std::views::iota(0U, local_ranks()), is_there)) {
    complaint_ = local_mismatch(memory_, info_, seq());
  }
  const Slot& slot = memory_.slot(seq());
  if (!complaint_ && slot.failed_fold.load() == seq()) {
    complaint_ =
        operation().call.kind == Kind::kHalo
            ? match_local_halo(memory_, info_, seq())
            : Complaint{LC_CAUSE_ABORTED, {slot.failed_folder}, "an input changed while in use"};
  }
  return complaint_;
}

std::nullopt_t OpState::fail_fold() {
  Slot& slot = memory_.slot(seq());
  slot.failed_folder = info_.rank;
  slot.failed_fold = seq();
  memory_.header().wait_queue.wake();
  return std::nullopt;
}

std::optional<uint32_t> OpState::run(const Fold& fold, OwnInput own,
                                     std::vector<sum::Operand>& operands) {
  if (operation().call.kind == Kind::kHalo) {
    return match_local_halo(memory_, info_, seq()) ? fail_fold() : std::optional(0U);
  }
  const uint32_t piece = order().piece_at(fold.position);
  if (operation().count == 0 || !is_source(piece)) return 0;

  const bool is_result = fold.final && scheduled() && info_.single_node();
  const std::span<std::byte> out =
      is_result ? memory_.at(result(piece), piece_bytes(piece))
                : memory_.at(partial(fold.position, fold.output_side()), stride_bytes_);
  if (fold.before.ahead) {
    const ByteView last = memory_.at(input(fold.inputs - 1, piece), piece_bytes(piece));
    const sum::WorkTimer timer(sum::TimedWork::kFold, last.size());
    std::memcpy(out.data(), last.data(), last.size());
    return last.size();
  }
  const auto bytes =
      operation().call.gathers() ? gather(piece, out) : reduce(fold, own, out, operands);
  if (bytes && is_result) memory_.slot(seq()).stored.set(piece);
  return bytes;
}

std::optional<uint32_t> OpState::reduce(const Fold& fold, OwnInput own, std::span<std::byte> out,
                                        std::vector<sum::Operand>& operands) {
  const uint32_t piece = order().piece_at(fold.position);
  operands.clear();
  if (fold.before.inputs > 0) {
    operands.push_back({sum::Form::kPartial,
                        memory_.at(partial(fold.position, fold.before.side), fold.before.bytes)});
  }
  const uint64_t offset = offset_of(piece);
  const uint64_t raw_bytes = piece_bytes(piece);
  for (uint32_t ticket = fold.before.inputs; ticket < fold.inputs; ++ticket) {
    const bool in_place = fold.direct && ticket == own.ticket;
    operands.push_back({sum::Form::kRaw,
                        in_place
                            ? ByteView(own.elements + offset, raw_bytes)
                            : memory_.at(memory_.entry(seq(), ticket).input + offset, raw_bytes)});
  }
  const sum::Form form = fold.final && info_.single_node() ? sum::Form::kRaw : sum::Form::kPartial;
  sum::Reduction reduction = info_.reduction(operation().call);
  reduction.truncation = truncation(memory_.ledger(), fold);
  sum::WorkTimer timer(sum::TimedWork::kFold);
  const auto bytes = sum::combine(reduction, operation().piece(piece).count, operands, form, out);
  timer.note_sum(reduction, operation().piece(piece).count, operands, form, bytes);
  if (!bytes) return fail_fold();
  return bytes;
}

uint32_t OpState::gather(uint32_t piece, std::span<std::byte> out) {
  const ElementRange range = operation().piece(piece);
  const auto given_by = [&](uint32_t ticket) { return memory_.entry(seq(), ticket).given; };
  uint64_t covered = 0;
  for (uint32_t ticket = 0; ticket < local_ranks(); ++ticket)
    covered += (given_by(ticket) & range).count;
  if (covered < range.count) std::memset(out.data(), 0, range.count);

  for (uint32_t ticket = 0; ticket < local_ranks(); ++ticket) {
    const ElementRange given = given_by(ticket);
    const ElementRange part = given & range;
    if (part.count == 0) continue;
    const Address source = memory_.entry(seq(), ticket).input + (part.first - given.first);
    std::memcpy(&out[part.first - range.first], memory_.at(source, part.count).data(), part.count);
  }
  return range.count;
}

Address OpState::input(uint32_t ticket, uint32_t piece) const {
  return memory_.entry(seq(), ticket).input + offset_of(piece);
}

// One side after the other, so that a side that is not used has no pages, whatever plans are tried.
Address OpState::partial(uint32_t position, uint32_t side) const {
  return partials_ + (side * operation().piece_count() + position) * stride_bytes_;
}

Address OpState::result(uint32_t piece) const {
  return memory_.slot(seq()).result + offset_of(piece);
}

}  // namespace lc::shm
