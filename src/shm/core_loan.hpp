#pragma once

#include <optional>

#include "base/yield_budget.hpp"
#include "shm/wait_queue.hpp"

namespace lc::shm {

// How a waiting rank offers the core that it runs on to the I/O thread of an engine, which is in
// another process. It is only a hint: either side may end it, and nothing waits for it. Lives in
// shared memory, and is zero at first.
class alignas(kCacheLineBytes) CoreLoan {
 public:
  enum class Lent : uint8_t { kNo, kInVain, kUsed };

  // For the rank. Each call yields the core: `end` does so that the thread goes to sleep now, and
  // not while the program computes. An engine is known by its process.
  Lent lend_for_a_turn(JobRank engine);
  void end();

  // For the I/O thread, which sleeps among the `borrowers` between offers.
  std::optional<int> cpu_for(JobRank engine) const;
  void note_work(Duration time) { worked_ns_ += time.count(); }
  void cancel() { offer_ = 0; }
  WaitQueue& borrowers() { return borrowers_; }

 private:
  std::atomic<uint64_t> offer_;  // The engine, and below it the CPU plus one.
  std::atomic<int64_t> worked_ns_;
  std::atomic<YieldBudget> budget_;
  WaitQueue borrowers_;
};

}  // namespace lc::shm
