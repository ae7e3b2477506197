#pragma once

// What all ranks work out alike about checkpoints. A *checkpoint* has one *part* from each rank
// that saved it. bootstrap/marks.hpp has the rule for which is the newest.

#include <optional>
#include <set>
#include <string>

#include "bootstrap/stock.hpp"
#include "protocol/core/layout.hpp"

namespace lc::runtime::checkpoints {

using bootstrap::CheckpointId;
using bootstrap::HeldPart;
using bootstrap::Mark;
using bootstrap::Marks;
using bootstrap::RankSet;
using bootstrap::Stock;

// For each rank, the one that keeps the second copy of its parts. That is under another switch, on
// another node, or else another rank. `switches` are by node.
std::vector<Rank> place_copies(const protocol::Layout& layout, std::span<const Switches> switches);

uint32_t count_nodes(std::span<const JobRank> ranks, std::span<const uint32_t> node_of);

// A save needs two nodes, or two ranks in a job on one node, unless that has no more.
bool have_room_for_copies(std::span<const JobRank> ranks, std::span<const uint32_t> node_of);

// Whether these ranks could have shrunk a communicator to themselves, and saved on it.
bool could_save_after_a_shrink(const RankSet& ranks, std::span<const uint32_t> node_of,
                               bool needs_majority);

// Each is the bytes of a Marks.
Marks merge_marks(const std::set<Bytes>& encoded);

// What the ranks of a restore have told each other.
struct Census {
  Marks marks;
  std::vector<std::vector<HeldPart>> parts;  // By rank.
  bool has_strays = false;                   // See strays.hpp.
};

// Where a part is, and where it belongs.
struct Route {
  HeldPart label;
  Rank heir = 0;              // It is given to the program there.
  std::vector<Rank> holders;  // Never empty.
};

struct Choice {
  std::vector<Route> routes;  // By part.
  // If not empty, the restore is an error and changes nothing. The routes are of what is left.
  std::string problem;
};

Choice choose(Census census, std::span<const JobRank> members);

}  // namespace lc::runtime::checkpoints
