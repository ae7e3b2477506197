#pragma once

// The keys with the largest total time, in fixed memory: the Space-Saving algorithm of Metwally,
// Agrawal and El Abbadi. When the table is full, a new key replaces the lightest and *inherits* its
// weight, which protects it from being replaced in turn. A key that has more than one part in kRows
// of all the time is always in the table, and its score is never overstated.

#include <algorithm>
#include <array>

#include "base/types.hpp"

namespace lc::protocol {

struct Score {
  uint64_t times;
  Duration total;
  Duration worst;

  void add(Duration time) {
    ++times;
    total = std::min(total, Duration::max() / 4) + time;
    worst = std::max(worst, time);
  }
};

// All-zero bytes are an empty table.
class HeavyHitters {
 public:
  struct Row {
    uint64_t key;
    Score score;  // Since the key last came into the table. Unused rows have none.
    Duration inherited;

    Duration weight() const { return inherited + score.total; }
  };
  static constexpr size_t kRows = 32;

  void add(uint64_t key, Duration time) {
    auto* row = std::ranges::find(rows_, key, &Row::key);
    if (row == rows_.end()) {
      row = std::ranges::min_element(rows_, {}, &Row::weight);
      *row = {key, {}, std::min(row->weight(), Duration::max() / 4)};
    }
    row->score.add(time);
  }
  const std::array<Row, kRows>& rows() const { return rows_; }

 private:
  std::array<Row, kRows> rows_;
};

}  // namespace lc::protocol
