#pragma once

// How a node's ranks sum their inputs ahead of the rows that read those.
//
// Ranks draw tickets as they enter. Once all have entered, or the rest seem late, one exchange
// makes the *cut*: the ranks before it are *early*. Those that share a cache form a *group*, and if
// that is not known they all form one. For each piece, a group makes one *presum* of its members'
// inputs. The piece's row then reads the presums, and only the inputs of the ranks in no group.
//
// So one sum leaves each cache, and a late rank's input meets little else. If a group is the whole
// node, its presum is the row's outcome.
//
// Each presum has a line on a board, and a *folder* among the members, which reads its own piece
// where the program has it (staging.hpp). Anybody else may make it once that piece has been staged.
// journal/folding-in-scripts.md has the measurements.

#include <bitset>

#include "base/inplace_vector.hpp"
#include "base/small_limits.hpp"
#include "script/board.hpp"

namespace lc::script {

// Further ranks of a node are in no group.
inline constexpr uint32_t kMostEarlyRanks = 256;
// The ranks that seem to share a cache with one, by local index.
using Neighbours = std::bitset<kMostEarlyRanks>;

// What a rank tells its node of its input. Positions are those of the node's PieceOrder. May live
// in shared memory, and has one writer.
struct Giver {
  static constexpr uint32_t kNone = UINT32_MAX;

  // Call before the others may look. `staged` pieces are in the node's memory already.
  void reset(uint32_t index, Time now, const Neighbours& near, uint32_t staged);

  uint32_t local_index;
  Time entered;
  Neighbours neighbours;
  std::atomic<uint32_t> passed;     // The pieces before this are staged, unless they are kept.
  std::atomic<uint32_t> kept_from;  // From here on it keeps those whose folder it is.
  std::atomic<uint32_t> ring_from;  // Between these two, the other folders' pieces are in its ring.
  std::atomic<uint32_t> ring_end;
};

class Givers {
 public:
  virtual ~Givers() = default;
  // The first so many tickets have entered, and with the same call.
  virtual uint32_t count() = 0;
  virtual const Giver& at(uint32_t ticket) const = 0;
};

// One thread's view of one operation.
class Presums {
 public:
  static constexpr uint32_t kMostGroups = 32;

  struct Setup {
    Seq seq;
    uint32_t ranks;  // Of the node.
    uint32_t pieces;
    uint32_t own_index;          // The local index of this thread's rank.
    Duration patience;           // With each rank that is missing, after the latest has entered.
    Board board;                 // Of `board_lines`.
    std::atomic<uint64_t>* cut;  // Zero at first, or left from an earlier operation.
  };
  struct Presum {
    uint32_t group;
    uint32_t position;
  };

  static size_t board_lines(uint32_t ranks, uint32_t pieces);
  // Ranks that take turns on a core are not late for that.
  static Duration patience(int ranks_to_a_core) {
    return std::chrono::microseconds(ranks_to_a_core > 1 ? 1000 : 100);
  }

  Presums(Givers& givers, const Setup& setup) : givers_(givers), setup_(setup) {}

  // Makes the cut if it is due, and returns whether there is one. All below need that, except
  // `is_ready`.
  bool find_groups(Time now);

  uint32_t group_count() const { return groups_.size(); }
  // Tickets, in the order of their local indices.
  std::span<const uint16_t> members(uint32_t group) const {
    return {&members_[groups_[group].first], groups_[group].size};
  }
  bool covers_node() const { return group_count() == 1 && members(0).size() == setup_.ranks; }
  bool is_in_group(uint32_t ticket) const { return ticket < kMostEarlyRanks && grouped_[ticket]; }
  std::optional<uint32_t> own_group() const { return own_group_; }
  uint32_t folder(Presum presum) const {
    const std::span<const uint16_t> tickets = members(presum.group);
    return tickets[presum.position % tickets.size()];
  }
  // For a rank that is in a group: whether it is the folder.
  bool is_own(uint32_t position) const {
    const uint32_t size = groups_[*own_group_].size;
    return position % size == own_position_ % size;
  }

  // How many pieces the ring of each member holds. Zero if the group has no rings.
  uint32_t ring_depth(uint32_t group) const;
  static uint32_t most_ring_depth(uint32_t pieces) { return pieces / 2; }
  // Where in its ring a member has the piece, if it is there and not at its place in the vector.
  std::optional<uint32_t> ring_slot(Presum presum, uint32_t ticket) const;

  bool one_is_through(uint32_t group) const {
    for (const uint16_t ticket : members(group)) if (givers_.at(ticket).passed.load() >= setup_.pieces) return true;
    return false;
  }
  // The first that is free of those whose folder this rank is.
  std::optional<Presum> next_own();
  // With `has_own_input`, the caller can read the pieces that its rank has not staged.
  std::optional<Presum> claim_own(bool has_own_input);
  // Those of its own group first.
  std::optional<Presum> claim_any();
  void publish(Presum presum, const Outcome& outcome) const {
    setup_.board.publish(line_of(presum), outcome);
  }
  bool is_done(Presum presum) const { return setup_.board.is_done(line_of(presum)); }
  const Outcome& outcome(Presum presum) const { return setup_.board.outcome(line_of(presum)); }

  // Whether the row of that position has all that it reads.
  bool is_ready(uint32_t position);

 private:
  struct Group {
    uint16_t first;  // In `members_`.
    uint16_t size;
    uint32_t claimed = 0;  // So many of its first presums.
  };
  using Labels = InplaceVector<uint16_t, kMostEarlyRanks>;  // By ticket.

  std::optional<uint32_t> find_cut(Time now);
  Labels label_by_cache(uint32_t early) const;
  void form_groups(const Labels& labels);
  RowId line_of(Presum presum) const { return presum.position * group_count() + presum.group; }
  bool try_to_claim(Presum presum, bool has_own_input);

  Givers& givers_;
  Setup setup_;
  bool has_cut_ = false;
  bool share_caches_ = false;
  InplaceVector<Group, kMostGroups> groups_;
  InplaceVector<uint16_t, kMostEarlyRanks> members_;
  std::bitset<kMostEarlyRanks> grouped_;  // By ticket.
  std::optional<uint32_t> own_group_;
  uint32_t own_position_ = 0;   // This rank's presums before it are claimed.
  uint32_t others_passed_ = 0;  // By all ranks in no group.
  uint32_t laggard_ = 0;        // The place in its group of the member that last lacked a piece.
};

}  // namespace lc::script
