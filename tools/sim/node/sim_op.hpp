#pragma once

#include "engine/op_view.hpp"
#include "sim/scripts/sample_buffers.hpp"
#include "sim/world.hpp"

namespace lc::sim {

// A base, so that it exists before the view of it does.
struct FoldCells {
  protocol::FoldBoard::Counters counters{};
  std::vector<protocol::FoldBoard::Cell> cells;
};

// An operation that is open on one node. All the node's threads share this one view of it.
class SimOp final : FoldCells, public engine::OpView, public OpenCall {
 public:
  using HaloSample = OpenCall::HaloSample;

  SimOp(World& world, NodeId node, const protocol::Ledger& ledger, Seq seq,
        const protocol::Operation& operation);
  SimOp(const SimOp&) = delete;

  uint32_t count_entries() override { return entered.size(); }
  uint32_t ready_pieces(uint32_t ticket) const override { return entries_[ticket].ready_pieces; }
  uint32_t passed_pieces(uint32_t ticket) const override { return entries_[ticket].passed_pieces; }
  bool is_staged(uint32_t /*ticket*/) const override { return copies_in; }
  uint32_t domain_of(uint32_t ticket) const override { return entries_[ticket].domain; }

  PieceId piece(uint32_t index) const { return {step, world_.program[seq()], operation(), index}; }

  uint32_t enter(Rank rank, uint32_t domain, Duration stride);
  void set_ready(uint32_t ticket, uint32_t ready, uint32_t passed) {
    entries_[ticket].ready_pieces = ready;
    entries_[ticket].passed_pieces = passed;
  }
  protocol::Arrivals arrivals() const override {
    protocol::Arrivals arrivals = engine::arrivals_of(std::span(entries_));
    arrivals.rank = entered[arrivals.rank];
    return arrivals;
  }
  std::optional<protocol::Fold> publish(const protocol::Fold& fold, protocol::Payload output);
  protocol::Payload& domain_sum(const protocol::Fold& fold, uint32_t domain) {
    return domains_->sums[engine::DomainBoard::place_of(fold)][domain];
  }

  bool all_have_entered() const override { return entered.size() == local_ranks(); }
  Time last_entered() const override { return entries_.back().entered; }
  void store_piece(uint32_t index, const protocol::Payload& payload) override;
  void store_small(ByteView result);
  void store_halo(Rank rank, uint32_t direction, const protocol::Payload& payload,
                  uint64_t offset) override;
  bool is_stored(uint32_t index) const { return stored_[index]; }
  uint32_t pieces_stored() const { return pieces_stored_; }
  // Whether the rank could return without the commit.
  bool has_output(Rank rank) const;
  // On what a rank would find if it returned now.
  Exactness exactness(Rank rank) const;

  const uint32_t step;
  const Role role;
  const bool scripted;
  const bool copies_out;  // The ranks' results, to private buffers.
  const bool copies_in;
  std::vector<Rank> entered;                // By ticket.
  std::vector<protocol::Payload> partials;  // By position.
  std::vector<HaloSample> halo_sent;
  uint32_t finished_ranks = 0;

 private:
  struct Entry {
    Time entered;
    Duration stride;
    uint32_t domain;
    Duration excused{0};
    uint32_t ready_pieces = 0;
    uint32_t passed_pieces = 0;
  };

  struct Domains {
    engine::DomainBoard board{};
    std::array<std::array<protocol::Payload, engine::kMostDomains>, engine::DomainBoard::kPlaces>
        sums;
  };

  void note_result(uint32_t index, ByteView values, Exactness exactness);

  World& world_;
  NodeId node_;
  std::vector<Entry> entries_;  // By ticket.
  std::unique_ptr<Domains> domains_;

  std::vector<bool> stored_;
  uint32_t pieces_stored_ = 0;
  Exactness worst_ = Exactness::kExact;
  std::vector<uint8_t> halo_blocks_;  // By local rank, a bit for each direction that was right.
};

}  // namespace lc::sim
