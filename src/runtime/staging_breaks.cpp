#include "runtime/staging_breaks.hpp"

#include "base/clock.hpp"
#include "engine/rules.hpp"

namespace lc::runtime {

StagingBreaks::StagingBreaks(Process& process, const Group& group, Seq seq, uint32_t ticket,
                             uint64_t bytes)
    : group_(group), seq_(seq), ticket_(ticket) {
  if (!engine::hands_back_to_stage(bytes)) return;
  const bool breaks = group.memory->local_ranks() > 1 && !process.core_budget().spare_cores &&
                      lends_cores(process, group, bytes);
  if (!group.runs_engine()) {
    if (breaks) loan_ = loan_of_core(group);
  } else if (breaks && process.engine().start_io_threads(group)) {
    driven_ = &process.engine();
  } else {
    process.engine().hand_back();
  }
}

StagingBreaks::~StagingBreaks() {
  if (loan_) loan_->end();
}

void StagingBreaks::take(uint32_t passed) {
  if ((!driven_ && !loan_) || is_furthest_behind(passed)) return;
  if (loan_) {
    loan_->lend_for_a_turn(group_.engine_of(group_.info.node()));
  } else if (driven_->take_turn(monotonic_now())) {
    driven_->run_io();
  }
}

bool StagingBreaks::is_furthest_behind(uint32_t passed) const {
  shm::CommMemory& memory = *group_.memory;
  for (uint32_t ticket = memory.local_ranks(); ticket-- > 0;) {
    const shm::Entry& entry = memory.entry(seq_, ticket);
    if (ticket != ticket_ && (entry.seq.load() != seq_ || entry.passed_pieces.load() <= passed))
      return false;
  }
  return true;
}

bool lends_cores(const Process& process, const Group& group, uint64_t bytes_in_flight) {
  const bool fast_link = !group.memory->header().link_policy.load().one_core_is_enough;
  return engine::lends_cores(process.core_budget().own_core, fast_link, group.layout().node_count(),
                             bytes_in_flight) &&
         process.settings().over_tcp() && !group.all_ranks_send() &&
         group.memory->ledger().mechanisms().try_use(protocol::Mechanism::kIoThreads);
}

shm::CoreLoan* loan_of_core(const Group& group) {
  const uint32_t index = group.local_index();
  return index < engine::kMostCoresAtLink ? &group.memory->local_process(index)->core_loan()
                                          : nullptr;
}

}  // namespace lc::runtime
