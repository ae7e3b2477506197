#pragma once

// The sums of a node's own inputs to one operation. The library's Presums and Staging decide who
// makes which, as they do for shm::Folds. Ranks are named by their local index.

#include <deque>

#include "protocol/schedule/grid.hpp"
#include "script/staging.hpp"
#include "sim/world.hpp"

namespace lc::sim {

// A sum of samples, and what the whole bodies would have cost.
struct Made {
  protocol::Payload total;
  Effort effort;
};
Made sum_samples(World& world, const PieceId& piece, std::span<const protocol::Addend> addends,
                 std::span<const Rank> ranks, sum::Form form, double factor);

class SampleFolds final : script::Givers {
 public:
  using Presum = script::Presums::Presum;

  // With `stages`, the inputs lie in private buffers.
  SampleFolds(World& world, NodeId node, Seq seq, const protocol::Operation& operation,
              bool stages);
  SampleFolds(const SampleFolds&) = delete;

  void enter(uint32_t rank);
  bool is_complete() const { return givers_.size() == ranks_.size(); }
  // When the ranks that are there will stop waiting for the others, unless another comes.
  Time cut_due() const;
  // Up to then the node waits for its chance to step out.
  Time lags_until() const { return is_complete() ? last_entered() + link_.patience() : kNever; }
  Time last_entered() const { return givers_.back().entered; }

  // Each of these two begins a job of the rank, which `finish` ends.
  std::optional<Effort> start_presum(uint32_t rank);
  std::optional<Effort> start_staging(uint32_t rank);
  void finish(uint32_t rank);
  bool is_staging(uint32_t rank) const { return seats_[rank].staging.has_value(); }
  bool makes_presum(uint32_t rank) const { return seats_[rank].presum.has_value(); }

  // These two are for a row that reads the inputs. It has no effort if a presum is its outcome.
  bool has_inputs(uint32_t piece) { return common_.is_ready(order_.position_of(piece)); }
  Made fold(uint32_t piece);

 private:
  struct Seat {
    script::Presums presums;
    std::optional<script::Staging> staging;
    script::Staging::Step step{};
    std::optional<Presum> presum;
  };

  uint32_t count() override { return givers_.size(); }
  const script::Giver& at(uint32_t ticket) const override { return givers_[ticket]; }
  script::Presums presums_for(uint32_t rank);
  PieceId piece_id(uint32_t piece) const;
  Effort make_presum(Seat& seat, Presum presum);

  World& world_;
  const protocol::LinkHealth& link_;
  Seq seq_;
  protocol::Operation operation_;
  bool stages_;
  std::span<const Rank> ranks_;
  protocol::PieceOrder order_;
  std::vector<script::Board::Line> lines_;
  std::vector<protocol::Payload> sums_;  // By position: modelled cores tell of no shared cache.
  std::atomic<uint64_t> cut_ = 0;
  std::deque<script::Giver> givers_;  // By ticket.
  script::Presums common_;
  std::deque<Seat> seats_;
};

}  // namespace lc::sim
