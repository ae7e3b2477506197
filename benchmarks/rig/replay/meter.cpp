#include "rig/replay/meter.hpp"

#include <algorithm>
#include <thread>

#include "base/clock.hpp"

namespace lc::replay {

namespace {
// As in fit.py.
constexpr double kInterruptedNs = 50'000;
}  // namespace

Meter::Meter() {
  const Time first = monotonic_now();
  const uint64_t first_ticks = rig::fenced_ticks();
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  tick_ns_ = 1.0 * (monotonic_now() - first).count() / (rig::fenced_ticks() - first_ticks);
  // The counter moves in steps, so this takes means.
  constexpr int kReads = 100;
  empty_ticks_ = INT32_MAX;
  for (int round = 0; round < 100; ++round) {
    const uint64_t start = rig::fenced_ticks();
    uint64_t end = 0;
    for (int read = 0; read < kReads; ++read) end = rig::fenced_ticks();
    empty_ticks_ = std::min(empty_ticks_, 1.0 * (end - start) / kReads);
  }
}

void Meter::add(Job job, double ns, double count) {
  if (tally == nullptr) return;
  if (ns > kInterruptedNs * (job >= Job::kFoldPass ? 4 : 1)) {
    ++tally->interrupted;
  } else {
    (*tally)[job].ns += ns;
    (*tally)[job].count += count;
  }
}

void Meter::end_pass(const sum::TimedWork& work) {
  const uint64_t ticks = rig::fenced_ticks() - pass_start_;
  const bool is_pass = work.bytes >= kLeastPassBytes;
  left_out_ += empty_ticks_ + (is_pass ? ticks : empty_ticks_);
  if (!is_pass) return;
  pass_bytes_ = work.bytes;
  add(work.kind == sum::TimedWork::kFold   ? Job::kFoldPass
      : work.kind == sum::TimedWork::kSum  ? Job::kSumPass
      : work.kind == sum::TimedWork::kSeal ? Job::kSealPass
                                           : Job::kTakePass,
      (ticks - empty_ticks_) * tick_ns_);
}

Meter& meter() {
  static Meter the_meter;
  return the_meter;
}

}  // namespace lc::replay

void lc_work_begins() { lc::replay::meter().begin_pass(); }
void lc_work_ends(const lc::sum::TimedWork* work) { lc::replay::meter().end_pass(*work); }
