#include "sim/site.hpp"

#include <cstring>

#include "base/hash.hpp"
#include "protocol/schedule.hpp"

namespace lc::sim {

using protocol::Fold;
using protocol::Payload;

namespace {
// As in runtime::Communicator.
constexpr Duration kFoldPatience = std::chrono::microseconds(10);
constexpr Duration kCrowdedFoldPatience = std::chrono::milliseconds(1);
}  // namespace

Site::Site(World& world, NodeId node, Seq number, const protocol::Operation& planned)
    : seq(number),
      step(world.program.step_of(seq)),
      role(world.program[seq].role),
      operation(planned),
      piece_count(operation.piece_count()),
      scheduled(is_scheduled(world.algorithm, operation)),
      passes_through(scheduled && world.layout.ranks_on(node).size() == 1 &&
                     world.layout.node_count() > 1),
      order(operation, world.layout.node_count(), node, world.algorithm),
      partials(piece_count),
      world_(world),
      node_(node),
      local_ranks_(world.layout.ranks_on(node).size()),
      cells_(piece_count),
      board_(counters_, cells_, local_ranks_),
      ready_(local_ranks_),
      fold_patience_(world.scenario.choices.fold_patience.value_or(
          local_ranks_ > world.host.cores ? kCrowdedFoldPatience : kFoldPatience)),
      stored_(piece_count),
      halo_blocks_(role == Role::kHalo ? local_ranks_ : 0) {
  entered.reserve(local_ranks_);
}

uint32_t Site::enter(Rank rank) {
  entered.push_back(rank);
  return entered.size() - 1;
}

void Site::set_ready(uint32_t ticket, uint32_t pieces) {
  ready_[ticket] = pieces;
  if (all_entered() && !passes_through) ready_pieces_ = std::ranges::min(ready_);
  const uint32_t before = ready_inputs_;
  while (ready_inputs_ < local_ranks_ && ready_[ready_inputs_] == piece_count) ++ready_inputs_;
  if (ready_inputs_ == before || role == Role::kHalo || !follows_arrivals(world_.algorithm)) return;
  early_scan_ = 0;
  early_due_ = ready_inputs_ < local_ranks_ ? world_.now() + fold_patience_ : kNever;
}

std::optional<Fold> Site::claim_early() {
  if (world_.now() < early_due_) return std::nullopt;
  const std::optional<Fold> fold = board_.claim_early(ready_inputs_, early_scan_);
  if (!fold) early_due_ = kNever;
  return fold;
}

std::optional<Fold> Site::publish(const Fold& fold, Payload output) {
  const uint32_t bytes = output ? output->bytes : 0;
  partials[fold.position] = std::move(output);
  if (fold.inputs < ready_inputs_ && ready_inputs_ < local_ranks_) {
    // More inputs came meanwhile, and a real rank would now start its own scan again.
    early_scan_ = std::min(early_scan_, fold.position);
    early_due_ = std::min(early_due_, world_.now() + fold_patience_);
  }
  return board_.publish(fold, bytes);
}

std::optional<std::pair<uint32_t, protocol::Addend>> Site::take_ahead() {
  if (ahead_position_ == piece_count || !board_.take_ahead(ahead_position_)) return std::nullopt;
  const uint32_t position = ahead_position_++;
  return {{order.piece_at(position), {partials[position], sum::Form::kPartial, local_ranks_ - 1}}};
}

void Site::store_piece(uint32_t index, const Payload& payload) {
  const Sample& result = sample_of(payload);
  note_result(index, result.values, world_.values.judge(piece(index), result));
}

void Site::store_small(ByteView result) {
  note_result(0, result, world_.values.judge(piece(0), result));
}

void Site::note_result(uint32_t index, ByteView values, Verdict verdict) {
  worst_ = std::max(worst_, verdict);
  if (stored_[index]) return;
  stored_[index] = true;
  ++pieces_stored_;
  for (uint32_t sample = 0; node_ == 0 && sample < values.size() / sizeof(double); ++sample) {
    uint64_t bits = 0;
    std::memcpy(&bits, &values[sample * sizeof bits], sizeof bits);
    world_.outcome.digest += mix(step, piece(index).element(sample), bits);
  }
}

void Site::store_halo(Rank rank, uint32_t direction, const Payload& payload) {
  const Rank source = world_.neighbours.source(rank, direction);
  if (sample_of(payload).tally != Values::halo_tally(source, step, direction)) return;
  halo_blocks_[world_.layout.local_index(rank)] |= 1U << direction;
}

bool Site::has_output(Rank rank) const {
  if (role == Role::kHalo) return verdict(rank) == Verdict::kExact;
  return scheduled && pieces_stored_ == piece_count;
}

Verdict Site::verdict(Rank rank) const {
  if (role != Role::kHalo) return pieces_stored_ == piece_count ? worst_ : Verdict::kWrong;
  const uint8_t blocks = halo_blocks_[world_.layout.local_index(rank)];
  for (size_t direction = 0; direction < workload::NeighbourGrid::kDirections; ++direction) {
    const Rank source = world_.neighbours.source(rank, direction);
    const bool here = world_.layout.node_of(source) == node_
                          ? std::ranges::find(entered, source) != entered.end()
                          : (blocks >> direction) % 2 == 1;
    if (!here) return Verdict::kWrong;
  }
  return Verdict::kExact;
}

}  // namespace lc::sim
