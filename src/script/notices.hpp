#pragma once

#include <ranges>

#include "script/play.hpp"

namespace lc::script {

// For the last row of a play, after which none may be written. Returns whether all are done. One
// player claims them all before it publishes any, so the others stop at the first and do not take
// the rest's lines from it.
inline bool close_notices(const Play& play) {
  const RowId count = play.script->decision().value_or(play.script->notice_count());
  constexpr size_t kMostHeld = 256;
  InplaceVector<RowId, kMostHeld> held;
  RowId id = 0;
  for (; id < count && held.size() < kMostHeld; ++id) {
    if (play.board.claim(id)) {
      for (RowId next = id + 1; held.empty() && next < count; ++next)
        play.board.prefetch_for_claim(next);
      held.push_back(id);
    } else if (!play.board.is_done(id)) {
      break;
    }
  }
  for (const RowId each : std::views::reverse(held)) play.board.publish(each, {});
  return id == count || (held.size() == kMostHeld && close_notices(play));
}

}  // namespace lc::script
