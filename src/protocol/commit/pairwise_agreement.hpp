#pragma once

// The agreement's messages by recursive doubling, for a few nodes whose sends are expensive.
//
// A tree saves hops by having some nodes send many messages. Where a send takes most of a hop's
// time, as when the kernel delivers inside the sender's system call, it is faster for every node to
// send once in each of log n rounds. The nodes are split in halves recursively. In each round, from
// the smallest halves up, every node learns what the other half knows from one partner in it. The
// first pass is an allreduce of the reports, which gives every witness the total. The second pass
// gathers the votes.

#include "protocol/commit/small_sum.hpp"
#include "protocol/core/op_context.hpp"

namespace lc::protocol {

// One node's partners in one round.
struct PairwiseRound {
  NodeId source;
  std::vector<NodeId> targets;  // One, or none or two if the halves differ in size.
  uint32_t ranks_there;         // In the other half.
  uint32_t witnesses_here;      // These two have a bit for each of Layout::witnesses.
  uint32_t witnesses_there;
};
std::vector<PairwiseRound> pairwise_rounds(const Layout& layout, NodeId self);

// One node's part in both passes, for one operation.
class PairwiseAgreement {
 public:
  PairwiseAgreement(const OpContext& context, std::span<const PairwiseRound> rounds);

  // This node's own, once it has acknowledged.
  void report(Time now, const Observation& seen, const Bytes& partial);
  void handle_report(Time now, NodeId from, const PairReport& report, const Bytes& partial);
  // It has all ranks once the first pass is over.
  const SmallSum& sum() const { return sum_; }

  // This node's own, once its ledger has it.
  void vote(Time now);
  void handle_votes(NodeId from, const PairVotes& votes);
  bool has_all_votes() const;
  const Observation& first_witness_saw() const { return first_witness_saw_; }

 private:
  struct Heard {
    Bytes partial;
    Observer seen;
  };

  size_t round_of(NodeId source) const;
  void run_rounds(Time now);
  void add_votes(uint32_t voters, const Observation& seen);

  OpContext context_;
  std::span<const PairwiseRound> rounds_;

  std::vector<std::optional<Heard>> heard_;  // By round.
  size_t rounds_sent_ = 0;
  size_t rounds_added_ = 0;
  SmallSum sum_;
  Observer seen_;

  uint32_t voters_ = 0;
  size_t vote_rounds_sent_ = 0;
  Observation first_witness_saw_;
};

}  // namespace lc::protocol
