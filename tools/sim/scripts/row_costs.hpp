#pragma once

// What a rank pays to play a row or to post a message, besides the bytes. A machine's
// `message_cpu_us` stands for the provider and the card alone, and these come on top.

#include <filesystem>

#include "base/types.hpp"

namespace lc::sim {

struct RowCosts {
  // To find, claim and finish a row that is no message: one that reduces, and any other.
  Duration reduce{0};
  Duration reduce_control{0};  // In the agreement of a short operation.
  Duration forward{0};
  // To find a message in its slot, verify its trailer, and finish its row.
  Duration take_control{0};
  Duration take_addend{0};
  Duration take_result{0};
  // For each write.
  Duration post_control{0};
  Duration post_addend{0};
  Duration post_result{0};

  Duration end{0};  // The last row of a script of pieces.
  // The agreement that *closes* a long operation. It has no value, and the cores nothing else to
  // do.
  Duration closing_report{0};
  Duration closing_sum{0};
  Duration closing_forward{0};
  Duration closing_first_take{0};  // Of each rank, whose caches the pieces have emptied.
  Duration closing_take{0};
  Duration closing_post{0};
};

// Multiplies each by `scale`. Throws lc::Error naming the file, the line and the key that is wrong.
RowCosts read_row_costs(const std::filesystem::path& path, double scale = 1);

}  // namespace lc::sim
