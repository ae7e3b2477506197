#include "shm/core_loan.hpp"

#include <sched.h>

#include "base/clock.hpp"

namespace lc::shm {

CoreLoan::Lent CoreLoan::lend_for_a_turn(JobRank engine) {
  const Time start = monotonic_now();
  const int cpu = ::sched_getcpu();
  YieldBudget budget = budget_.load();
  if (!budget.allows(start) || cpu < 0) return Lent::kNo;
  const uint64_t offer = uint64_t{engine} << 32 | static_cast<uint32_t>(cpu + 1);
  const int64_t worked_before_ns = worked_ns_.load();
  if (offer_.load() != offer) {
    offer_ = offer;
    borrowers_.wake();
  }
  ::sched_yield();
  const Duration worked(worked_ns_.load() - worked_before_ns);
  const Time now = monotonic_now();
  budget.note(start, now - start - worked);
  budget_.store(budget, std::memory_order_relaxed);
  if (!budget.allows(now)) cancel();
  return worked > Duration::zero() ? Lent::kUsed : Lent::kInVain;
}

void CoreLoan::end() {
  if (offer_.load() != 0 && offer_.exchange(0) != 0) ::sched_yield();
}

std::optional<int> CoreLoan::cpu_for(JobRank engine) const {
  const uint64_t offer = offer_.load();
  if (offer == 0 || offer >> 32 != engine) return std::nullopt;
  return static_cast<int>(offer & UINT32_MAX) - 1;
}

}  // namespace lc::shm
