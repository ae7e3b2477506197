#pragma once

// *Stepping out* is the one rule for a node that lags, because it lacks a rank or its link is slow.
//
// 1. Each node decides once, alone, and before it folds. It steps *out* if by then it has taken
//    an addend from every other node of its row. Those are *in*, so a row has at most one node that
//    is out. Otherwise it stays in as soon as it does not lag.
// 2. A node that is out sends a *notice* to its row, and each member tells a share of all others.
// 3. Its folds go straight to the pieces' roots. So its row's sums need not wait for it.
// 4. For each piece that it owns, another node of its row *stands in*: that sums, rounds and passes
//    the result on. Whoever has sent an addend to the node sends it to the stand-in again.
// 5. Every outcome says how many ranks it counts, and a root rounds once it has counted them all.
//
// grid_script.cpp writes the rows and sends of every case, each with its Guard. This file tells a
// player which are in force. models/stepping_out.pml checks the rule, and journal/stepping-out.md
// has its gains.

#include "script/play.hpp"

namespace lc::script {

// What one thread knows of who is out in one play. That only grows.
class Outs {
 public:
  // Of two premises, the greater verdict counts.
  enum class Verdict : uint8_t {
    kHolds,
    kDormant,    // Nobody has said so far that the node is out, and perhaps nobody will.
    kUndecided,  // It is about this node.
    kVoid,       // It will never hold.
  };

  void reset(const Script& script) { known_.assign(script.notice_count(), kUnknown); }

  Verdict judge(const Play& play, const Guard& guard) {
    return std::max(judge(play, guard.own), judge(play, guard.other));
  }
  // Gives `carrier` the sends of a row that are in force. With `notice`, only those that waited for
  // that row.
  void send(const Play& play, const Row& row, const Outcome& outcome, const Body& body,
            Carrier& carrier, std::optional<RowId> notice = {});

 private:
  static constexpr uint32_t kUnknown = UINT32_MAX;
  static constexpr uint32_t kOver = UINT32_MAX - 1;  // A later operation has the board.

  Verdict judge(const Play& play, Premise premise) {
    return premise.member == Premise::kNone ? Verdict::kHolds : look_up(play, premise);
  }
  Verdict look_up(const Play& play, Premise premise);

  std::vector<uint32_t> known_;  // By notice: which member is out, or zero.
};

// Rule 1.
bool may_step_out(const Play& play);

// Rule 5. Those of the row's needs that are done.
uint32_t count_ranks(const Play& play, const Row& row);

// Of a kRound that is claimed. A root that has waited for a late node packs its result
// (sum/packing.hpp), since the cores then have time and only the links are left to wait for.
bool packs_result(const Play& play, const Row& row);

}  // namespace lc::script
