#pragma once

// Where the time of a step that is played from scripts goes. Each node notes when it has finished
// each *phase*, and what its cores do. Phases overlap, so a step is cut where 90% of the nodes have
// finished one, and each *stretch* is named after the phase that ends it.

#include <map>
#include <string>

#include "protocol/core/layout.hpp"
#include "sim/network/fabric.hpp"

namespace lc::sim {

enum class Phase : uint8_t {
  kCompute,    // All of the node's ranks have entered a call.
  kHalo,       // They have their blocks.
  kScalar,     // It has committed.
  kWayUp,      // The node has made its last fold, or sum that is no result.
  kWayDown,    // It has all of the result.
  kAgreement,  // The vector has committed.
};
inline constexpr size_t kPhases = static_cast<size_t>(Phase::kAgreement) + 1;

enum class Use : uint8_t {
  kProgram,
  kCalls,  // With their copies.
  kSums,   // And folds.
  kPosts,
  kTakes,
  // An idle core waits for the first of these that its node lacks.
  kForOwnRanks,
  kForAddends,
  kForLateRank,  // Of another node.
  kForResults,
  kForCommit,
};
inline constexpr size_t kUses = static_cast<size_t>(Use::kForCommit) + 1;

// Sums over the steps.
struct PhaseTotals {
  uint32_t steps = 0;
  std::array<Duration, 3> finished{};  // Half of the nodes, 90% and all, from the step's start.
  std::array<Duration, kUses> core_time{};
  // Of the last 1% of the nodes: how many, those with the last rank, and those of the rest whose
  // link had other traffic since the stretch began.
  uint32_t last = 0;
  uint32_t last_with_late_rank = 0;
  uint32_t last_in_burst = 0;
};
using PhaseTable = std::array<PhaseTotals, kPhases>;

// In Markdown.
std::string text_of(const PhaseTable& table);

class Phases {
 public:
  explicit Phases(const protocol::Layout& layout) : layout_(layout), nodes_(layout.node_count()) {}

  // These two are for the node's thread. The latest mark counts.
  void mark(NodeId node, uint32_t step, Phase phase, Time now) {
    nodes_[node].marks[step][static_cast<size_t>(phase)] = now;
  }
  void note_work(NodeId node, Use use, Time start, Time end) {
    nodes_[node].work.push_back({start, end, use});
  }

  struct Step {
    uint32_t number;
    Time start;
    Time last_arrival;
    Rank last_rank;
  };
  // Between windows, once all ranks have finished it.
  void close(const Step& step, const Fabric& fabric, PhaseTable& table);

 private:
  using Marks = std::array<Time, kPhases>;
  struct Work {
    Time start;
    Time end;
    Use use;
  };
  struct Log {
    std::map<uint32_t, Marks> marks;  // By step.
    std::vector<Work> work;
  };

  void add_cores(NodeId node, const Step& step, Time start, Time end, PhaseTotals& totals);

  const protocol::Layout& layout_;
  std::vector<Log> nodes_;
};

}  // namespace lc::sim
