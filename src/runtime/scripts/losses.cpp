#include "runtime/scripts/losses.hpp"

#include <utility>

#include "base/check.hpp"

namespace lc::runtime {

void Losses::watch(const script::Play& play) {
  LC_CHECK(play.seq > latest_ && play.script->topic() == script::Topic::kAgreement);
  LC_CHECK(play.script->rows().size() <= Rows().size());
  watched_[play.seq % watched_.size()] = {.play = play};
  latest_ = play.seq;
}

Losses::Mark Losses::mark() const {
  Mark mark{ledger_.committed()};
  for (Seq seq = mark.committed + 1; seq <= latest_; ++seq) {
    const script::Play& play = watched_[seq % watched_.size()].play;
    for (script::RowId row = 0; play.seq == seq && row < play.script->rows().size(); ++row)
      mark.rows_done += play.board.is_done(row);
  }
  return mark;
}

// No row sends before its node has acknowledged.
void Losses::send_once(Seq after, Rows Watched::*sent, script::Carrier& carrier) {
  const Seq last = std::min(ledger_.promises().acked, latest_);
  const Seq forgotten = last - std::min<Seq>(last, watched_.size());
  for (Seq seq = std::max(after, forgotten) + 1; seq <= last; ++seq) {
    Watched& watched = watched_[seq % watched_.size()];
    const script::Play& play = watched.play;
    for (script::RowId id = 0; play.seq == seq && id < play.script->rows().size(); ++id) {
      const script::Row& row = play.script->rows()[id];
      if (row.sends.empty() || (watched.*sent)[id]) continue;
      const std::optional<script::Outcome> outcome = play.board.find_outcome(id);
      if (!outcome) continue;
      carrier.send(play.head_of(row, outcome->content), {{}, outcome->place}, row.sends);
      (watched.*sent)[id] = true;
    }
  }
}

void Losses::offer_new(script::Carrier& carrier) {
  const Seq committed = std::min(ledger_.committed(), latest_);
  send_once(all_offered_, &Watched::offered, carrier);
  all_offered_ = committed;
}

bool Losses::look(script::Carrier& reliable) {
  const Mark now = mark();
  if (std::exchange(at_last_look_, now) != now) return true;
  send_again(reliable);
  return false;
}

// A node acknowledges an operation only once it has committed the one a window before.
void Losses::send_again(script::Carrier& reliable) {
  const Seq committed = ledger_.committed();
  const Seq arrived = committed - std::min<Seq>(committed, protocol::kWindow);
  send_once(std::max(settled_, arrived), &Watched::sent_again, reliable);
  settled_ = std::max(settled_, std::min(committed, latest_));
}

}  // namespace lc::runtime
