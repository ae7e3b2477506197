#include "shm/core_loan.hpp"

#include <sched.h>

#include "base/clock.hpp"

namespace lc::shm {

namespace {

using namespace std::chrono_literals;

// An I/O thread's turn takes far less than this. So another program has had the core for a time
// slice, and would get one at every yield.
constexpr Duration kLongestTurn = 1500us;
constexpr Duration kPauseOnBusyCore = 100ms;

}  // namespace

void CoreLoan::lend_for_a_turn(JobRank engine) {
  const Time start = monotonic_now();
  const int cpu = ::sched_getcpu();
  if (start < paused_until_.load() || cpu < 0) return;
  const uint64_t offer = uint64_t{engine} << 32 | static_cast<uint32_t>(cpu + 1);
  if (offer_.load() != offer) {
    offer_ = offer;
    borrowers_.wake();
  }
  ::sched_yield();
  if (const Time now = monotonic_now(); now - start > kLongestTurn) {
    paused_until_ = now + kPauseOnBusyCore;
    cancel();
  }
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
