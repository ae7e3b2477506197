#include "shm/op_state.hpp"

#include <fmt/format.h>

#include <cstring>
#include <ranges>

#include "sum/work_timer.hpp"

namespace lc::shm {

using protocol::Complaint;

using protocol::Fold;
using protocol::Operation;

namespace {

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

uint64_t compact_stride_bytes(const CommFile& file, const CommInfo& info,
                              const Operation& operation) {
  if (operation.bytes() < scaled(kMiB) || operation.call.gathers() ||
      file.capacity_bytes() < kLargestFileBytes)
    return 0;
  if (info.local_ranks().size() < CommMemory::kLeastMappingRanks) return 0;
  const uint64_t piece_bytes = operation.piece(0).count * operation.element_bytes();
  const uint64_t bytes = round_up(piece_bytes * 3 / 2, kCacheLineBytes);
  return partial_stride_bytes(info, operation) >= 3 * piece_bytes ? bytes : 0;
}

uint64_t domain_sums_bytes(const CommInfo& info, const Operation& operation) {
  return engine::domain_sum_bytes(operation, info.local_ranks().size()) * engine::kMostDomains *
         std::min(engine::DomainBoard::kPlaces, operation.piece_count());
}

OpState::OpState(CommMemory& memory, const CommInfo& info, Seq seq)
    : OpView(*info.layout, info.node(), info.algorithm, memory.ledger().mechanisms(), seq,
             memory.entry(seq, 0).operation, fold_board(memory, seq)),
      memory_(memory),
      info_(info),
      entries_(memory, seq),
      element_bytes_(operation().element_bytes()),
      partials_(scheduled() || !fits_entry(operation()) ? memory.slot(seq).partials
                                                        : memory.small_partials(seq)),
      stride_bytes_(scheduled() || !fits_entry(operation())
                        ? partial_stride_bytes(info, operation())
                        : memory.small_partial_bytes()),
      compact_stride_bytes_(scheduled() ? compact_stride_bytes(memory.file(), info, operation())
                                        : 0),
      compact_partials_(compact_stride_bytes_ > 0 ? memory.slot(seq).compact_partials : Address{}) {
  if (scheduled() && memory.slot(seq).domain_sums != Address{}) use(memory.slot(seq).domain_board);
}

const std::optional<Complaint>& OpState::complaint() {
  if (!complaint_) complaint_ = entries_.mismatch(info_);
  const Slot& slot = memory_.slot(seq());
  if (!complaint_ && slot.failed_fold.load() == seq())
    complaint_ = Complaint{LC_CAUSE_ABORTED, {slot.failed_folder}, "an input changed while in use"};
  return complaint_;
}

std::nullopt_t OpState::fail_fold() {
  Slot& slot = memory_.slot(seq());
  slot.failed_folder = info_.rank;
  slot.failed_fold = seq();
  memory_.header().wait_queue.wake();
  return std::nullopt;
}

std::optional<uint32_t> OpState::run(const Fold& fold, OwnInput own, Workspace& workspace) {
  const uint32_t piece = order().piece_at(fold.position);
  if (operation().count == 0 || !is_source(piece)) {
    if (Seal* seal = seal_of(fold)) *seal = {};
    return 0;
  }
  map_pages(fold);
  if (fold.before.ahead) return copy_last_input(fold);
  std::optional<uint32_t> bytes;
  if (operation().call.gathers()) {
    const std::span out = output_of(fold, piece_bytes(piece));
    entries_.gather(operation().piece(piece), out);
    bytes = out.size();
    if (Seal* seal = seal_of(fold)) *seal = memory_.seal(out.first(*bytes)).of(seq());
  } else {
    bytes = reduce(fold, own, workspace);
  }
  if (bytes && makes_result(fold)) memory_.slot(seq()).stored.set(piece);
  return bytes;
}

bool OpState::makes_result(const Fold& fold) const {
  return fold.final && !fold.is_domain_sum() && scheduled() && info_.single_node();
}

Seal* OpState::seal_of(const Fold& fold) {
  if (!concerns_engine(fold) || !scheduled() || info_.single_node()) return nullptr;
  return &memory_.slot(seq()).fold_seals[fold.position][fold.output_side()];
}

bool OpState::stays_unmapped(uint32_t ticket) const {
  return scheduled() && input_stays_unmapped(memory_.entry(seq(), ticket), info_.ranks_to_a_core);
}

// Blocks are lent again and again, but a vast library buffer may be summed only once.
void OpState::map_inputs(const Fold& fold) {
  constexpr uint64_t kMostMappedBytes = 1024 * kMiB;
  const bool vast = operation().call.count * element_bytes_ > kMostMappedBytes / local_ranks();
  for (; mapped_inputs_ < fold.inputs; ++mapped_inputs_) {
    if (domain_board() && domain_of(mapped_inputs_) != own_domain()) continue;
    if ((!vast || is_staged(mapped_inputs_)) && !stays_unmapped(mapped_inputs_))
      memory_.map_pages(input(mapped_inputs_, 0), operation().bytes());
  }
}

void OpState::map_pages(const Fold& fold) {
  if (!scheduled() || piece_count() == 1 || operation().call.gathers()) return;
  map_inputs(fold);
  if (fold.is_domain_sum()) return;
  if (makes_result(fold)) return memory_.map_pages(result(0), operation().bytes());
  if (const uint64_t stride = compact_stride_bytes_; stride > 0)
    memory_.map_pages(partial(0, fold.output_side(), stride), piece_count() * stride);
}

std::span<std::byte> OpState::output_of(const Fold& fold, uint64_t bytes) {
  return memory_.at(makes_result(fold) ? result(order().piece_at(fold.position))
                                       : partial(fold.position, fold.output_side(), bytes),
                    bytes);
}

uint32_t OpState::copy_last_input(const Fold& fold) {
  const uint32_t piece = order().piece_at(fold.position);
  const ByteView last = memory_.at(input(fold.inputs - 1, piece), piece_bytes(piece));
  std::byte* out = output_of(fold, last.size()).data();
  const sum::WorkTimer timer(sum::TimedWork::kFold, last.size());
  copy_lines(out, last, path_to_other_cores(last.size(), local_ranks()));
  if (Seal* seal = seal_of(fold)) *seal = memory_.seal(last).of(seq());
  return last.size();
}

void OpState::list_operands(const Fold& fold, OwnInput own, OperandList& operands) {
  const uint32_t piece = order().piece_at(fold.position);
  operands.clear();
  if (fold.before.inputs > 0 && !fold.is_domain_sum()) {
    operands.add(sum::Form::kPartial, partial(fold.position, fold.before.side, fold.before.bytes),
                 fold.before.bytes);
  }
  const bool merges = fold.divided && !fold.is_domain_sum();
  for (uint32_t domain = 0; merges && domain < engine::kMostDomains; ++domain) {
    const uint32_t bytes = domain_board()->bytes_of(fold, domain);
    if (bytes == 0) continue;
    memory_.map_pages(domain_sum(fold, domain), bytes, Nearby::kMorePayloads);
    operands.add(sum::Form::kPartial, domain_sum(fold, domain), bytes);
  }
  for (uint32_t ticket = fold.before.inputs; ticket < fold.inputs; ++ticket) {
    if (!reads_input(fold, ticket)) continue;
    if (fold.direct && ticket == own.ticket) {
      operands.add(sum::Form::kRaw, {own.elements + offset_of(piece), piece_bytes(piece)});
    } else if (stays_unmapped(ticket)) {
      operands.add_unmapped(input(ticket, piece));
    } else {
      operands.add(sum::Form::kRaw, input(ticket, piece), piece_bytes(piece));
    }
  }
}

std::optional<uint32_t> OpState::reduce(const Fold& fold, OwnInput own, Workspace& workspace) {
  const uint32_t piece = order().piece_at(fold.position);
  auto& [operands, writer] = workspace;
  list_operands(fold, own, operands);
  const bool rounds = fold.final && !fold.is_domain_sum() && info_.single_node();
  const sum::Form form = rounds ? sum::Form::kRaw : sum::Form::kPartial;
  sum::Reduction reduction = info_.reduction(operation().call);
  reduction.truncation = truncation(memory_.ledger(), fold);
  const uint64_t most_bytes = makes_result(fold) ? piece_bytes(piece) : stride_bytes_;
  const bool place_is_known =
      makes_result(fold) || (compact_stride_bytes_ == 0 && !fold.is_domain_sum());
  const std::span room = place_is_known
                             ? writer.room_for(output_of(fold, most_bytes), piece_bytes(piece))
                             : writer.scratch(most_bytes);
  const auto bytes = operands.combine(sum::TimedWork::kFold, reduction,
                                      operation().piece(piece).count, form, room);
  if (!bytes) return fail_fold();
  if (fold.is_domain_sum()) return put_domain_sum(fold, room.first(*bytes), writer);
  const std::span out = output_of(fold, *bytes);
  if (Seal* seal = seal_of(fold)) {
    *seal = writer.put_sealed(room.first(*bytes), out.data()).of(seq());
  } else {
    writer.put(room.first(*bytes), out.data());
  }
  return bytes;
}

uint32_t OpState::put_domain_sum(const Fold& fold, ByteView made, const PayloadWriter& writer) {
  if (made.size() > engine::domain_sum_bytes(operation(), local_ranks())) return 0;
  const Address place = domain_sum(fold, fold.domain);
  memory_.map_pages(place, made.size(), Nearby::kMorePayloads);
  writer.put(made, memory_.at(place, made.size()).data());
  return made.size();
}

Address OpState::input(uint32_t ticket, uint32_t piece) const {
  return memory_.entry(seq(), ticket).input + offset_of(piece);
}

// One side after the other, so that a side that is not used has no pages, whatever plans are tried.
Address OpState::partial(uint32_t position, uint32_t side, uint64_t bytes) const {
  const uint64_t index = side * piece_count() + position;
  return bytes <= compact_stride_bytes_ && bytes > 0
             ? compact_partials_ + index * compact_stride_bytes_
             : partials_ + index * stride_bytes_;
}

Address OpState::domain_sum(const Fold& fold, uint32_t domain) const {
  return memory_.slot(seq()).domain_sums +
         domain_sums_bytes(info_, operation()) / engine::kMostDomains * domain +
         engine::domain_sum_bytes(operation(), local_ranks()) * engine::DomainBoard::place_of(fold);
}

Address OpState::result(uint32_t piece) const {
  return memory_.slot(seq()).result + offset_of(piece);
}

}  // namespace lc::shm
