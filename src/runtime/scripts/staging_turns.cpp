#include "runtime/scripts/staging_turns.hpp"

#include "base/clock.hpp"
#include "engine/rules.hpp"

namespace lc::runtime {

bool sends_while_staging(const Process& process, const Group& group,
                         const protocol::Operation& operation) {
  const CoreBudget& budget = process.core_budget();
  return operation.bytes() >= scaled(256 * kKiB) && budget.own_core && !budget.spare_cores &&
         process.settings().over_tcp() && group.memory->header().link.all_ranks_send.load();
}

StagingTurns::StagingTurns(Process& process, const Group& group,
                           const protocol::Operation& operation)
    : engine_(process.engine()),
      sends_(sends_while_staging(process, group, operation)),
      reads_(operation.first > 0) {
  if (sends_) {
    engine_.players().note_waiting(true);
    serve_link();
  } else if (group.runs_engine() && engine::hands_back_to_stage(operation.bytes())) {
    engine_.hand_back();
  }
}

StagingTurns::~StagingTurns() {
  if (sends_) engine_.players().note_waiting(false);
}

bool StagingTurns::play(Time now) {
  if (!engine_.players().take_turn(now, Players::Caller::kRank)) return false;
  if (!sends_ && engine_.players().has_unsent()) engine_.wake();
  return true;
}

void StagingTurns::serve_link() {
  if (!sends_) return;
  const Time now = monotonic_now();
  reads_ ? engine_.take_turn(now) : engine_.send_rows(now);
}

}  // namespace lc::runtime
