#include "script/tree_script.hpp"

#include <ranges>

#include "protocol/schedule/grid.hpp"
#include "script/grid_script.hpp"
#include "script/piece_queues.hpp"
#include "script/writer.hpp"

namespace lc::script {

namespace {

using protocol::NodeRange;

constexpr uint8_t kAddend = 0;
constexpr uint8_t kResult = 1;
constexpr uint8_t kEnd = 2;

class TreeBuilder {
 public:
  TreeBuilder(const protocol::Layout& layout, NodeId self, const protocol::Operation& operation)
      : layout_(layout),
        self_(self),
        operation_(operation),
        grid_(layout.node_count(), operation.plan),
        order_(operation, layout.node_count(), self),
        writer_(layout, self, Topic::kPieces),
        made_(operation.piece_count()) {}

  // A sum needs only those of lower levels, which stand before it in every queue.
  Script build() && {
    for (uint32_t position = 0; position < made_.size(); ++position)
      give(order_.piece_at(position));
    for (uint32_t level = 0; level <= grid_.hierarchy().top().level; ++level) {
      for (uint32_t piece = 0; piece < made_.size(); ++piece) {
        if (grid_.subtree(self_, piece).level == level) collect(piece);
      }
    }
    for (uint32_t piece = 0; piece < made_.size(); ++piece) distribute(piece);
    writer_.add(Action::kSignal, {kEnd}, writer_.loose_ends());
    return std::move(writer_).finish();
  }

 private:
  NodeRange sources(uint16_t piece) const { return operation_.sources(piece, layout_); }
  QueueId queue(uint16_t piece) const {
    return queue_of_piece(piece, operation_.plan.row_nodes, layout_.ranks_on(self_).size());
  }

  // For how many ranks the sources among `nodes` speak.
  uint32_t ranks_in(NodeRange nodes, uint16_t piece) const {
    const NodeRange all = sources(piece);
    const uint32_t silent = layout_.rank_count() - layout_.ranks_in(all);
    return layout_.ranks_in(nodes & all) + (nodes.contains(all.first) ? silent : 0);
  }

  void give(uint16_t piece) {
    if (!sources(piece).contains(self_)) return;
    const uint32_t ranks = ranks_in({self_, self_ + 1}, piece);
    made_[piece] = sources(piece).size() == 1
                       ? writer_.give(Action::kRound, {kResult, piece}, queue(piece), ranks)
                       : writer_.give(Action::kFold, {kAddend, piece}, queue(piece), ranks);
  }

  void collect(uint16_t piece) {
    if (sources(piece).size() == 1) return;
    const bool is_root = grid_.root(piece) == self_;
    const std::vector<protocol::Grid::Branch> branches = grid_.branches(self_, piece);
    std::vector<RowId> addends;
    for (const auto& [child, group] : branches | std::views::drop(is_root ? 0 : 1)) {
      if (const uint32_t ranks = ranks_in(grid_.hierarchy().nodes(group), piece); ranks > 0)
        addends.push_back(writer_.expect(Action::kTake, {kAddend, piece}, {child, child, ranks}));
    }
    if (!addends.empty()) {
      if (made_[piece]) addends.push_back(*made_[piece]);
      made_[piece] = is_root ? writer_.add(Action::kRound, {kResult, piece}, addends, queue(piece))
                             : writer_.add(Action::kSum, {kAddend, piece}, addends, queue(piece));
    }
    if (made_[piece] && !is_root) {
      writer_.send(*made_[piece], branches.front().node,
                   addends.empty() ? Urgency::kContribution : Urgency::kUpward);
    }
  }

  // Whether any of `nodes` lies behind that branch. All but its own subtree lie behind the parent.
  bool leads_to(const protocol::Grid::Branch& branch, NodeRange nodes, uint16_t piece) const {
    const NodeRange behind = grid_.hierarchy().nodes(branch.group);
    if (!behind.contains(self_)) return (behind & nodes).size() > 0;
    return (grid_.hierarchy().nodes(grid_.subtree(self_, piece)) & nodes).size() < nodes.size();
  }

  void distribute(uint16_t piece) {
    const NodeId maker = sources(piece).size() == 1 ? sources(piece).first : grid_.root(piece);
    const NodeRange sinks = operation_.sinks(piece, layout_);
    std::optional<NodeId> from;
    std::vector<protocol::Grid::Branch> onward;
    for (const protocol::Grid::Branch& branch : grid_.branches(self_, piece)) {
      if (leads_to(branch, {maker, maker + 1}, piece)) {
        from = branch.node;
      } else if (leads_to(branch, sinks, piece)) {
        onward.push_back(branch);
      }
    }
    if (onward.empty() && !sinks.contains(self_)) return;
    const RowId result =
        from ? writer_.expect(Action::kKeep, {kResult, piece}, {*from, maker, layout_.rank_count()})
             : made_[piece].value();
    order_for_sending(onward, self_, layout_.node_count());
    for (const auto& [node, group] : onward)
      writer_.send(result, node, group.level == 0 ? Urgency::kFanOut : Urgency::kDownward);
  }

  const protocol::Layout& layout_;
  NodeId self_;
  const protocol::Operation& operation_;
  protocol::Grid grid_;
  protocol::PieceOrder order_;
  Writer writer_;
  std::vector<std::optional<RowId>> made_;  // By piece: the row with the most ranks so far.
};

}  // namespace

Script tree_script(const protocol::Layout& layout, NodeId self,
                   const protocol::Operation& operation) {
  return TreeBuilder(layout, self, operation).build();
}

}  // namespace lc::script
