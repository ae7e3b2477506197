#pragma once

// What the nodes know of the links between them, for a verdict in which everybody has answered the
// roll call.
//
// One dead link does not tell which of its ends is at fault. So a node whose data is held up tries
// the committee's seats too (runtime/link_survey.hpp), and every rank answers the roll call with
// the peers that it cannot reach. The nodes at fault are a least *cover* of those links: few nodes
// that include an end of each. It is found greedily, which is exact while the faulty nodes have
// more bad links than any of the others.
//
// The nodes of a large rack have not, and only a few of their links are known. But all nodes try
// the same seats, so in a split each finds out its own side: one that misses a majority of the
// seats is *beset*. A broken link leads from one side to the other. So if its reporter is beset,
// that goes, and if its reporter reaches a majority, the far end goes.
//
// A link that is merely quiet may be congested. It helps to choose between two ends, but never gets
// a node blamed by itself.

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "base/wire.hpp"
#include "protocol/core/layout.hpp"

namespace lc::protocol::recovery {

struct BrokenLink {
  // The weightiest first.
  enum class Sign : uint8_t {
    kCut,        // The transport has given up, although the peer runs.
    kAway,       // From a node to itself: a rank was paused or starved, which explains its silence.
    kSuspected,  // Silent for long enough to raise the alarm.
    kStuck,      // Its data has stood still for as long.
    kQuiet,
  };

  // What `from` has found out about itself. A later one overrules an earlier one.
  enum class Standing : uint8_t { kUnknown, kReachesMajority, kBeset };

  Sign sign;
  uint8_t reporters_total;  // How many of the seats `from` misses.
  NodeId from;
  NodeId to;
  Standing standing = Standing::kUnknown;

  bool operator==(const BrokenLink&) const = default;
};

// Only the weightiest few are kept, so that no fault adds much to a datagram.
class BrokenLinks {
 public:
  static constexpr size_t kMostKept = 32;
  static constexpr size_t kMostBytes = 2 + kMostKept * (2 + 2 * sizeof(NodeId));

  // These return whether anything changed. A node's `report` never weakens its earlier one of the
  // same link, and brings that one's total and standing up to date.
  bool report(BrokenLink link);
  bool insert(const BrokenLink& link);
  bool insert(const BrokenLinks& others);
  bool is_full() const { return links_.size() == kMostKept; }
  bool has_cut() const { return !links_.empty() && links_.front().sign == BrokenLink::Sign::kCut; }
  // Whether an alarm that names `node` is about a link, and not about a rank that was away.
  bool explains(NodeId node) const;
  bool has_report_from(NodeId node) const;
  // Of those reporters that know theirs.
  using Standings = std::map<NodeId, BrokenLink::Standing>;
  Standings standings() const;

  struct Cover {
    std::vector<NodeId> nodes;   // The worst first.
    std::vector<NodeId> blamed;  // Those of them that have more than quiet links.
  };
  // Ties go against `suspect`, and then against the end that was reported. `spared` is left out,
  // so the far ends of its links go first. The beset go next, and those that reach a majority last.
  Cover cover(NodeId suspect, const Standings& standings, std::optional<NodeId> spared = {}) const;

  bool fits(uint32_t node_count) const;
  void encode(WireWriter& out) const;
  static std::optional<BrokenLinks> decode(WireReader& in);

  bool operator==(const BrokenLinks&) const = default;

 private:
  // Without those that a pause explains.
  std::vector<BrokenLink> unexplained() const;

  std::vector<BrokenLink> links_;  // The weightiest first, and one for each direction at most.
};

}  // namespace lc::protocol::recovery
