// With RIG_WORK set, times this process's work (sum/work_timer.hpp), and writes it to that file as
// the process ends. A row has the time without that of inner timers, and the *nominal* bytes: those
// of the payload, or for a sum as many as memcpy moves in the time that the kernels' model gives.
// Now and then a thread also times the reference copy.

#include <x86intrin.h>

#include <fstream>
#include <mutex>
#include <optional>

#include "rig/reference_copy.hpp"
#include "rig/setup.hpp"
#include "rig/turn_log.hpp"
#include "sim/host/costs.hpp"
#include "sum/work_timer.hpp"

namespace lc::rig {
namespace {

using sum::TimedWork;

constexpr auto kKindNames = std::to_array<std::string_view>(
    {"look", "call", "help", "fold", "sum", "halo", "seal", "take"});
static_assert(kKindNames.size() == TimedWork::kTake + 1);

constexpr size_t kMostRows = 1 << 18;

class WorkLog {
 public:
  WorkLog() {
    if (!enabled) return;
    rows_.reserve(kMostRows);
    reference_.emplace();
  }
  ~WorkLog() {
    if (!rows_.empty()) write();
  }

  void add(const TimedWork& work, uint64_t end_ticks, uint64_t ticks) {
    Row row{work.kind, is_in_turn(), end_ticks, ticks, 1.0 * work.bytes};
    if (work.count > 0) describe_sum(work, row);
    const std::lock_guard lock(mutex_);
    if (reference_ && work.bytes > 0 && seen_[work.kind]++ % ReferenceCopy::kPassesPerCopy == 0)
      row.memcpy_ticks = reference_->time_ticks();
    if (rows_.size() < kMostRows) rows_.push_back(row);
  }

  const bool enabled = !setup().work_path.empty();

 private:
  struct Row {
    TimedWork::Kind kind;
    bool in_turn;
    uint64_t end_ticks;
    uint64_t ticks;
    double nominal_bytes;
    double fixed_ns = 0;  // What the simulator charges for a sum, whatever its length.
    uint64_t memcpy_ticks = 0;
  };

  static void describe_sum(const TimedWork& work, Row& row) {
    sim::OperandSizes operands;
    for (const sum::Operand& operand : work.operands)
      operands.add(operand.form, operand.bytes.size());
    sim::OperandSizes output;
    output.add(work.out_form, work.bytes);
    const kernel_costs::Call call = sim::call_of(work.count, operands, output, work.exact);
    const auto kernels = kernel_costs::recorded_costs(workload::DataKind::kForces);
    row.nominal_bytes = kernels.copies(call) * work.count * sizeof(double);
    row.fixed_ns = kernels.fixed_ns(call);
  }

  void write() const {
    const double tick_ns = ns_per_tick();
    std::ofstream file(setup().work_path);
    file << "kind,in_turn,end_ticks,ns,nominal_bytes,memcpy_byte_ns\n";
    for (const Row& row : rows_) {
      file << kKindNames[row.kind] << ',' << row.in_turn << ',' << row.end_ticks << ','
           << row.ticks * tick_ns - row.fixed_ns << ',' << row.nominal_bytes << ','
           << row.memcpy_ticks * tick_ns / ReferenceCopy::kBytes << '\n';
    }
  }

  std::mutex mutex_;
  std::vector<Row> rows_;
  std::array<uint32_t, kKindNames.size()> seen_{};
  std::optional<ReferenceCopy> reference_;
};

struct OpenTimer {
  uint64_t start_ticks;
  uint64_t inner_ticks;
};

WorkLog work_log;
[[gnu::tls_model("initial-exec")]] thread_local std::array<OpenTimer, 8> open_timers;
[[gnu::tls_model("initial-exec")]] thread_local size_t depth = 0;

void end_timer(const TimedWork& work) {
  const OpenTimer timer = open_timers[--depth];
  if (work.kind == TimedWork::kLook || work.kind > TimedWork::kTake) return;
  const uint64_t end = fenced_ticks();
  const uint64_t own_ticks = end - timer.start_ticks - timer.inner_ticks;
  work_log.add(work, end, own_ticks);
  const uint64_t logging_ticks = fenced_ticks() - end;
  if (depth > 0) open_timers[depth - 1].inner_ticks += end - timer.start_ticks + logging_ticks;
  if (is_in_turn()) take_out_of_turn(work.bytes, own_ticks, logging_ticks);
}

}  // namespace
}  // namespace lc::rig

void lc_work_begins() {
  if (!lc::rig::work_log.enabled) return;
  _mm_lfence();
  lc::rig::open_timers.at(lc::rig::depth++) = {__rdtsc(), 0};
}

void lc_work_ends(const lc::sum::TimedWork* work) {
  if (lc::rig::work_log.enabled) lc::rig::end_timer(*work);
}
