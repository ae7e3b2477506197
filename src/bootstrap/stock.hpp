#pragma once

// What the ranks that wait to rejoin still hold, and so whether the job can do without the others.
//
// A rank that stays away may be alive, and to kill or replace it destroys its state. Only what the
// waiting ranks say of themselves counts as proof that this is harmless. They know where the copies
// of lc_save's checkpoint are, but not where the program keeps any others.

#include <tuple>

#include "base/types.hpp"

namespace lc::bootstrap {

// A copy of one part, in one attempt: see runtime/checkpoints/plan.hpp.
struct HeldPart {
  uint64_t number = 0;
  uint64_t checkpoint = 0;
  uint32_t part_count = 0;  // Zero if there is no copy, and the rank refutes the attempt.
  uint32_t part = 0;

  bool operator==(const HeldPart&) const = default;
};

// Of a rank, or of all ranks of a launcher.
struct Stock {
  uint32_t ranks_without_state = 0;  // They have been restarted, or are not waiting.
  std::vector<HeldPart> parts;
  bool knows_of_a_checkpoint = false;  // Even if it holds nothing of that.
  // Ranks may then have saved a checkpoint of which no other knows.
  bool knows_of_subgroups = false;

  void add(const Stock& other);
  bool operator==(const Stock&) const = default;
  auto fields() {
    return std::tie(ranks_without_state, parts, knows_of_a_checkpoint, knows_of_subgroups);
  }
};

// Whether the ranks whose stock is `left` have every part of every checkpoint, if those of
// `lost_nodes` nodes never come back.
bool keeps_checkpoints(const Stock& left, uint32_t lost_nodes);

}  // namespace lc::bootstrap
