#pragma once

#include "script/play.hpp"
#include "script/presums.hpp"
#include "shm/comm_memory.hpp"

namespace lc::runtime {

// This process's rank may have made the body, and another process have handed it back. Only these
// loads show that order to ThreadSanitizer.
inline void show_order_of_presums([[maybe_unused]] shm::CommMemory& memory,
                                  [[maybe_unused]] const script::Head& head) {
#ifdef __SANITIZE_THREAD__
  if (head.seq <= memory.ledger().committed() || !memory.is_open(head.seq)) return;
  const size_t lines =
      script::Presums::board_lines(memory.local_ranks(), head.operation.piece_count());
  const script::Board board = memory.board_of_presums(head.seq, lines);
  for (script::RowId line = 0; line < lines; ++line) board.is_done(line);
#endif
}

}  // namespace lc::runtime
