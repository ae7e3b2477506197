#pragma once

// Decides whether a node is so regularly last that plans should make it their straggler
// (schedule/grid_schedule.hpp).
//
// A node is *nominated* once it has been last in nearly all recent allreduces of one size, by about
// as long as they take: the others' sum can then reach it before it arrives. From then on the
// forecast compares the time that a step loses to the allreduce with what it lost before. If that
// is no less, or other nodes are last now, the nomination ends. A forecast that has not paid waits
// twice as long each time before it tries again, so lateness that only looks regular costs little.
//
// Only a node whose ranks complete locally is nominated, since an agreed step waits for everyone.
// It is also the straggler of the small allreduces, which would otherwise keep it waiting for their
// commit.
//
// Every node is given the same observations in the same order, so all make the same decision
// without extra messages.

#include "base/inplace_vector.hpp"
#include "protocol/core/observation.hpp"
#include "protocol/core/operation.hpp"
#include "protocol/core/shape.hpp"

namespace lc::protocol {

class StragglerForecast {
 public:
  explicit StragglerForecast(const Layout& layout) : layout_(layout) {}

  // For every committed operation.
  void observe(const Operation& operation, const Observation& seen);
  // What to plan with next.
  const Stragglers& stragglers() const { return stragglers_; }

 private:
  // A nomination is judged by so many.
  static constexpr size_t kSamplesToJudge = 8;

  struct Sample {
    NodeId last;
    // It completes locally, and the others could have sent it their sum meanwhile.
    bool could_gain;
    Duration own_wait;      // From its arrival until it could go on.
    Duration longest_wait;  // Until every node could.
  };
  // Of one size of vector.
  struct History {
    // With the nominee as straggler, or with none if there is no nominee.
    InplaceVector<Sample, kSamplesToJudge> recent;
    std::optional<NodeId> nominee;
    Duration wait_before{0};
    uint32_t uses = 0;      // Of this nomination.
    uint32_t rest = 0;      // Samples until the next may be made.
    uint32_t failures = 0;  // Nominations in a row that ended soon.
  };

  static void consider_nominating(History& history);
  static bool still_pays(const History& history);
  static void withdraw(History& history);

  const Layout& layout_;
  std::array<History, kSizeClasses> histories_;
  Stragglers stragglers_{};
};

}  // namespace lc::protocol
