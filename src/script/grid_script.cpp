#include "base/xp.hpp"
#include "script/grid_script.hpp"

#include <numeric>
#include <ranges>

#include "base/check.hpp"
#include "protocol/schedule/grid.hpp"
#include "script/writer.hpp"

namespace lc::script {

namespace {

using protocol::NodeGroup;

// A node sends each piece up once, so all its sums can have one stage.
constexpr uint8_t kAddend = 0;
constexpr uint8_t kResult = 1;
constexpr uint8_t kEnd = 2;

class GridBuilder {
 public:
  GridBuilder(const protocol::Layout& layout, NodeId self, const protocol::Operation& operation)
      : layout_(layout),
        self_(self),
        grid_(layout.node_count(), operation.plan),
        row_nodes_(operation.plan.row_nodes),
        order_(operation, layout.node_count(), self),
        writer_(layout, self, Topic::kPieces),
        sums_(operation.piece_count()) {}

  Script build() && {
    for (uint32_t position = 0; position < sums_.size(); ++position) fold(position);
    for (NodeGroup own{0, self_}; own != tree().top(); own = tree().parent(own)) {
      for (uint32_t position = 0; position < sums_.size(); ++position)
        climb(order_.piece_at(position), own);
    }
    for (uint32_t piece = 0; piece < sums_.size(); ++piece) descend(piece);
    writer_.add(Action::kSignal, {kEnd}, writer_.loose_ends());
    return std::move(writer_).finish();
  }

 private:
  const protocol::Hierarchy& tree() const { return grid_.hierarchy(); }

  // The ranks take turns, and slip by one before an owner would get the same rank again.
  QueueId queue_of(uint32_t piece) const {
    const uint32_t ranks = layout_.ranks_on(self_).size();
    const uint32_t period = std::lcm(row_nodes_, ranks);
    LC_CHECK(period > 0);
    return queue_of_rank((piece + piece / period) % ranks);
  }

  // If there is no other node, a fold makes the result.
  void fold(uint32_t position) {
    const uint16_t piece = order_.piece_at(position);
    const QueueId queue = queue_of(piece);
    sums_[piece] = layout_.node_count() == 1
                       ? writer_.add(Action::kRound, {kResult, piece}, {}, queue)
                       : writer_.add(Action::kFold, {kAddend, piece}, {}, queue);
  }

  // If this node has the sum of `own`, it sends that to the owner one level up, or is that owner.
  void climb(uint16_t piece, NodeGroup own) {
    if (grid_.owner(own, piece) != self_) return;
    const NodeGroup group = tree().parent(own);
    if (const NodeId owner = grid_.owner(group, piece); owner != self_) {
      const Urgency urgency = own.level == 0 ? Urgency::kContribution : Urgency::kUpward;
      return writer_.send(sums_[piece], owner, urgency);
    }
    std::vector<RowId> addends{sums_[piece]};
    for (uint32_t position = 0; position < tree().child_count(group); ++position) {
      const NodeGroup child = tree().child(group, position);
      if (child == own) continue;
      const NodeId from = grid_.owner(child, piece);
      addends.push_back(writer_.expect(Action::kTake, {kAddend, piece},
                                       {from, from, layout_.ranks_in(tree().nodes(child))}));
    }
    if (addends.size() == 1) return;
    const QueueId queue = queue_of(piece);
    sums_[piece] = group == tree().top()
                       ? writer_.add(Action::kRound, {kResult, piece}, addends, queue)
                       : writer_.add(Action::kSum, {kAddend, piece}, addends, queue);
  }

  // Those that have further to pass the result on get it first.
  void descend(uint16_t piece) {
    std::vector<protocol::Grid::Branch> branches = grid_.branches(self_, piece);
    RowId result = sums_[piece];
    if (const NodeId root = grid_.root(piece); root != self_) {
      result = writer_.expect(Action::kKeep, {kResult, piece},
                              {branches.front().node, root, layout_.rank_count()});
      branches.erase(branches.begin());
    }
    if (XP(rot, 0) && layout_.node_count() <= row_nodes_) std::ranges::sort(branches, {}, [&](auto& b) { return (self_ + layout_.node_count() - b.node) % layout_.node_count(); });
    int sent = 0;
    RowId by = result;
    for (const auto& [child, group] : std::views::reverse(branches)) {
      if (XP(fan, 0) && sent > 0 && sent % XP(fan, 0) == 0) by = writer_.pass(result, XP(fanq, 0) ? queue_of_rank((queue_of(piece) + sent / XP(fan, 0)) % layout_.ranks_on(self_).size()) : kCommonQueue);
      ++sent;
      writer_.send(by, child, group.level == 0 ? Urgency::kFanOut : Urgency::kDownward);
    }
  }

  const protocol::Layout& layout_;
  NodeId self_;
  protocol::Grid grid_;
  uint32_t row_nodes_;
  protocol::PieceOrder order_;
  Writer writer_;
  std::vector<RowId> sums_;  // By piece: the row with the most ranks so far.
};

}  // namespace

Script grid_script(const protocol::Layout& layout, NodeId self,
                   const protocol::Operation& operation) {
  LC_CHECK(operation.is_bulk() && operation.call.kind == protocol::Kind::kAllreduce);
  return GridBuilder(layout, self, operation).build();
}

}  // namespace lc::script
