#pragma once

#include "protocol/core/failure.hpp"
#include "protocol/core/operation.hpp"
#include "record/record.hpp"
#include "sim/clock/events.hpp"
#include "sim/clock/histogram.hpp"
#include "sim/results/phases.hpp"

namespace lc::sim {

using StageTimes = std::array<Duration, kStageNames.size()>;

struct StepOutcome {
  Time last_arrival{0};
  Rank last_rank = 0;
  Time end{0};              // When the last rank had every result.
  StageTimes path{};        // The critical path from the last arrival to the end.
  Duration floor{0};        // The least that this could have taken...
  Duration burst_floor{0};  // ...and the least for the receiver that the bursts hit hardest.
};

// Over all nodes and steps.
struct Load {
  uint64_t messages = 0;
  uint64_t frames = 0;  // Of a script, that have no slot.
  uint64_t offers = 0;  // Of those, the transport's own: see sim_wire.hpp.
  uint64_t grants_and_acknowledgements = 0;
  uint64_t wire_bytes = 0;
  uint64_t pauses = 0;
  uint64_t losses = 0;
  Histogram bulk_queue;  // The time that messages spent in switches.
  Histogram control_queue;
  Histogram victim_calls;
  StageTimes core_time{};

  Load& operator+=(const Load& other) {
    messages += other.messages;
    frames += other.frames;
    offers += other.offers;
    grants_and_acknowledgements += other.grants_and_acknowledgements;
    wire_bytes += other.wire_bytes;
    pauses += other.pauses;
    losses += other.losses;
    bulk_queue += other.bulk_queue;
    control_queue += other.control_queue;
    victim_calls += other.victim_calls;
    std::ranges::transform(core_time, other.core_time, core_time.begin(), std::plus());
    return *this;
  }
};

// The error that one rank was given.
struct Failure {
  Rank rank;
  Time at;
  Seq operation;  // The first that failed.
  bool in_doubt;
  protocol::Outcome outcome;
};

// The results of a run.
struct Outcome {
  std::vector<StepOutcome> steps;  // Those that every rank finished.
  // Both count a result once for each rank that got it.
  uint64_t wrong = 0;
  uint64_t inexact = 0;
  uint64_t digest = 0;  // Of the bits of the sampled results on node 0.

  Load load;
  PhaseTable phases;               // If the scenario asks for it.
  protocol::Plan plan{0, 0};       // The last one used for the vector.
  protocol::MechanismUses uses{};  // On all nodes, the warm-up included.
  uint64_t events = 0;

  std::vector<Failure> failures;
  Seq last_success = 0;                  // On any rank.
  std::optional<record::Record> record;  // Without its summary.
};

}  // namespace lc::sim
