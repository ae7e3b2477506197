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
  struct Decision {
    Bytes result;  // The small one.
    Observation seen;
  };

  Agreement(const Layout& layout, NodeId self, Ledger& ledger, NodeIo& io)
      : layout_(layout), self_(self), ledger_(ledger), io_(io) {}

  static bool handles(const Message& message);

  // The ledger must have acknowledged `seq`. The round trip in `seen` is filled in here.
  void report(Time now, Observation seen, Seq seq, const Operation& operation,
              const Bytes& partial);
  void handle_message(Time now, NodeId from, const Message& message);

  // Nothing until the votes for `seq` are in, or its commit has come.
  const Decision* decision(Seq seq) const;
  bool has_passed_on_commit(Seq seq) const {
    return decision(seq) && !instances_.at(seq).tree.children.empty();
  }
  void forget(Seq seq) { instances_.erase(seq); }

 private:
  // Reports that are being combined.
  struct Tally {
    // Returns whether the report was missing, and well formed.
    bool add(Time now, NodeId origin, const Report& report, ByteView partial);

    SmallSum sum;
    std::vector<NodeId> missing;
    Observer seen;
  };

  // What this node knows of one operation, in each of its roles.
  struct Instance {
    Seq seq;
    Operation operation;
    const AgreementTree& tree;

    Tally subtree;
    std::optional<Tally> rest;
    uint32_t hops_up = tree.hops;

    // As a witness.
    Tally total;
    std::optional<Bytes> result;  // Once the total has all ranks.

    std::vector<NodeId> votes_missing;
    Decision first_vote;
    Time reported = kNever;
    std::optional<Decision> decision;
  };

  Instance* find_instance(Seq seq, const Operation& operation);

  void gather(Instance& instance, NodeId from, const Report& report, const Bytes& partial);
  void take_shortcut(Instance& instance);
  void send_report(NodeId to, ReportRoute route, Instance& instance, const Tally& tally,
                   Urgency urgency = Urgency::kControl);
  void send_to_witnesses(Instance& instance, const Tally& tally, Urgency urgency);

  void sum_as_witness(Instance& instance, const Report& report, const Bytes& partial);
  void vote_in_order();
  void spread_vote(Instance& instance);
  void count_vote(Instance& instance, NodeId witness, Vote vote, const Bytes& result);
  void commit_down(Instance& instance, Decision decision);

  void tell(NodeId to, const Instance& instance, Message::Topic topic, const Bytes& value,
            Urgency urgency = Urgency::kControl);

  const Layout& layout_;
  NodeId self_;
  Ledger& ledger_;
  NodeIo& io_;
  Time now_{};
  Duration round_trip_ = Observation::kUnknown;  // The quickest since the last report.
  std::map<uint32_t, AgreementTree> trees_;      // By radix.
  std::map<Seq, Instance> instances_;
};

}  // namespace lc::protocol
