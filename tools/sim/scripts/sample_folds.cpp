#include "sim/scripts/sample_folds.hpp"

#include "base/check.hpp"

namespace lc::sim {

using script::Presums;
using sum::Form;
using Kind = script::Staging::Step::Kind;

namespace {
const Duration kPatience = Presums::patience(1);
}  // namespace

Made sum_samples(World& world, const PieceId& piece, std::span<const protocol::Addend> addends,
                 std::span<const Rank> ranks, Form form, double factor) {
  const uint64_t count = piece.elements.count;
  OperandSizes operands{.raws = static_cast<uint32_t>(ranks.size()),
                        .bytes = ranks.size() * count * sizeof(double)};
  for (const protocol::Addend& addend : addends) operands.add(addend.form, addend.payload->bytes);
  protocol::Payload total = world.values.combine(piece, addends, ranks, {}, form);
  LC_CHECK(total->bytes > 0);  // Nothing was truncated, so no rounding is in doubt.
  OperandSizes output;
  output.add(form, total->bytes);
  return {std::move(total), world.costs.combine(count, operands, output, factor)};
}

SampleFolds::SampleFolds(World& world, NodeId node, Seq seq, const protocol::Operation& operation,
                         bool stages)
    : world_(world),
      link_(world.ledgers.of(node).link_health()),
      seq_(seq),
      operation_(operation),
      stages_(stages),
      ranks_(world.layout.ranks_on(node)),
      order_(operation, world.layout.node_count(), node),
      lines_(Presums::board_lines(ranks_.size(), operation.piece_count())),
      sums_(operation.piece_count()),
      common_(presums_for(0)) {
  for (uint32_t rank = 0; rank < ranks_.size(); ++rank) seats_.push_back({presums_for(rank)});
}

Presums SampleFolds::presums_for(uint32_t rank) {
  const auto ranks = static_cast<uint32_t>(ranks_.size());
  return {*this, {seq_, ranks, operation_.piece_count(), rank, kPatience, {lines_, seq_}, &cut_}};
}

PieceId SampleFolds::piece_id(uint32_t piece) const {
  return {world_.program.step_of(seq_), world_.program[seq_], operation_, piece};
}

void SampleFolds::enter(uint32_t rank) {
  const uint32_t pieces = operation_.piece_count();
  givers_.emplace_back().reset(rank, world_.now(), {}, stages_ ? 0 : pieces);
  if (stages_) seats_[rank].staging.emplace(givers_.back(), pieces, false, Duration::zero());
}

Time SampleFolds::cut_due() const {
  if (cut_ > 0 || is_complete()) return kNever;
  return last_entered() + static_cast<int64_t>(ranks_.size() - givers_.size()) * kPatience;
}

std::optional<Effort> SampleFolds::start_presum(uint32_t rank) {
  Seat& seat = seats_[rank];
  if (!seat.presums.find_groups(world_.now())) return std::nullopt;
  std::optional<Presum> presum = seat.presums.claim_own(false);
  if (!presum) presum = seat.presums.claim_any();
  return presum ? std::optional(make_presum(seat, *presum)) : std::nullopt;
}

std::optional<Effort> SampleFolds::start_staging(uint32_t rank) {
  Seat& seat = seats_[rank];
  seat.step = seat.staging->next(&seat.presums, world_.now());
  if (seat.step.kind == Kind::kEnd) return seat.staging.reset(), std::nullopt;
  if (seat.step.kind == Kind::kPresum)
    return make_presum(seat, {*seat.presums.own_group(), seat.step.position});
  const uint64_t count = operation_.piece(order_.piece_at(seat.step.position)).count;
  Effort effort = world_.costs.copy(count * sizeof(double));
  effort.nearby_bytes = effort.memory_bytes;
  return effort;
}

Effort SampleFolds::make_presum(Seat& seat, Presum presum) {
  LC_CHECK(presum.group == 0);
  std::vector<Rank> ranks;
  for (const uint32_t ticket : seat.presums.members(0))
    ranks.push_back(ranks_[givers_[ticket].local_index]);
  Made made = sum_samples(world_, piece_id(order_.piece_at(presum.position)), {}, ranks,
                          Form::kPartial, world_.engine_costs.ranks.fold_factor);
  seat.presum = presum;
  sums_[presum.position] = std::move(made.total);
  return made.effort;
}

void SampleFolds::finish(uint32_t rank) {
  Seat& seat = seats_[rank];
  if (!seat.presum) return seat.staging->publish(seat.step);
  seat.presums.publish(*std::exchange(seat.presum, std::nullopt), {});
}

Made SampleFolds::fold(uint32_t piece) {
  protocol::Payload presum = std::move(sums_[order_.position_of(piece)]);
  if (common_.covers_node()) return {std::move(presum)};
  std::vector<Rank> ranks;
  for (uint32_t ticket = 0; ticket < givers_.size(); ++ticket) {
    if (!common_.is_in_group(ticket)) ranks.push_back(ranks_[givers_[ticket].local_index]);
  }
  const protocol::Addend early{presum, Form::kPartial,
                               static_cast<uint32_t>(ranks_.size() - ranks.size())};
  return sum_samples(world_, piece_id(piece), {&early, presum ? 1U : 0U}, ranks, Form::kPartial,
                     world_.engine_costs.ranks.fold_factor);
}

}  // namespace lc::sim
