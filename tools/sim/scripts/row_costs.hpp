#pragma once

// What a rank pays to play a row or to post a message, besides the bytes. A machine's
// `message_cpu_us` stands for the provider and the card alone, and these come on top.

#include <filesystem>

#include "base/types.hpp"

namespace lc::sim {

struct RowCosts {
  // To find, claim and finish a row that is no message: one that reduces, and any other.
  Duration reduce{0};
  Duration reduce_control{0};  // In an agreement, whose rows are seldom played and so are cold.
  Duration forward{0};
  // To find a message in its slot, verify its trailer, and finish its row.
  Duration take_control{0};
  Duration take_addend{0};
  Duration take_result{0};
  // For each write.
  Duration post_control{0};
  Duration post_addend{0};
  Duration post_result{0};
};

// Multiplies each by `scale`. Throws lc::Error naming the file, the line and the key that is wrong.
RowCosts read_row_costs(const std::filesystem::path& path, double scale = 1);

}  // namespace lc::sim
