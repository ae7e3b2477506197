#include "runtime/scripts/losses.hpp"

#include <utility>

#include "base/check.hpp"

namespace lc::runtime {

void Losses::watch(const script::Play& play) {
  LC_CHECK(play.seq > latest_ && play.script->topic() == script::Topic::kAgreement);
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
  settled_ = std::min(now.committed, latest_);
}

}  // namespace lc::runtime
