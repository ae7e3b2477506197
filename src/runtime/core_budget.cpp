#include "runtime/core_budget.hpp"

#include <algorithm>
#include <cstring>
#include <set>

#include "base/cache.hpp"
#include "base/clock.hpp"
#include "base/yield_budget.hpp"

namespace lc::runtime {

namespace {

using namespace std::chrono_literals;

// Other programs may want the core even if this job does not.
constexpr Duration kSpinBeforeYielding = 20us;
// Once that is spent, the thread sleeps instead. It then has the core as soon as it is woken.
thread_local YieldBudget yield_budget;

}  // namespace

cpu_set_t cpus_of(const bootstrap::BusinessCard& card) {
  cpu_set_t cpus{};
  if (card.cpus.size() == sizeof cpus) {
    std::memcpy(&cpus, card.cpus.data(), sizeof cpus);
  } else {
    ::sched_getaffinity(card.pid, sizeof cpus, &cpus);
  }
  return cpus;
}

CoreBudget CoreBudget::of(const bootstrap::Roster& roster) {
  const uint32_t own_node = roster.node_of[roster.self];
  CoreBudget core_budget;
  cpu_set_t machine_cpus{};
  std::set<uint32_t> nodes;
  int ranks = 0;
  for (JobRank rank = 0; rank < roster.cards.size(); ++rank) {
    const uint32_t node = roster.node_of[rank];
    if (roster.hosts[node] != roster.hosts[own_node]) continue;
    ++ranks;
    nodes.insert(node);
    const cpu_set_t cpus = cpus_of(roster.cards[rank]);
    CPU_OR(&machine_cpus, &machine_cpus, &cpus);
    if (node == own_node) CPU_OR(&core_budget.node_cpus, &core_budget.node_cpus, &cpus);
  }
  const int cores = CPU_COUNT(&machine_cpus);
  const int engines = roster.hosts.size() > 1 ? nodes.size() : 0;
  core_budget.own_core = ranks <= cores;
  core_budget.spare_cores = ranks + engines <= cores;
  core_budget.ranks_to_a_core = ceil_div(ranks, std::max(cores, 1));
  core_budget.node_cores = std::max<int>(1, cores / nodes.size());
  return core_budget;
}

bool Spinner::has_waited_long(Time now) const {
  return own_core_ && now - std::min(idle_since_, now) >= kSpinBeforeYielding;
}

bool Spinner::goes_on(Time now) {
  idle_since_ = std::min(idle_since_, now);
  return now - idle_since_ <= spin_time_;
}

bool Spinner::spin(Time now) {
  if (!goes_on(now)) return false;
  if (own_core_ && !has_waited_long(now)) {
    relax();
    return true;
  }
  if (own_core_ && !yield_budget.allows(now)) return now - idle_since_ < least_time_;
  const Time start = own_core_ ? monotonic_now() : now;
  ::sched_yield();
  if (own_core_) yield_budget.note(start, monotonic_now() - start);
  return true;
}

}  // namespace lc::runtime
