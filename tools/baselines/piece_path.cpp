#include "baselines/piece_path.hpp"

#include <algorithm>
#include <bit>

namespace lc::baselines {

using Move = Step::Move;

PiecePath binomial_path(uint32_t node_count, NodeId node) {
  PiecePath steps;
  for (uint32_t bit = 1; bit < node_count; bit *= 2) {
    if (node & bit) {
      steps.push_back({Move::kGive, node - bit});
      break;
    }
    if (node + bit < node_count) steps.push_back({Move::kTake, node + bit});
  }
  return steps;
}

Butterfly::Butterfly(uint32_t node_count, uint32_t pieces_to_halve)
    : rounds_(std::bit_width(node_count) - 1),
      pairs_(node_count - std::bit_floor(node_count)),
      mate_bits_(pairs_ > 0 ? 1 : 0),
      halving_rounds_(
          std::min<uint32_t>(rounds_, std::bit_width((pieces_to_halve - 1) >> mate_bits_))) {}

PiecePath Butterfly::path(NodeId node, uint32_t piece) const {
  const uint32_t corner = corner_of(node);
  if (node_at(corner, piece) != node) return {{Move::kGive, node ^ 1}};

  PiecePath steps;
  steps.reserve(mate_bits_ + rounds_);
  if (corner < pairs_) steps.push_back({Move::kTake, node ^ 1});
  const uint32_t differing_bits = corner ^ (piece >> mate_bits_);
  for (uint32_t round = 0; round < rounds_; ++round) {
    const uint32_t bit = 1U << round;
    const Move halve = differing_bits & bit ? Move::kGive : Move::kTake;
    steps.push_back({round < halving_rounds_ ? halve : Move::kSwap, node_at(corner ^ bit, piece)});
    if (steps.back().move == Move::kGive) break;
  }
  return steps;
}

uint32_t Butterfly::home_piece(NodeId node) const {
  const uint32_t turn = node < 2 * pairs_ ? node % 2 : 0;
  return (corner_of(node) << mate_bits_ | turn) % period();
}

}  // namespace lc::baselines
