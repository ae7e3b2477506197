#pragma once

// What some ranks know and hold of checkpoints, and so whether they can do without the others.
//
// A rank that stays away from a rejoin may be alive, and to kill or replace it destroys its state.
// Only what the waiting ranks say of themselves counts as proof that this is harmless. They know
// where the copies of lc_save's checkpoint are, but not where the program keeps any others.

#include "bootstrap/marks.hpp"

namespace lc::bootstrap {

// A copy of one rank's part of a checkpoint.
struct HeldPart {
  CheckpointId checkpoint;
  uint32_t part = 0;
  JobRank owner = 0;
  uint64_t bytes = 0;

  auto operator<=>(const HeldPart&) const = default;
};

// Of a rank, or of several.
struct Stock {
  uint32_t ranks_without_state = 0;  // They have been restarted, or are not waiting.
  std::vector<JobRank> ranks;        // Those that are waiting. Their launcher fills this in.
  std::vector<HeldPart> parts;
  Marks marks;

  void add(const Stock& other);
  bool operator==(const Stock&) const = default;
  auto fields() { return std::tie(ranks_without_state, ranks, parts, marks); }
};

// Those of which every part is there, ascending.
std::vector<CheckpointId> whole_checkpoints(std::vector<HeldPart> parts);

// Whether the ranks whose stock is `left` have all of every checkpoint that a restore may need, if
// those of `lost_nodes` nodes never come back.
bool keeps_checkpoints(const Stock& left, uint32_t lost_nodes);

}  // namespace lc::bootstrap
