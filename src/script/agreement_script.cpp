#include "script/agreement_script.hpp"

#include "protocol/core/hierarchy.hpp"
#include "script/writer.hpp"

namespace lc::script {

namespace {

using protocol::Layout;
using protocol::Plan;

constexpr uint8_t kReported = 0;
constexpr uint8_t kGathered = 1;
constexpr uint8_t kRounded = 2;
constexpr uint8_t kVoted = 3;
constexpr uint8_t kPassedDown = 4;
constexpr uint8_t kCommitted = 5;

// Each node's parent.
using Forest = std::vector<NodeId>;
constexpr NodeId kNoParent = UINT32_MAX;

// Cuts `nodes` into even runs. The first of each is a child of `parent`, and the parent of its run.
void hang(Forest& forest, std::span<const NodeId> nodes, NodeId parent, uint32_t fan) {
  const size_t runs =
      nodes.size() <= fan ? nodes.size() : protocol::Hierarchy::even_radix(nodes.size(), fan);
  for (size_t run = 0; run < runs; ++run) {
    const size_t first = run * nodes.size() / runs;
    const size_t end = (run + 1) * nodes.size() / runs;
    forest[nodes[first]] = parent;
    hang(forest, nodes.subspan(first + 1, end - first - 1), nodes[first], fan);
  }
}

// How many nodes know what one knew at first, by the time in sends, if each passes it on as soon as
// it can and a hop takes as long as `hop` sends. It ends once that one has told `nodes` others.
std::vector<size_t> reach_by_time(uint32_t hop, size_t nodes) {
  std::vector<size_t> reach(hop, 1);
  while (reach.back() <= nodes) reach.push_back(reach.back() + reach[reach.size() - hop]);
  return reach;
}

// As `hang`, but whoever is told sooner has a longer run. `reach` ends with that of `parent`.
void hang_lopsided(Forest& forest, std::span<const NodeId> nodes, NodeId parent, uint32_t hop,
                   std::span<const size_t> reach) {
  for (size_t delay = hop; !nodes.empty(); ++delay) {
    const std::span<const size_t> of_child = reach.first(reach.size() - delay);
    const size_t run = std::min(of_child.back(), nodes.size());
    forest[nodes.front()] = parent;
    hang_lopsided(forest, nodes.subspan(1, run - 1), nodes.front(), hop, of_child);
    nodes = nodes.subspan(run);
  }
}

// A witness is always a root. Going up it has no children, since it has the roots to read.
struct Forests {
  Forests(const Layout& layout, const Plan& plan) : up(layout.node_count(), kNoParent), down(up) {
    const uint32_t fan = std::min<uint32_t>(kMostFan, plan.tree_radix * layout.fewest_ranks());
    if (layout.node_count() <= fan + 1 && !plan.has_poster) return;
    std::vector<NodeId> others;
    for (NodeId node = 0; node < layout.node_count(); ++node) {
      if (!layout.is_witness(node)) others.push_back(node);
    }
    const std::span<const NodeId> witnesses = layout.witnesses();
    const bool is_tree = others.size() > witnesses.size() * fan;
    if (is_tree) hang(up, others, kNoParent, fan);
    if (plan.has_poster) {
      hang_lopsided(down, others, kNoParent, plan.tree_radix,
                    reach_by_time(plan.tree_radix, others.size()));
    } else if (is_tree) {
      down = up;
    } else {
      for (size_t index = 0; index < others.size(); ++index)
        down[others[index]] = witnesses[index * witnesses.size() / others.size()];
    }
  }

  Forest up;
  Forest down;
};

class AgreementBuilder {
 public:
  AgreementBuilder(const Layout& layout, NodeId self, const Plan& plan)
      : layout_(layout),
        self_(self),
        has_poster_(plan.has_poster),
        witnesses_(layout.witnesses()),
        forests_(layout, plan),
        ranks_under_(layout.node_count()),
        writer_(layout, self, Topic::kAgreement) {
    for (NodeId node = 0; node < layout.node_count(); ++node) {
      for (NodeId above = node; above != kNoParent; above = forests_.up[above])
        ranks_under_[above] += layout.ranks_on(node).size();
    }
  }

  Script build() && {
    const RowId report = report_up();
    std::vector<RowId> votes = learn_of_votes(report);
    if (const std::vector<NodeId> children = children_in(forests_.down, self_); !children.empty()) {
      const bool goes_as_it_came = has_poster_ && forests_.down[self_] != kNoParent;
      tell(goes_as_it_came ? votes.front() : writer_.add(Action::kPass, {kPassedDown}, votes),
           children);
    }
    for (const RowId end : writer_.loose_ends()) {
      if (std::ranges::find(votes, end) == votes.end()) votes.push_back(end);
    }
    writer_.commit({kCommitted}, votes, count_hops());
    return std::move(writer_).finish();
  }

 private:
  // Returns the row that stands for this node and all under it.
  RowId report_up() {
    RowId report = writer_.add(Action::kReport, {kReported}, {});
    if (const std::vector<NodeId> children = children_in(forests_.up, self_); !children.empty())
      report = writer_.add(Action::kSum, {kGathered}, with_reports_of(children, report));
    const NodeId parent = forests_.up[self_];
    tell(report, parent == kNoParent ? witnesses_ : std::span(&parent, 1));
    return report;
  }

  // The first of the rows has the result.
  std::vector<RowId> learn_of_votes(RowId report) {
    if (const NodeId parent = forests_.down[self_]; parent != kNoParent) {
      NodeId origin = parent;
      while (has_poster_ && forests_.down[origin] != kNoParent) origin = forests_.down[origin];
      return {writer_.expect(Action::kTake, {kPassedDown},
                             {parent, origin, layout_.rank_count(), all_votes(layout_)})};
    }
    std::vector<RowId> votes;
    for (uint32_t index = 0; index < witnesses_.size(); ++index) {
      const NodeId witness = witnesses_[index];
      const Writer::Expected vote{witness, witness,
                                  carries_result(witness) ? layout_.rank_count() : 0,
                                  static_cast<Votes>(1U << index)};
      votes.push_back(witness == self_ ? cast_vote(report)
                                       : writer_.expect(Action::kTake, {kVoted}, vote));
    }
    return votes;
  }

  RowId cast_vote(RowId report) {
    const RowId result = writer_.add(Action::kRound, {kRounded},
                                     with_reports_of(children_in(forests_.up, kNoParent), report));
    RowId vote = writer_.add(Action::kVote, {kVoted}, {result});
    if (!carries_result(self_)) vote = writer_.add(Action::kSignal, {kVoted}, {vote});
    std::vector<NodeId> roots = children_in(forests_.down, kNoParent);
    // A root needs all votes, so each witness must begin with the same one.
    if (has_poster_)
      std::ranges::sort(roots, {},
                        [&](NodeId node) { return std::pair(layout_.is_witness(node), node); });
    tell(vote, roots);
    return vote;
  }

  // Only the first's is used. A card sends the others' sooner than a row could leave them out.
  bool carries_result(NodeId witness) const { return has_poster_ || witness == witnesses_.front(); }

  std::vector<RowId> with_reports_of(std::span<const NodeId> nodes, RowId own) {
    std::vector<RowId> reports{own};
    for (const NodeId node : nodes) {
      const bool is_leaf = ranks_under_[node] == layout_.ranks_on(node).size();
      reports.push_back(writer_.expect(Action::kTake, {is_leaf ? kReported : kGathered},
                                       {node, node, ranks_under_[node]}));
    }
    return reports;
  }

  uint8_t count_hops() const {
    if (witnesses_.size() == 1 && witnesses_.front() == self_) return 0;
    uint8_t hops = 0;
    for (const Forest* forest : {&forests_.up, &forests_.down}) {
      for (NodeId node = self_; node != kNoParent; node = (*forest)[node]) ++hops;
    }
    return hops;
  }

  // Without this node, and beginning after it, so that the witnesses send to different ones.
  std::vector<NodeId> children_in(const Forest& forest, NodeId parent) const {
    std::vector<NodeId> children;
    for (uint32_t step = 1; step < forest.size(); ++step) {
      const NodeId node = (self_ + step) % forest.size();
      if (forest[node] == parent) children.push_back(node);
    }
    return children;
  }

  // The node's ranks take turns, and its first, which reads, comes last. Any of them may have made
  // the row, so its player sends only if there is nothing to share.
  void tell(RowId row, std::span<const NodeId> nodes) {
    const size_t ranks = has_poster_ ? 1 : layout_.ranks_on(self_).size();
    std::vector<RowId> senders;
    if (ranks == 1 || std::ssize(nodes) - std::ranges::count(nodes, self_) == 1) senders = {row};
    size_t told = 0;
    for (const NodeId node : nodes) {
      if (node == self_) continue;
      const size_t turn = told++ % ranks;
      if (turn == senders.size())
        senders.push_back(writer_.pass(row, queue_of_rank((turn + 1) % ranks)));
      writer_.send(senders[turn], node, Urgency::kControl);
    }
  }

  const Layout& layout_;
  NodeId self_;
  bool has_poster_;
  std::span<const NodeId> witnesses_;
  Forests forests_;
  std::vector<uint32_t> ranks_under_;  // By node, with its own.
  Writer writer_;
};

}  // namespace

Script agreement_script(const Layout& layout, NodeId self, const Plan& plan) {
  return AgreementBuilder(layout, self, plan).build();
}

size_t most_agreement_rows(const Layout& layout, NodeId self) {
  const uint32_t widest = std::min(kMostFan, layout.node_count());
  size_t most = 0;
  for (uint16_t radix = 2;; ++radix) {
    for (const bool has_poster : {false, true}) {
      const Plan plan{.tree_radix = radix, .has_poster = has_poster};
      most = std::max(most, agreement_script(layout, self, plan).rows().size());
    }
    if (radix * layout.fewest_ranks() >= widest) return most;
  }
}

}  // namespace lc::script
