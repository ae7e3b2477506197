#include "runtime/scripts/losses.hpp"

#include <utility>

#include "base/check.hpp"

namespace lc::runtime {

void Losses::watch(const script::Play& play, bool offers) {
  LC_CHECK(play.seq > latest_ && play.script->topic() == script::Topic::kAgreement);
  is_offered_[play.seq % plays_.size()].assign(play.script->rows().size(), !offers);
  plays_[play.seq % plays_.size()] = play;
  latest_ = play.seq;
}

const script::Play* Losses::find(Seq seq) const {
  const script::Play& play = plays_[seq % plays_.size()];
  return play.seq == seq ? &play : nullptr;
}

Losses::Mark Losses::mark() const {
  Mark mark{ledger_.committed()};
  for (Seq seq = mark.committed + 1; seq <= latest_; ++seq) {
    const script::Play* play = find(seq);
    for (script::RowId row = 0; play != nullptr && row < play->script->rows().size(); ++row)
      mark.rows_done += play->board.is_done(row);
  }
  return mark;
}

void Losses::offer_new(script::Carrier& carrier) {
  const Seq committed = std::min(ledger_.committed(), latest_);
  const Seq last = std::min(ledger_.promises().acked, latest_);
  for (Seq seq = std::max(all_offered_, last - std::min<Seq>(last, plays_.size())) + 1; seq <= last;
       ++seq) {
    const script::Play* play = find(seq);
    if (play == nullptr) continue;
    std::vector<bool>& is_offered = is_offered_[seq % plays_.size()];
    for (script::RowId id = 0; id < is_offered.size(); ++id) {
      const script::Row& row = play->script->rows()[id];
      if (row.sends.empty() || is_offered[id]) continue;
      const std::optional<script::Outcome> outcome = play->board.find_outcome(id);
      if (!outcome) continue;
      is_offered[id] = true;
      carrier.send(play->head_of(row, outcome->content), {{}, outcome->place}, row.sends);
    }
  }
  all_offered_ = committed;
}

void Losses::look(script::Carrier& reliable) {
  const Mark now = mark();
  if (std::exchange(at_last_look_, now) == now) send_again(reliable);
}

// A node acknowledges an operation only once it has committed the one a window before.
void Losses::send_again(script::Carrier& reliable) {
  const Mark now = mark();
  if (now == at_last_sending_) return;
  const Seq arrived = now.committed - std::min<Seq>(now.committed, protocol::kWindow);
  for (Seq seq = std::max(settled_, arrived) + 1; seq <= latest_; ++seq) {
    if (const script::Play* play = find(seq)) script::send_again(*play, reliable);
  }
  at_last_sending_ = now;
  settled_ = std::max(settled_, std::min(now.committed, latest_));
}

}  // namespace lc::runtime
