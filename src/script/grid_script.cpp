#include "script/grid_script.hpp"

#include <ranges>

#include "base/check.hpp"
#include "protocol/schedule/grid.hpp"
#include "script/piece_queues.hpp"
#include "script/tree_script.hpp"
#include "script/writer.hpp"

namespace lc::script {

namespace {

using protocol::NodeGroup;

// A node sends each piece up once, so all its sums can have one stage.
constexpr uint8_t kAddend = 0;
constexpr uint8_t kResult = 1;
constexpr uint8_t kEnd = 2;
// These two have the first node of their row as the origin, whoever is out.
constexpr uint8_t kNotice = 3;
constexpr uint8_t kLateAddend = 4;

class GridBuilder {
 public:
  GridBuilder(const protocol::Layout& layout, NodeId self, const protocol::Operation& operation)
      : layout_(layout),
        self_(self),
        grid_(layout.node_count(), operation.plan),
        plan_(operation.plan),
        order_(operation, layout.node_count(), self),
        writer_(layout, self, Topic::kPieces),
        sums_(operation.piece_count()),
        duties_(operation.piece_count()) {}

  Script build() && {
    if (plan_.steps_out() && layout_.node_count() > 1) add_notices();
    for (uint32_t position = 0; position < sums_.size(); ++position)
      fold(order_.piece_at(position));
    for (NodeGroup own{0, self_}; own != tree().top(); own = tree().parent(own)) {
      for (uint32_t position = 0; position < sums_.size(); ++position)
        climb(order_.piece_at(position), tree().parent(own));
    }
    for (uint32_t piece = 0; piece < sums_.size(); ++piece) descend(piece);
    end();
    return std::move(writer_).finish();
  }

 private:
  // This node owns the piece in its row, or would stand in for the owner.
  struct Duty {
    NodeId owner;
    Premise premise;
  };

  const protocol::Hierarchy& tree() const { return grid_.hierarchy(); }
  protocol::NodeRange row_of(NodeId node) const { return tree().nodes(grid_.row_of(node)); }

  QueueId queue_of(uint32_t piece) const {
    return queue_of_piece(piece, plan_.row_nodes, layout_.ranks_on(self_).size());
  }

  // ---- Who may be out ----

  std::optional<RowId> notice_of(NodeId node) const {
    if (notices_.empty()) return std::nullopt;
    return node == self_ ? decision_ : notices_[grid_.row_of(node).index];
  }
  Premise premise(NodeId node, bool is_out) const {
    const std::optional<RowId> notice = notice_of(node);
    if (!notice) return {};
    return {*notice, static_cast<uint16_t>(node - row_of(node).first + 1), is_out};
  }
  Premise in(NodeId node) const { return premise(node, false); }
  Premise out(NodeId node) const { return premise(node, true); }

  // The others of its row take turns, round by round.
  std::optional<NodeId> stand_in(NodeId owner, uint32_t piece) const {
    if (!notice_of(owner)) return std::nullopt;
    const auto [first, end] = row_of(owner);
    const uint32_t size = end - first;
    return first + (owner - first + 1 + piece / size % (size - 1)) % size;
  }

  // Each node of a row must own a piece. Then it hears from all, and cannot end without the notice.
  void add_notices() {
    for (NodeId first = 0; first < layout_.node_count(); first = row_of(first).end) {
      const uint16_t size = row_of(first).end - first;
      const bool is_own = grid_.row_of(first) == grid_.row_of(self_);
      const Writer::Expected notice{is_own ? first : first + self_ % size, first, size, 0,
                                    is_own ? size : uint16_t{1}};
      notices_.emplace_back();
      if (size > 1 && size <= sums_.size())
        notices_.back() = writer_.expect(Action::kNotice, {kNotice}, notice);
    }
    const std::optional<RowId> summons = notices_[grid_.row_of(self_).index];
    if (!summons) return;
    const auto [first, end] = row_of(self_);
    decision_ = writer_.add_decision({kNotice, 0, first}, self_ - first + 1, *summons);
    for (NodeId member = first; member < end; ++member) {
      if (member != self_) writer_.send(*decision_, member, Urgency::kControl);
    }
    for (NodeId node = self_ - first; node < layout_.node_count(); node += end - first) {
      if (node >= first && node < end) continue;
      for (const RowId row : {*summons, *decision_}) writer_.send(row, node, Urgency::kControl);
    }
  }

  void send_to_stand_in(RowId row, NodeId owner, Urgency urgency, Premise own = {}) {
    const std::optional<NodeId> other = stand_in(owner, writer_.row(row).label.piece);
    if (other && other != self_) writer_.send(row, *other, urgency, {own, out(owner)});
  }
  void send_up(RowId row, NodeId owner, Urgency urgency, Premise own = {}) {
    if (owner != self_) writer_.send(row, owner, urgency, {own, in(owner)});
    send_to_stand_in(row, owner, urgency, own);
  }

  // ---- The way up ----

  // If there is no other node, a fold makes the result.
  void fold(uint16_t piece) {
    const QueueId queue = queue_of(piece);
    if (layout_.node_count() == 1) {
      sums_[piece] = writer_.add(Action::kRound, {kResult, piece}, {}, queue);
      return;
    }
    sums_[piece] = writer_.add(Action::kFold, {kAddend, piece}, {}, queue, {in(self_)});
    const NodeId owner = grid_.owner(grid_.row_of(self_), piece);
    if (owner == self_) {
      duties_[piece] = {owner, in(owner)};
    } else {
      send_up(sums_[piece], owner, Urgency::kContribution);
      if (stand_in(owner, piece) == self_) duties_[piece] = {owner, out(owner)};
    }
    if (!decision_) return;
    const Writer::Step late{kLateAddend, piece, row_of(self_).first};
    send_up(writer_.add(Action::kFold, late, {}, queue, {out(self_)}), grid_.root(piece),
            Urgency::kUpward);
  }

  // If this node has the sum of its child of `group`, it sends that to the group's owner, or sums.
  void climb(uint16_t piece, NodeGroup group) {
    if (!duties_[piece]) return;
    const auto [owner, duty] = *duties_[piece];
    const uint32_t highest = grid_.subtree(owner, piece).level;
    if (group.level == highest + 1)
      send_up(sums_[piece], grid_.owner(group, piece), Urgency::kUpward, duty);
    if (group.level > highest) return;

    std::vector<RowId> addends{sums_[piece]};
    for (uint32_t position = 0; position < tree().child_count(group); ++position) {
      const NodeGroup child = tree().child(group, position);
      const NodeId from = grid_.owner(child, piece);
      if (from == owner || from == self_) continue;
      const uint32_t ranks = layout_.ranks_in(tree().nodes(child));
      addends.push_back(
          writer_.expect(Action::kTake, {kAddend, piece}, {from, from, ranks}, {duty, in(from)}));
      if (child.level == 0 && owner == self_ && decision_) writer_.count_as_sign(addends.back());
      // It comes second: a player learns that it is due while it waits for the first.
      if (const std::optional<NodeId> other = stand_in(from, piece); other && child.level > 0) {
        addends.push_back(writer_.expect(Action::kTake, {kAddend, piece}, {*other, *other, ranks},
                                         {duty, out(from)}));
      }
    }
    if (group == tree().top()) return round(piece, std::move(addends));
    if (addends.size() > 1)
      sums_[piece] = writer_.add(Action::kSum, {kAddend, piece}, addends, queue_of(piece), {duty});
  }

  // All nodes wait for what a late sum still has to go through, so the root sums the rest ahead.
  void round(uint16_t piece, std::vector<RowId> addends) {
    const auto [owner, duty] = *duties_[piece];
    if (!notices_.empty() && addends.size() > 2)
      addends = {writer_.add(Action::kSum, {kAddend, piece}, addends, queue_of(piece), {duty})};
    for (const std::optional<RowId>& notice : notices_) {
      if (!notice) continue;
      const auto [first, end] = row_of(writer_.row(*notice).label.origin);
      const Writer::Expected late{first, first, layout_.ranks_in({first, end}), 0,
                                  static_cast<uint16_t>(end - first)};
      addends.push_back(writer_.expect(Action::kTake, {kLateAddend, piece}, late,
                                       {duty, {*notice, Premise::kAnyone, true}}));
    }
    sums_[piece] =
        writer_.add(Action::kRound, {kResult, piece, owner}, addends, queue_of(piece), {duty});
  }

  // ---- The way down ----

  RowId keep(uint16_t piece, std::vector<std::optional<NodeId>> senders, Guard guard = {}) {
    std::erase_if(senders, [&](std::optional<NodeId> node) { return !node || node == self_; });
    Writer::Expected result{*senders.front(), grid_.root(piece), layout_.rank_count()};
    for (const auto& node : senders | std::views::drop(1)) result.or_from.push_back(*node);
    return writer_.expect(Action::kKeep, {kResult, piece}, result, guard);
  }

  void descend(uint16_t piece) {
    if (layout_.node_count() == 1) return;
    const NodeId owner = grid_.owner(grid_.row_of(self_), piece);
    if (!duties_[piece]) return void(keep(piece, {owner, stand_in(owner, piece)}));

    const Premise duty = duties_[piece]->premise;
    std::vector<protocol::Grid::Branch> branches = grid_.branches(owner, piece);
    RowId result = sums_[piece];
    if (grid_.root(piece) != owner) {
      const NodeId parent = branches.front().node;
      result = keep(piece, {owner, parent, stand_in(parent, piece), stand_in(owner, piece)});
      branches.erase(branches.begin());
    } else if (decision_) {
      keep(piece, {owner, stand_in(owner, piece)}, {premise(owner, !duty.is_out)});
    }
    order_for_sending(branches, self_, layout_.node_count());
    for (const auto& [child, group] : branches) {
      if (group.level > 0) send_to_stand_in(result, child, Urgency::kDownward, duty);
    }
    for (const auto& [child, group] : branches) {
      if (group.level > 0) {
        writer_.send(result, child, Urgency::kDownward, {duty, in(child)});
      } else {
        writer_.send(result, child == self_ ? owner : child, Urgency::kFanOut, {duty});
      }
    }
  }

  // A node that is out gets addends that it does not need, so the end needs those to close them.
  // The results show which of the other rows are in force, and need the notices: hence the order.
  void end() {
    std::vector<RowId> needs = writer_.loose_ends();
    for (RowId id = 0; decision_ && id < writer_.size(); ++id) {
      const Row& row = writer_.row(id);
      if (row.action == Action::kTake && row.guard.own.notice == *decision_) needs.push_back(id);
    }
    if (!notices_.empty()) {
      std::ranges::stable_sort(needs, {}, [&](RowId id) {
        const Row& row = writer_.row(id);
        if (row.action == Action::kFold) return 0;
        return row.action == Action::kNotice ? 3 : !row.is_message() ? 2 : row.yields_result();
      });
    }
    writer_.add(Action::kSignal, {kEnd}, std::move(needs));
  }

  const protocol::Layout& layout_;
  NodeId self_;
  protocol::Grid grid_;
  protocol::Plan plan_;
  protocol::PieceOrder order_;
  Writer writer_;
  std::vector<RowId> sums_;                    // By piece: the row with the most ranks so far.
  std::vector<std::optional<Duty>> duties_;    // By piece.
  std::vector<std::optional<RowId>> notices_;  // By row of nodes, if one of them may step out.
  std::optional<RowId> decision_;
};

}  // namespace

// If all began with the same node, all would write to one at once, and the last would get every
// result at the very end.
void order_for_sending(std::span<protocol::Grid::Branch> branches, NodeId self, uint32_t nodes) {
  std::ranges::sort(branches, {}, [&](const protocol::Grid::Branch& branch) {
    return std::pair(-int64_t{branch.group.level}, (branch.node + nodes - self) % nodes);
  });
}

Script grid_script(const protocol::Layout& layout, NodeId self,
                   const protocol::Operation& operation) {
  LC_CHECK(operation.is_bulk());
  if (operation.call.kind != protocol::Kind::kAllreduce)
    return tree_script(layout, self, operation);
  return GridBuilder(layout, self, operation).build();
}

}  // namespace lc::script
