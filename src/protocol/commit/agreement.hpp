#pragma once

// Agrees that an operation has succeeded everywhere, as long as nothing fails. It is a two-phase
// commit over trees (agreement_tree.hpp), and small allreduces travel in its messages.
//
// A node sends its parent a *report* once its ranks have entered the operation, it holds all pieces
// of the result, and its children have reported. The roots report to the *witnesses*: up to three
// nodes that together act as the coordinator. A witness that has every root's report rounds the
// small result, if there is one, and *votes*. A root with every witness's vote *commits*, and
// passes the commit and the result down. If any of this stops, recovery/ takes over.
//
// The last node of a tree need not wait for its report to climb. A root that lacks only one child
// sends that child the *rest* of the tree's report. The child does the same in turn, so the rest
// comes to lie where the last report will be made. The node there completes the root's report, and
// sends it *straight* to the witnesses. That datagram may be lost, so it also reports as usual.
// Both reports stand for the whole tree, and a witness counts whichever comes first.
//
// Any of these messages may come twice, and in any order.

#include <map>

#include "protocol/commit/agreement_tree.hpp"
#include "protocol/commit/small_sum.hpp"
#include "protocol/core/node_io.hpp"

namespace lc::protocol {

class Agreement {
 public:
  Agreement(const Layout& layout, NodeId self, Ledger& ledger, NodeIo& io);

  static bool handles(const Message& message) {
    const Message::Topic& topic = message.topic;
    return std::holds_alternative<Report>(topic) || std::holds_alternative<Vote>(topic) ||
           std::holds_alternative<Commit>(topic);
  }

  // The ledger must have acknowledged `seq`. The round trip in `seen` is filled in here.
  void report(Time now, Observation seen, Seq seq, const Operation& operation, ByteView partial);
  void handle_message(Time now, NodeId from, const Message& message);
  void vote_if_due(Time now) {
    now_ = now;
    if (is_witness_) vote_in_order();
  }

  // The small result, and what all nodes have seen. Null until the votes for `seq` are in, or its
  // commit has come.
  Ref<const Annex> decision(Seq seq) const {
    const Instance* instance = find(seq);
    return instance ? instance->decision : nullptr;
  }
  bool has_passed_on_commit(Seq seq) const {
    const Instance* instance = find(seq);
    return instance && instance->decision && !instance->tree->children.empty();
  }
  void forget(Seq seq);

  bool is_witness() const { return is_witness_; }

 private:
  // One report, which stands for the nodes behind `origin`.
  struct Part {
    NodeId origin;
    uint32_t ranks;
    const Observation& seen;
    ByteView partial;
  };

  // Reports that are being combined.
  struct Tally {
    void restart(const Operation& operation, std::span<const NodeId> awaited);
    // Returns whether the report was missing, and well formed.
    bool add(Time now, const Part& part);

    SmallSum sum;
    std::vector<NodeId> missing;
    Observer seen;
  };

  // What this node knows of one operation, in each of its roles. Its memory serves later ones.
  struct Instance {
    Seq seq = 0;
    Operation operation;
    const AgreementTree* tree = nullptr;
    Ref<const Annex> decision;
    Ref<const Annex> first_vote;
    Ref<Annex> result;  // As a witness, once the total has all ranks.
    Time reported = kNever;
    uint32_t hops_up = 0;
    uint32_t votes_missing = 0;  // A bit for each witness.
    bool has_rest = false;

    Tally subtree;
    Tally rest;
    Tally total;  // As a witness.
  };

  // Operations up to two windows past the commit may be heard of.
  static constexpr size_t kPlaces = 2 * kWindow;

  Instance* find(Seq seq) const {
    Instance* instance = instances_[seq % kPlaces].get();
    return instance && instance->seq == seq ? instance : nullptr;
  }
  Instance* find_or_add(Seq seq, const Operation& operation);
  const AgreementTree& tree_of(uint32_t radix);

  void handle_report(Instance& instance, NodeId from, const Message& message);
  void gather(Instance& instance, const Part& part);
  void take_shortcut(Instance& instance);
  Ref<const Annex> annex_of(Tally& tally);
  void send_report(NodeId to, ReportRoute route, const Instance& instance, Tally& tally);
  void send_to_witnesses(Instance& instance, Tally& tally, Urgency urgency);

  void sum_as_witness(Instance& instance, const Part& part);
  void vote_in_order();
  void spread_vote(Instance& instance);
  void count_vote(Instance& instance, NodeId witness, const Ref<const Annex>& vote);
  void commit_down(Instance& instance, Ref<const Annex> decision);

  void tell(NodeId to, const Instance& instance, const Message::Topic& topic,
            const Ref<const Annex>& annex, Urgency urgency = Urgency::kControl);

  const Layout& layout_;
  NodeId self_;
  Ledger& ledger_;
  NodeIo& io_;
  const bool is_witness_;
  const uint32_t own_ranks_;
  InplaceVector<NodeId, Layout::kMostWitnesses> witnesses_;
  Time now_{};
  Duration round_trip_ = Observation::kUnknown;    // The quickest since the last report.
  std::vector<std::unique_ptr<Instance>> spares_;  // The warmest last.
  std::array<std::unique_ptr<Instance>, kPlaces> instances_;
  std::map<uint32_t, AgreementTree> trees_;  // By radix.
};

}  // namespace lc::protocol
