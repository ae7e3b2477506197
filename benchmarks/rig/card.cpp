#include "rig/card.hpp"

#include <sched.h>

#include "base/cache.hpp"
#include "base/check.hpp"
#include "rig/setup.hpp"

namespace lc::rig {

void Card::poll() {
  if (!threads_.empty()) return;
  const std::span<const int> all = setup().card_cores;
  const size_t each = setup().in_slow_motion() ? all.size() : 1;
  for (size_t first = 0; first < all.size(); first += each) {
    threads_.emplace_back([this, cores = all.subspan(first, each)](const std::stop_token& stop) {
      run(cores, stop);
    });
  }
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

void Card::run(std::span<const int> cores, const std::stop_token& stop) {
  cpu_set_t set{};
  for (const int core : cores) CPU_SET(core, &set);
  LC_CHECK(::sched_setaffinity(0, sizeof set, &set) == 0);
  ::pthread_setname_np(::pthread_self(), "rig-card");
  while (!stop.stop_requested()) {
    if (carry_next()) continue;
    // In slow motion a card shares its core, and has time to spare.
    setup().in_slow_motion() ? std::this_thread::sleep_for(std::chrono::microseconds(50)) : relax();
  }
}

}  // namespace lc::rig
