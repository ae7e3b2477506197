#pragma once

// Which checkpoint is the newest. Ranks and launchers both decide by this. models/marks.pml checks
// the rule, and journal/which-checkpoint-is-newest.md has the reasons.
//
// A save or a restore succeeds only after each of its ranks has made a *mark* of it, and a rank
// makes that only once all hold their copies. Marks outlast the rank's process (marks_file.hpp). At
// each rejoin all ranks pool theirs, so that a replacement, or a rank that a shrink had left out,
// gets those that stand for its place.
//
// One mark *follows* another if it is known to be later: a rank has made both, or a rejoin lies
// between them. A restore gives the checkpoint that follows all others which stand for its ranks'
// places. Where ranks may have taken a mark with them, the rejoin makes a *doubt* in its stead.

#include <optional>
#include <tuple>

#include "base/wire.hpp"

namespace lc::bootstrap {

// Ascending. It is sent as runs of equal strides, so most take a few bytes.
struct RankSet : std::vector<JobRank> {
  static RankSet of(std::vector<JobRank> ranks);
  bool contains(JobRank rank) const;
  bool meets(const RankSet& other) const;
  void remove(const RankSet& other) noexcept;

  void encode(WireWriter& writer) const;
  static std::optional<RankSet> decode(WireReader& reader);
};

struct CheckpointId {
  uint64_t number = 0;  // That of its save, and...
  JobRank saver = 0;    // ...one of the ranks that made it.
  uint32_t part_count = 0;

  auto operator<=>(const CheckpointId&) const = default;
};

struct Mark {
  // Above all that its members have used. The upper bits count rejoins.
  uint64_t number = 0;
  CheckpointId checkpoint;  // A doubt has none.
  RankSet members;
  // It stands for these: its members, and for a save also the ranks that shrinks have left out of
  // its communicator. A place is struck off once a mark that follows has been confirmed for it.
  RankSet places;
  uint32_t most_copies = 0;  // That any member holds.

  bool is_a_doubt() const { return checkpoint.part_count == 0; }
  bool follows(const Mark& other) const;

  bool operator==(const Mark&) const = default;
  auto fields() { return std::tie(number, checkpoint, members, places, most_copies); }
};

// A communicator of only some ranks, on several nodes. The others do not see what it saves.
struct Subgroup {
  uint32_t nodes = 0;
  RankSet ranks;

  auto operator<=>(const Subgroup&) const = default;
  auto fields() { return std::tie(nodes, ranks); }
};

// What a rank knows of checkpoints, or several together.
struct Marks {
  std::vector<Mark> all;  // By number.
  uint64_t latest = 0;    // No number above it has been used, by a call that has failed either.
  std::vector<Subgroup> subgroups;     // The smallest few, ascending.
  uint32_t fewest_nodes = UINT32_MAX;  // Of all further ones.

  void add(const Mark& mark);
  void add(const Subgroup& subgroup);
  void add(const Marks& other);
  void keep_those_for(const RankSet& places);
  // Also those that it has only made, so that no mark is left to a single machine.
  void keep_share_of(JobRank rank);
  // All its members have made `mark`. If one loss can take them all, it stands in only for theirs.
  void confirm(const Mark& mark, bool outlasts_a_loss) noexcept;
  // Whether a subgroup may have no rank but on the `lost_nodes` nodes that are not `left`.
  bool may_miss_a_subgroup(const RankSet& left, uint32_t lost_nodes) const;
  // The last number before the next rejoin's.
  uint64_t end_of_epoch() const;

  bool operator==(const Marks&) const = default;
  auto fields() { return std::tie(all, latest, subgroups, fewest_nodes); }
};

struct Newest {
  std::optional<CheckpointId> checkpoint;  // None if no save can have succeeded.
  bool has_a_rival = false;                // It does not follow some other checkpoint...
  bool is_in_doubt = false;                // ...or some doubt.
};

Newest newest_of(const Marks& marks);

}  // namespace lc::bootstrap
