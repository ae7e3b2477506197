#include "rig/card.hpp"

#include <sched.h>

#include "base/cache.hpp"
#include "base/check.hpp"
#include "rig/setup.hpp"

namespace lc::rig {

void Card::poll() {
  if (!threads_.empty()) return;
  for (const int core : setup().card_cores)
    threads_.emplace_back([this, core](const std::stop_token& stop) { run(core, stop); });
  while (threads_.empty() && carry_next()) continue;
}

bool Card::carry_next() {
  uint64_t number = inbox_.taken.load();
  if (!inbox_.holds(number)) return false;
  if (!inbox_.taken.compare_exchange_strong(number, number + 1)) return true;
  const Transfer& transfer = inbox_.at(number);
  if (transfer.kind != Transfer::Kind::kSend) transfer.copy_to(transfer.target);
  while (inbox_.carried.load() != number) relax();
  inbox_.carried.store(number + 1, std::memory_order_release);
  return true;
}

void Card::run(int core, const std::stop_token& stop) {
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  LC_CHECK(::sched_setaffinity(0, sizeof cores, &cores) == 0);
  ::pthread_setname_np(::pthread_self(), "rig-card");
  while (!stop.stop_requested()) {
    if (carry_next()) continue;
    // In slow motion a card shares its core, and has time to spare.
    setup().in_slow_motion() ? std::this_thread::sleep_for(std::chrono::microseconds(50)) : relax();
  }
}

}  // namespace lc::rig
