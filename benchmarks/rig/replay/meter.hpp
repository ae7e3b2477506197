#pragma once

// Times one rank's jobs. A job's *own* time runs from the start of the look that has found it to
// its end, without its passes over payloads (sum/work_timer.hpp) and without the timers' own cost.

#include "rig/reference_copy.hpp"
#include "sum/work_timer.hpp"

namespace lc::replay {

enum class Job : uint8_t {
  kReduce,
  kReduceControl,
  kForward,
  kTakeControl,
  kTakeAddend,
  kTakeResult,
  kPostControl,
  kPostAddend,
  kPostResult,
  kEnd,  // From here on as in tools/sim/scripts/row_costs.hpp.
  kClosingReport,
  kClosingSum,
  kClosingForward,
  kClosingFirstTake,
  kClosingTake,
  kClosingPost,
  kIdleLook,
  kRegistration,  // Only counted. A card would take tens of microseconds for each.
  kFoldPass,      // These four are the passes.
  kSumPass,
  kSealPass,
  kTakePass,
};
inline constexpr size_t kJobs = static_cast<size_t>(Job::kTakePass) + 1;

// Lives in shared memory.
struct alignas(2 * kCacheLineBytes) Tally {
  struct Sum {
    double ns;
    double count;
  };

  Sum& operator[](Job job) { return sums[static_cast<size_t>(job)]; }

  std::array<Sum, kJobs> sums;
  uint64_t interrupted;  // Jobs that lost their core, and are left out.
};

// One to a process.
class Meter {
 public:
  // Anything shorter is no pass over memory, and counts as its job's own time.
  static constexpr uint64_t kLeastPassBytes = 4096;

  Meter();

  void begin() {
    start_ = rig::fenced_ticks();
    left_out_ = empty_ticks_;
    pass_bytes_ = 0;
  }
  // Returns the own time since `begin`.
  double end() const { return (rig::fenced_ticks() - start_ - left_out_) * tick_ns_; }
  // Of the last pass since `begin`, or zero.
  uint64_t pass_bytes() const { return pass_bytes_; }
  void add(Job job, double ns, double count = 1);

  void begin_pass() { pass_start_ = rig::fenced_ticks(); }
  void end_pass(const sum::TimedWork& work);

  Tally* tally = nullptr;  // Null while nothing counts.

 private:
  double tick_ns_;
  double empty_ticks_;
  uint64_t start_ = 0;
  double left_out_ = 0;
  uint64_t pass_start_ = 0;
  uint64_t pass_bytes_ = 0;
};

Meter& meter();

}  // namespace lc::replay
