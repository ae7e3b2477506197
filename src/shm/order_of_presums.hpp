#pragma once

#include "script/presums.hpp"
#include "shm/comm_memory.hpp"

namespace lc::shm {

// For a thread that reads a row's outcome. That may be a presum which this process's rank has made,
// and another process handed back. Only these loads show that order to ThreadSanitizer.
inline void show_order_of_presums([[maybe_unused]] CommMemory& memory, [[maybe_unused]] Seq seq,
                                  [[maybe_unused]] const protocol::Operation& operation) {
#ifdef __SANITIZE_THREAD__
  if (seq <= memory.ledger().committed() || !memory.is_open(seq)) return;
  const size_t lines = script::Presums::board_lines(memory.local_ranks(), operation.piece_count());
  const script::Board board = memory.board_of_presums(seq, lines);
  for (script::RowId line = 0; line < lines; ++line) board.is_done(line);
#endif
}

}  // namespace lc::shm
