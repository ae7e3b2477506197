#include "script/stepping_out.hpp"

namespace lc::script {

bool may_step_out(const Play& play) {
  const std::span<const RowId> signs = play.script->signs();
  const auto sender = [&](size_t index) { return play.script->rows()[signs[index]].from; };
  for (size_t index = 0; index < signs.size();) {
    bool has_heard = false;
    for (const NodeId from = sender(index); index < signs.size() && sender(index) == from; ++index)
      has_heard = has_heard || play.board.is_done(signs[index]);
    if (!has_heard) return false;
  }
  return true;
}

Outs::Verdict Outs::look_up(const Play& play, Premise premise) {
  uint32_t& out = known_[premise.notice];
  if (out == kUnknown && play.board.is_done(premise.notice)) {
    const std::optional<Outcome> notice = play.board.find_outcome(premise.notice);
    out = notice ? notice->ranks : kOver;
  }
  if (out == kOver) return Verdict::kVoid;
  const bool is_own = play.script->rows()[premise.notice].action == Action::kDecide;
  if (out == kUnknown && is_own) return Verdict::kUndecided;
  const bool is_out =
      out != kUnknown && (premise.member == Premise::kAnyone ? out > 0 : out == premise.member);
  if (is_out == premise.is_out) return Verdict::kHolds;
  return out == kUnknown ? Verdict::kDormant : Verdict::kVoid;
}

// A carrier may keep the span, so each run of the script's own sends takes a call.
void Outs::send(const Play& play, const Row& row, const Outcome& outcome, const Body& body,
                Carrier& carrier, std::optional<RowId> notice) {
  if (outcome.ranks == 0 && !known_.empty()) return;  // It was closed, or the node stays in.
  const auto goes = [&](size_t index) {
    if (row.send_guards.empty()) return !notice;
    const Guard& guard = row.send_guards[index];
    return (!notice || guard.waits_for(*notice)) && judge(play, guard) == Verdict::kHolds;
  };
  for (size_t first = 0, end = 0; first < row.sends.size(); first = ++end) {
    while (end < row.sends.size() && goes(end)) ++end;
    if (end == first) continue;
    Head head = play.head_of(row, outcome.content);
    head.ranks = outcome.ranks;
    carrier.send(head, body, row.sends.subspan(first, end - first));
  }
}

uint32_t count_ranks(const Play& play, const Row& row) {
  uint32_t ranks = 0;
  for (const RowId need : row.needs)
    ranks += play.board.find_outcome(need).value_or(Outcome{}).ranks;
  return ranks;
}

bool packs_result(const Play& play, const Row& row) {
  return std::ranges::any_of(row.needs, [&](RowId need) {
    return play.script->rows()[need].senders > 1 && play.board.is_done(need) &&
           play.board.outcome(need).ranks > 0;
  });
}

}  // namespace lc::script
