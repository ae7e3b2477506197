#pragma once

// Lets a preloaded library (benchmarks/rig) time the passes over payloads and the ranks' other
// work, for the simulator to charge. Timers may nest, and each counts only the time that no inner
// one has. What is timed during an engine's turn is charged to engines, and the rest to ranks.

#include "sum/reduction.hpp"

namespace lc::sum {

struct TimedWork {
  enum Kind : uint8_t {
    kLook,  // A waiting rank has found nothing to do.
    kCall,  // It posts or finishes an operation of its own.
    kHelp,  // It claims and publishes one piece of work for its node.
    // The rest are charged for their bytes. Checks that are fused into the next three count too.
    kFold,
    kSum,
    kHaloCopy,  // Between the program's buffers and shared memory.
    kSeal,      // A payload is hashed, to be sent, and perhaps streamed to its place.
    kTake,      // A payload is copied out of its slot, and verified.
    // Only the time sheet (tools/bench/time_sheet.hpp) counts these apart from the work around.
    kStage,    // A private input is copied to shared memory.
    kPut,      // A payload is copied to its place, without a seal.
    kVerify,   // A body from a socket is hashed.
    kCopyOut,  // A result is copied to the program's buffer.
  };

  Kind kind;
  uint64_t bytes = 0;  // For a sum, those of the output.
  // Only for a sum.
  size_t count = 0;
  std::span<const Operand> operands;
  Form out_form = Form::kRaw;
  bool exact = true;
};

}  // namespace lc::sum

// Null, unless such a library defines them.
extern "C" {
[[gnu::weak, gnu::visibility("default")]] void lc_work_begins();
[[gnu::weak, gnu::visibility("default")]] void lc_work_ends(const lc::sum::TimedWork* work);
}

namespace lc::sum {

class WorkTimer {
 public:
  explicit WorkTimer(TimedWork::Kind kind, uint64_t bytes = 0) : work_{kind, bytes} {
    if (lc_work_begins != nullptr) lc_work_begins();
  }
  WorkTimer(const WorkTimer&) = delete;
  ~WorkTimer() {
    if (lc_work_ends != nullptr) lc_work_ends(&work_);
  }

  // For work whose kind is known only at the end. Returns `happened`.
  bool note(TimedWork::Kind kind, bool happened) {
    if (happened) work_.kind = kind;
    return happened;
  }
  // What `combine` was given, and has returned. The operands must outlive the timer.
  void note_sum(Reduction reduction, size_t count, std::span<const Operand> operands, Form out_form,
                std::optional<size_t> out_bytes) {
    work_ = {work_.kind, out_bytes.value_or(0), count, operands, out_form, reduction.exact};
  }

 private:
  TimedWork work_;
};

}  // namespace lc::sum
