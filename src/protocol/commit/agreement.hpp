#pragma once

// Agrees that an operation has succeeded everywhere, as long as nothing fails. It is a two-phase
// commit over trees, and small allreduces travel in its messages.
//
// A node sends a *report* once its ranks have entered the operation and it holds all pieces of the
// result. Reports are combined up a tree (report_tree.hpp) and sent to the *witnesses*: up to three
// nodes that together act as the coordinator. A witness that has reports for all ranks rounds the
// small result, if there is one, and *votes*. A node with every witness's vote *commits*, and
// passes the commit and the result down another tree (commit_tree.hpp). If any of this stops,
// recovery/ takes over.
//
// A late node need not climb the whole tree. A leader (a parent in the tree) that lacks only one or
// two reports sends up what it has, and tells those nodes to go *straight* to the witnesses. That
// datagram may be lost, so a copy also climbs the tree. Nobody combines a straight report with
// others, so any two reports that reach a witness are either disjoint or copies, and the witness
// counts each origin once. In a deep tree on a slow network nobody goes straight.
//
// Any of these messages may come twice, and in any order.

#include <map>

#include "protocol/commit/commit_tree.hpp"
#include "protocol/commit/report_tree.hpp"
#include "protocol/commit/small_sum.hpp"
#include "protocol/core/late_threshold.hpp"
#include "protocol/core/node_io.hpp"

namespace lc::protocol {

class Agreement {
 public:
  struct Decision {
    Bytes result;  // The small one.
    Observation seen;
  };

  Agreement(const Layout& layout, NodeId self, Ledger& ledger, NodeIo& io,
            const LateThreshold& late_threshold)
      : layout_(layout),
        self_(self),
        ledger_(ledger),
        io_(io),
        late_threshold_(late_threshold),
        commit_tree_(layout, self) {}

  static bool handles(const Message& message);

  // The ledger must have acknowledged `seq`. The round trip in `seen` is filled in here.
  void report(Time now, Observation seen, Seq seq, const Operation& operation,
              const Bytes& partial);
  void handle_message(Time now, NodeId from, const Message& message);
  void handle_timeout(Time now);
  Time poll_timeout() const;

  // Nothing until the votes for `seq` are in, or its commit has come.
  const Decision* decision(Seq seq) const;
  bool has_passed_on_commit(Seq seq) const {
    return !commit_tree_.children.empty() && decision(seq);
  }
  void forget(Seq seq) { instances_.erase(seq); }

 private:
  // What this node knows of one operation, in each of its roles.
  struct Instance {
    Instance(Seq number, const Operation& op, const ReportTree& place, NodeId self);

    Seq seq;
    Operation operation;
    const ReportTree& tree;

    // As a leader. A leaf is the leader of itself alone.
    std::vector<NodeId> missing;
    SmallSum gathered;
    Observer gathered_seen;
    NodeId origin = 0;  // Any node that is in `gathered`.
    Time first_gathered = kNever;
    Time give_up = kNever;
    bool sent_up = false;
    bool go_straight = false;

    // As a witness.
    std::vector<NodeId> origins;
    SmallSum total;
    Observer total_seen;
    std::optional<Bytes> result;  // Once the total has all ranks.

    // In the commit tree.
    std::vector<NodeId> voters;
    Decision first_vote;
    Time reported = kNever;
    std::optional<Decision> decision;
  };

  Instance* find_instance(Seq seq, const Operation& operation);

  void gather(Instance& instance, NodeId from, Report report, const Bytes& partial);
  void send_gathered(Instance& instance);
  void send_straight(Instance& instance, Report report, const Bytes& partial);
  void send_up(Instance& instance, Report report, const Bytes& partial);
  void send_to_witnesses(Instance& instance, Report report, const Bytes& partial, Urgency urgency);

  void sum_as_witness(Instance& instance, Report report, const Bytes& partial);
  void finish_sum(Instance& instance);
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
  const LateThreshold& late_threshold_;
  CommitTree commit_tree_;
  Time now_{};
  Duration round_trip_ = Observation::kUnknown;  // The quickest since the last report.
  std::map<uint32_t, ReportTree> report_trees_;  // By radix.
  std::map<Seq, Instance> instances_;
};

}  // namespace lc::protocol
