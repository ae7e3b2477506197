#include "sim/node/sim_op.hpp"

#include <cstring>

#include "base/hash.hpp"
#include "base/wire.hpp"

namespace lc::sim {

using protocol::Fold;
using protocol::Payload;

SimOp::SimOp(World& world, NodeId node, const protocol::Ledger& ledger, Seq seq,
             const protocol::Operation& operation)
    : FoldCells{.cells = std::vector<protocol::FoldBoard::Cell>(operation.piece_count())},
      OpView(world.layout, node, world.algorithm, ledger.mechanisms(), seq, operation,
             protocol::FoldBoard(counters, cells, world.layout.ranks_on(node).size())),
      step(world.program.step_of(seq)),
      role(world.program[seq].role),
      scripted(world.tuning.scripted.covers(operation)),
      copies_out(operation.bytes() > protocol::kSmallBytes &&
                 world.scenario.play.buffers != workload::Buffers::kShared),
      copies_in((copies_out && world.scenario.play.buffers == workload::Buffers::kPrivate) ||
                (!scripted && passes_through() && operation.is_bulk())),
      partials(piece_count()),
      world_(world),
      node_(node),
      stored_(piece_count()),
      halo_blocks_(role == Role::kHalo ? local_ranks() : 0) {
  entered.reserve(local_ranks());
  entries_.reserve(local_ranks());
}

uint32_t SimOp::enter(Rank rank, uint32_t domain, Duration stride) {
  if (domain > 0 && !domains_ && engine::domain_sum_bytes(operation(), local_ranks()) > 0) {
    domains_ = std::make_unique<Domains>();
    use(domains_->board);
  }
  entered.push_back(rank);
  entries_.push_back({world_.now(), stride, domain});
  return entered.size() - 1;
}

std::optional<Fold> SimOp::publish(const Fold& fold, Payload output) {
  const uint32_t bytes = output ? output->bytes : 0;
  if (fold.is_domain_sum()) {
    domain_sum(fold, fold.domain) = std::move(output);
    const bool fits = bytes <= engine::domain_sum_bytes(operation(), local_ranks());
    return OpView::publish(fold, fits ? bytes : 0);
  }
  partials[fold.position] = std::move(output);
  reconsider(fold, world_.now());
  return OpView::publish(fold, bytes);
}

void SimOp::store_piece(uint32_t index, const Payload& payload) {
  const Sample& result = sample_of(payload);
  note_result(index, result.values, world_.values.judge(piece(index), result));
}

void SimOp::store_small(ByteView result) {
  note_result(0, result, world_.values.judge(piece(0), result));
}

void SimOp::note_result(uint32_t index, ByteView values, Exactness exactness) {
  worst_ = std::max(worst_, exactness);
  if (stored_[index]) return;
  stored_[index] = true;
  ++pieces_stored_;
  for (uint32_t sample = 0; node_ == 0 && sample < values.size() / sizeof(double); ++sample) {
    uint64_t bits = 0;
    std::memcpy(&bits, &values[sample * sizeof bits], sizeof bits);
    world_.outcome.digest += mix(step, piece(index).element(sample), bits);
  }
}

void SimOp::store_halo(Rank rank, uint32_t direction, const Payload& payload, uint64_t offset) {
  const Rank source = world_.neighbours.source(rank, direction);
  for (WireReader reader(sample_of(payload).values); !reader.rest().empty();) {
    const auto [place, checksum] = reader.get<HaloSample>();
    if (place == offset && checksum == Values::halo_checksum(source, step, direction))
      halo_blocks_[world_.layout.local_index(rank)] |= 1U << direction;
  }
}

bool SimOp::has_output(Rank rank) const {
  if (role == Role::kHalo) return exactness(rank) == Exactness::kExact;
  return scheduled() && pieces_stored_ == piece_count();
}

Exactness SimOp::exactness(Rank rank) const {
  if (role != Role::kHalo) return pieces_stored_ == piece_count() ? worst_ : Exactness::kWrong;
  const uint8_t blocks = halo_blocks_[world_.layout.local_index(rank)];
  for (size_t direction = 0; direction < workload::NeighbourGrid::kDirections; ++direction) {
    const Rank source = world_.neighbours.source(rank, direction);
    const bool here = world_.layout.node_of(source) == node_
                          ? std::ranges::find(entered, source) != entered.end()
                          : (blocks >> direction) % 2 == 1;
    if (!here) return Exactness::kWrong;
  }
  return Exactness::kExact;
}

}  // namespace lc::sim
