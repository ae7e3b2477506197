#pragma once

// All that the players of a node share about one script in one operation: a cache line for each
// row. A row is *free*, then *claimed* by one player, then *done*, and only then has an outcome.
// Nothing is ever taken back from a player, however long it is paused.
//
// Each state is stamped with the operation's number. So a board needs no preparing: its lines may
// be zero, or be left from any script that an earlier operation of the communicator has ended. And
// a player that is late for an operation finds all of its rows claimed.

#include <atomic>

#include "base/cache.hpp"
#include "base/checksum.hpp"
#include "script/script.hpp"
#include "sum/reduction.hpp"

namespace lc::script {

// What a message tells of its body.
struct Content {
  uint64_t bytes = 0;
  sum::Form form = sum::Form::kRaw;
  Checksum digest = kNoChecksum;  // Whoever makes a body seals it, if its carrier needs that.
  // Not on the wire. When it reached this node, if it has waited since: see timings.hpp.
  Time came{};
};

struct Outcome {
  Content content;
  uint64_t place = 0;  // Only the operation's Buffers know what this means.
  // Whose inputs it counts, which the player sets. Of a notice: the Premise::member that is out.
  uint32_t ranks = 0;
};

class Board {
 public:
  // May live in shared memory, and is zero at first.
  struct alignas(kCacheLineBytes) Line {
    std::atomic<uint64_t> stamp;
    Outcome outcome;
  };

  Board() = default;
  Board(std::span<Line> lines, Seq seq) : lines_(lines), free_(seq * kStates) {}

  size_t size() const { return lines_.size(); }
  bool is_free(RowId row) const { return lines_[row].stamp.load() <= free_; }
  bool is_done(RowId row) const { return lines_[row].stamp.load() >= free_ + kDone; }

  void prefetch(size_t rows) const { lc::prefetch(lines_.data(), rows * sizeof(Line)); }
  void prefetch_for_claim(RowId row) const { prefetch_lines_for_writing<1>(&lines_[row]); }
  [[nodiscard]] bool claim(RowId row) const {
    std::atomic<uint64_t>& stamp = lines_[row].stamp;
    for (uint64_t seen = stamp.load(); seen <= free_;) {
      if (stamp.compare_exchange_weak(seen, free_ + kClaimed)) return true;
    }
    return false;
  }
  // These two are for the player that has the claim.
  void release(RowId row) const { lines_[row].stamp.store(free_); }
  void publish(RowId row, const Outcome& outcome) const {
    lines_[row].outcome = outcome;
    lines_[row].stamp.store(free_ + kDone);
  }

  // Of a row that is done, for a player that has claimed one of its followers.
  const Outcome& outcome(RowId row) const { return lines_[row].outcome; }
  // For anybody. Nothing if the row is not done, or a later operation has taken its line.
  std::optional<Outcome> find_outcome(RowId row) const {
    const auto is_ours = [&] { return lines_[row].stamp.load() == free_ + kDone; };
    if (!is_ours()) return std::nullopt;
    const Outcome copy = lines_[row].outcome;
    // A processor that reorders loads must not look at the stamp before it has made the copy.
    return lines_[row].stamp.fetch_add(0) == free_ + kDone ? std::optional(copy) : std::nullopt;
  }

 private:
  static constexpr uint64_t kClaimed = 1;
  static constexpr uint64_t kDone = 2;
  static constexpr uint64_t kStates = 4;

  std::span<Line> lines_;
  uint64_t free_ = 0;
};

}  // namespace lc::script
