#include "protocol/test_cluster.hpp"

namespace lc::protocol {

TestCluster::TestCluster(const std::vector<uint32_t>& ranks_by_node, uint64_t seed,
                         Participant::Options options)
    : layout_(layout_of(ranks_by_node)), random_(seed), ledgers_(ranks_by_node.size()) {
  for (NodeId node = 0; node < layout_.node_count(); ++node) {
    nodes_.emplace_back(*this, layout_, node, ledgers_[node], options);
  }
}

void TestCluster::issue(NodeId node, Seq seq, const Operation& operation,
                        const std::vector<Bytes>& inputs, Time entry, Time arrival) {
  TestNode& self = nodes_[node];
  at(entry, node, [seq, operation, &self] { self.enter(seq, operation); });
  if (one_rank_late_) at(entry, node, [seq, &self, &inputs] { self.await_last_rank(seq, inputs); });
  at(arrival, node, [seq, &self, &inputs] { self.arrive(seq, inputs); });
}

void TestCluster::issue_halo(Rank rank, Seq seq, HaloLists lists, Time at_time) {
  const NodeId node = layout().node_of(rank);
  at(at_time, node, [this, node, rank, seq, lists = std::move(lists)] {
    nodes_[node].exchange_halo(seq, rank, lists);
  });
}

void TestCluster::run(Time limit) {
  while (!events_.empty() && events_.begin()->first <= limit) {
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped().second();
    nodes_[event.mapped().first].settle();
  }
}

void TestCluster::at(Time when, NodeId node, TestNode::Action action) {
  events_.emplace(when, std::pair(node, std::move(action)));
}

void TestCluster::carry(NodeId from, NodeId to, Urgency urgency, const Message& message,
                        Time arrival) {
  sent_.push_back({now_, from, to, urgency, message});
  if (urgency == Urgency::kExpress && random_() % 2 == 0) return;
  const auto receive = [this, from, to, message] { nodes_[to].receive(from, message); };
  at(arrival, to, receive);
  if (repeats_ && Agreement::handles(message)) at(now_ + 4 * jitter(), to, receive);
}

void TestCluster::on_complaint(NodeId /*node*/, Complaint complaint) {
  complaints_.push_back(std::move(complaint));
}

Duration TestCluster::jitter() { return std::chrono::microseconds(1 + random_() % 40); }

}  // namespace lc::protocol
