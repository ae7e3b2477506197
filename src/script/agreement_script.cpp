#include "script/agreement_script.hpp"

#include "script/writer.hpp"

namespace lc::script {

namespace {

constexpr uint8_t kReported = 0;
constexpr uint8_t kRounded = 1;
constexpr uint8_t kVoted = 2;
constexpr uint8_t kCommitted = 3;

class AgreementBuilder {
 public:
  AgreementBuilder(const protocol::Layout& layout, NodeId self)
      : layout_(layout),
        self_(self),
        witnesses_(layout.witnesses()),
        writer_(layout, self, Topic::kAgreement) {}

  Script build() && {
    const RowId report = writer_.add(Action::kReport, {kReported}, {});
    tell(report, witnesses_);
    std::vector<RowId> votes;
    for (uint32_t index = 0; index < witnesses_.size(); ++index) {
      const NodeId witness = witnesses_[index];
      const Writer::Expected vote{witness, witness, index == 0 ? layout_.rank_count() : 0,
                                  static_cast<Votes>(1U << index)};
      votes.push_back(witness == self_ ? cast_vote(report)
                                       : writer_.expect(Action::kTake, {kVoted}, vote));
    }
    for (const RowId end : writer_.loose_ends()) {
      if (std::ranges::find(votes, end) == votes.end()) votes.push_back(end);
    }
    writer_.add(Action::kCommit, {kCommitted}, votes);
    return std::move(writer_).finish();
  }

 private:
  RowId cast_vote(RowId own_report) {
    std::vector<RowId> reports{own_report};
    std::vector<NodeId> others;
    for (uint32_t step = 1; step < layout_.node_count(); ++step) {
      const NodeId node = others.emplace_back((self_ + step) % layout_.node_count());
      reports.push_back(writer_.expect(Action::kTake, {kReported},
                                       {node, node, layout_.ranks_in({node, node + 1})}));
    }
    RowId vote =
        writer_.add(Action::kVote, {kVoted}, {writer_.add(Action::kRound, {kRounded}, reports)});
    if (self_ != witnesses_.front()) vote = writer_.add(Action::kSignal, {kVoted}, {vote});
    tell(vote, others);
    return vote;
  }

  // The row's own player sends to the first node, and the node's ranks take turns for the others.
  void tell(RowId row, std::span<const NodeId> nodes) {
    const size_t ranks = layout_.ranks_on(self_).size();
    std::vector<RowId> senders{row};
    size_t told = 0;
    for (const NodeId node : nodes) {
      if (node == self_) continue;
      const size_t turn = told++ % ranks;
      if (turn == senders.size()) senders.push_back(writer_.pass(row, queue_of_rank(turn)));
      writer_.send(senders[turn], node, Urgency::kControl);
    }
  }

  const protocol::Layout& layout_;
  NodeId self_;
  std::span<const NodeId> witnesses_;
  Writer writer_;
};

}  // namespace

Script agreement_script(const protocol::Layout& layout, NodeId self) {
  return AgreementBuilder(layout, self).build();
}

}  // namespace lc::script
