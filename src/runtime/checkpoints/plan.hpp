#pragma once

// What all ranks work out alike about checkpoints. See journal/checkpoints-in-memory.md.
//
// A *checkpoint* has one *part* from each rank that saved it. Every save and every restore is an
// *attempt*, with a number above any that its ranks have heard of. A rank *seals* an attempt once
// it holds all that it should, and then enters a barrier. So an attempt that has succeeded anywhere
// is sealed everywhere, and one rank that has left it unsealed proves that it succeeded nowhere.
//
// A rank that was left out of a shrink knows nothing of the saves that followed, and comes back by
// a rejoin. So a rank *vouches* for its attempt unless it has rejoined since, and the ranks that
// are absent or have been restarted could have gone on and saved by themselves. If nobody vouches
// for the newest, that is *in doubt*. That nothing was saved needs a rank to vouch for it too.

#include <map>
#include <optional>
#include <string>

#include "protocol/core/layout.hpp"

namespace lc::runtime::checkpoints {

// What a rank knows of one attempt.
struct Attempt {
  uint64_t number = 0;
  uint64_t checkpoint = 0;  // Made up by its save. A restore seals the same under a new number.
  uint64_t line = 0;        // The same in all attempts whose numbers can be compared.
  uint32_t part_count = 0;
  uint8_t sealed = 0;
  uint8_t in_doubt = 0;          // A restore hands that on, until the next save.
  uint16_t may_be_outdated = 0;  // This rank does not vouch for it.
  uint64_t branch = 0;  // Of the communicator that saved it. Each branch counts on by itself.
  // A restore on another branch cannot know what has been saved on that one meanwhile. So it makes
  // its checkpoint no newer, and has here the place in the order of the attempt that it chose.
  uint64_t inherited_order = 0;

  uint64_t order() const { return inherited_order != 0 ? inherited_order : number; }
};

struct Label {
  static constexpr Rank kNoPart = UINT32_MAX;

  Rank part = kNoPart;
  JobRank owner = 0;
  uint64_t bytes = 0;
};

// A save takes over from a checkpoint of another branch if it follows a restore of that, or if no
// split has left any rank out of it. This has those branches, and the first number that is not
// covered.
using Forebears = std::map<uint64_t, uint64_t>;

// A line of a rank's inventory. Every attempt that it knows has at least one, and 0 is no attempt.
struct Holding {
  Attempt attempt;
  Label label;
  uint64_t forebear = 0;
  uint64_t end_of_forebear = 0;  // 0 if the line has none.
  uint64_t doubts_none = 0;      // The rank does not vouch that nothing was saved.
};

// For each rank, the one that keeps the second copy of its parts. That is under another switch, on
// another node, or else another rank. `switches` are by node.
std::vector<Rank> place_copies(const protocol::Layout& layout, std::span<const Switches> switches);

// Where a part is, and where it belongs.
struct Route {
  Label label;
  Rank heir = 0;              // It is given to the program there.
  std::vector<Rank> holders;  // Never empty.
};

struct Choice {
  std::optional<Attempt> attempt;  // None if no save can have succeeded.
  std::vector<Route> routes;       // By part.
  std::string problem;             // If not empty, nothing can be restored.
  Forebears forebears;
};

// A save needs two nodes, or two ranks in a job on one node, unless that has no more.
bool have_room_for_copies(std::span<const JobRank> ranks, std::span<const uint32_t> node_of);

// Whether the `unheard` ranks, ascending, could have saved by themselves after a failure. Those
// that its verdict has `blamed`, if this rank knows one, were not among them.
bool could_have_saved(std::vector<JobRank> unheard, std::span<const JobRank> blamed,
                      std::span<const uint32_t> node_of, bool shrinks_need_majority);

void add_forebear(Forebears& forebears, uint64_t branch, uint64_t end);

// The newest checkpoint whose save may have succeeded. `census` has as many lines from each rank.
Choice choose(std::span<const Holding> census, std::span<const JobRank> members);

}  // namespace lc::runtime::checkpoints
