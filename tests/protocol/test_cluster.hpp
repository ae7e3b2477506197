#pragma once

#include <deque>
#include <random>

#include "protocol/plan/planner.hpp"
#include "protocol/test_node.hpp"

namespace lc::protocol {

// Participants joined by a network that delays every message at random and loses half the express
// ones. Each node stands for all its ranks, which arrive together. Sums are real.
class TestCluster : public TestNode::Dependencies {
 public:
  struct Sent {
    Time at;
    NodeId from;
    NodeId to;
    Urgency urgency;
    Message message;
  };

  TestCluster(const std::vector<uint32_t>& ranks_by_node, uint64_t seed,
              Participant::Options options = {});

  const Layout& layout() const { return layout_; }

  // From now on a node declines its share after this part of its events, in thousandths.
  void decline_at_random(uint32_t permille) { decline_permille_ = permille; }
  void pack_at_random() { packs_ = true; }

  void repeat_agreement_messages() { repeats_ = true; }

  // From now on all ranks of a node but one enter with its first, so that their sum can go ahead.
  void let_only_one_rank_be_late() { one_rank_late_ = true; }

  // *Work* is the arrival of a payload, or a task. It is numbered from 0, as it comes to its end.
  void withhold_work(uint32_t number) { withheld_work_ = number; }
  // Where each was done or withheld.
  const std::vector<NodeId>& work() const { return work_; }

  // The node's first rank enters at `entry`, and the rest at `arrival`. `inputs` has a whole vector
  // for each rank of the communicator, and must outlive the run.
  void issue(NodeId node, Seq seq, const Operation& operation, const std::vector<Bytes>& inputs,
             Time entry, Time arrival);
  void issue_halo(Rank rank, Seq seq, HaloLists lists, Time at);
  // Until nothing is left to do before `limit`.
  void run(Time limit = std::chrono::seconds(10));

  void freeze(NodeId node) { ledgers_[node].freeze(); }

  bool has_all_pieces(NodeId node, Seq seq) const { return nodes_[node].has_all_pieces(seq); }
  const Ledger& ledger(NodeId node) const { return ledgers_[node]; }
  Seq committed(NodeId node) const { return ledgers_[node].committed(); }
  Seq truncation_resumes(NodeId node) const { return ledgers_[node].truncation_resumes(); }
  Seq reusable(NodeId node) const { return ledgers_[node].reusable(committed(node)); }
  // The whole vector for a scheduled operation, and otherwise the small result.
  const Bytes& result(NodeId node, Seq seq) const { return nodes_[node].results().at(seq); }
  const std::vector<Sent>& sent() const { return sent_; }
  const std::vector<Complaint>& complaints() const { return complaints_; }

 private:
  Time now() const override { return now_; }
  Duration jitter() override;
  bool packs_payload() override { return packs_ && random_() % 2 == 0; }
  uint32_t declines_share(NodeId /*node*/) override {
    return decline_permille_ > 0 && random_() % 1000 < decline_permille_ ? 1 + random_() % 3 : 0;
  }
  bool withholds_work(NodeId node) override {
    work_.push_back(node);
    return work_.size() - 1 == withheld_work_;
  }
  void at(Time when, NodeId node, TestNode::Action action) override;
  void carry(NodeId from, NodeId to, Urgency urgency, const Message& message,
             Time arrival) override;
  void on_complaint(NodeId node, Complaint complaint) override;

  Layout layout_;
  std::mt19937_64 random_;
  std::vector<Ledger> ledgers_;
  std::deque<TestNode> nodes_;
  std::multimap<Time, std::pair<NodeId, TestNode::Action>> events_;
  Time now_{0};
  uint32_t decline_permille_ = 0;
  bool packs_ = false;
  bool repeats_ = false;
  bool one_rank_late_ = false;
  std::optional<uint32_t> withheld_work_;
  std::vector<NodeId> work_;
  std::vector<Sent> sent_;
  std::vector<Complaint> complaints_;
};

}  // namespace lc::protocol
