#include "script/butterfly_script.hpp"

#include <ranges>

#include "base/check.hpp"
#include "protocol/schedule/butterfly.hpp"
#include "script/piece_queues.hpp"
#include "script/writer.hpp"

namespace lc::script {

namespace {

using protocol::Butterfly;

constexpr uint8_t kResult = 0;
constexpr uint8_t kFirstScattered = 128;
constexpr uint8_t kEnd = UINT8_MAX;

class ButterflyBuilder {
 public:
  ButterflyBuilder(const protocol::Layout& layout, NodeId self,
                   const protocol::Operation& operation)
      : layout_(layout),
        self_(self),
        slices_(operation.plan.butterfly),
        butterfly_(layout, self, slices_),
        writer_(layout, self, Topic::kPieces),
        pieces_(operation.piece_count()) {}

  Script build() && {
    for (size_t piece = 0; piece < pieces_.size(); ++piece) fold(piece);
    for (size_t stage = 0; stage < stages().size(); ++stage) {
      for (size_t piece = 0; piece < pieces_.size(); ++piece) {
        if (!pieces_[piece].given_to) climb(piece);
      }
    }
    for (size_t piece = 0; piece < pieces_.size(); ++piece) give_back(piece);
    writer_.add(Action::kSignal, {kEnd}, writer_.loose_ends());
    return std::move(writer_).finish();
  }

 private:
  struct Piece {
    RowId sum = 0;       // With the most ranks so far.
    uint32_t stage = 0;  // Which that enters.
    std::optional<NodeId> given_to;
  };

  std::span<const Butterfly::Stage> stages() const { return butterfly_.stages(); }
  QueueId queue_of(uint16_t piece) const {
    return queue_of_piece(piece, slices_, layout_.ranks_on(self_).size());
  }
  // Of a sum that enters `stage`. Groups of unequal size may have unequal numbers of stages, so
  // those that do not scatter are counted from the top.
  uint8_t label_for(size_t stage) const {
    if (stage == stages().size()) return kResult;
    return stages()[stage].keepers.empty() ? stages().size() - stage : kFirstScattered + stage;
  }

  void fold(uint16_t piece) {
    pieces_[piece].sum = writer_.add(Action::kFold, {label_for(0), piece}, {}, queue_of(piece));
  }

  void climb(uint16_t piece) {
    auto& [sum, number, given_to] = pieces_[piece];
    const Butterfly::Stage& stage = stages()[number];
    const Urgency urgency = number == 0 ? Urgency::kContribution : Urgency::kUpward;
    if (stage.keepers.empty()) {
      for (const NodeId to : stage.targets) writer_.send(sum, to, urgency);
    } else if (const NodeId to = stage.keepers[piece % stage.keepers.size()]; to != self_) {
      given_to = to;
      return writer_.send(sum, to, urgency);
    }
    std::vector<RowId> addends{sum};
    for (uint32_t index = stage.first_source; index < stage.end_source; ++index) {
      const auto [from, ranks] = butterfly_.sources()[index];
      addends.push_back(
          writer_.expect(Action::kTake, {label_for(number), piece}, {from, from, ranks}));
    }
    const Action action = ++number == stages().size() ? Action::kRound : Action::kSum;
    sum = writer_.add(action, {label_for(number), piece}, addends, queue_of(piece));
  }

  // Among the nodes that have scattered their pieces together, one has rounded each.
  void give_back(uint16_t piece) {
    const auto& [sum, number, given_to] = pieces_[piece];
    const NodeId origin = self_ - self_ % slices_ + piece % slices_;
    const RowId result = given_to ? writer_.expect(Action::kKeep, {kResult, piece},
                                                   {*given_to, origin, layout_.rank_count()})
                                  : sum;
    for (const Butterfly::Stage& stage : std::views::reverse(stages().first(number))) {
      if (stage.keepers.empty()) continue;
      for (const NodeId to : stage.targets) writer_.send(result, to, Urgency::kDownward);
    }
  }

  const protocol::Layout& layout_;
  NodeId self_;
  uint32_t slices_;
  Butterfly butterfly_;
  Writer writer_;
  std::vector<Piece> pieces_;
};

}  // namespace

Script butterfly_script(const protocol::Layout& layout, NodeId self,
                        const protocol::Operation& operation) {
  LC_CHECK(operation.is_bulk() && operation.is_butterfly() && layout.node_count() > 1);
  LC_CHECK(layout.node_count() % operation.plan.butterfly == 0);
  return ButterflyBuilder(layout, self, operation).build();
}

}  // namespace lc::script
