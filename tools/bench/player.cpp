#include "bench/player.hpp"

#include <sys/prctl.h>

#include <thread>

#include "base/clock.hpp"
#include "bench/fixed_work.hpp"
#include "bench/usage.hpp"
#include "workload/neighbour_grid.hpp"
#include "workload/progress_bar.hpp"

namespace lc::bench {
namespace {

using namespace std::chrono_literals;
using workload::NeighbourGrid;
using workload::Workload;

// Checking stops this long before the deadline: enough for a last block and for the release.
constexpr Duration kCheckMargin = 20us;
// Where ranks share a core, optional checking may take this much of its compute time in all.
constexpr double kSharedCoreCheckShare = 0.25;

ExchangePlan plan_exchange(const Workload& workload, const BenchOptions& options, Rank rank,
                           std::span<std::byte> halo_memory, std::function<void()> work_on_part,
                           PhaseLog* phases) {
  ExchangePlan plan{.has_scalar = !options.sweep.enabled,
                    .vector_count = workload.vector_count(),
                    .order = options.play.order,
                    .buffers = options.play.buffers,
                    .completion = options.play.completion,
                    .parts = options.play.parts,
                    .work_on_part = std::move(work_on_part),
                    .phases = phases};
  if (workload.halo_bytes == 0) return plan;
  const NeighbourGrid grid(workload.ranks);
  const auto block = [&](size_t index) {
    return halo_memory.subspan(index * workload.halo_bytes, workload.halo_bytes);
  };
  for (size_t direction = 0; direction < NeighbourGrid::kDirections; ++direction) {
    plan.sends.push_back({grid.destination(rank, direction), block(2 * direction)});
    plan.receives.push_back({grid.source(rank, direction), block(2 * direction + 1)});
  }
  return plan;
}

// A *turn* is a step counted from the start of the warm-up.
class Player {
 public:
  Player(Collectives& job, const Placement& placement, const Workload& workload,
         const BenchOptions& options)
      : job_(job),
        placement_(placement),
        workload_(workload),
        options_(options),
        inputs_(workload),
        ring_(inputs_, job.rank()),
        halo_memory_(2 * NeighbourGrid::kDirections * workload.halo_bytes),
        phases_(options.phases_folder.empty()
                    ? nullptr
                    : std::make_unique<PhaseLog>(turns(), options.warmup_steps)),
        plan_(plan_exchange(
            workload, options, job.rank(), halo_memory_, [this] { work_on_part(); },
            phases_.get())),
        checker_(job, inputs_, plan_),
        exchange_(job.prepare(plan_)),
        seen_{.arrivals = std::vector<Time>(workload.steps),
              .ends = std::vector<Time>(workload.steps),
              .hashes = std::vector<StepHashes>(workload.steps)} {
    if (job.rank() == 0 && !options.sweep.enabled) progress_.emplace(turns());
  }

  Performance run() && {
    const Time origin = seen_.origin = agree_on_origin();
    while (turn_ < options_.warmup_steps) take_turn();
    seen_.start = turn_start_ - origin;
    const Duration cpu_before = cpu_time();
    for (uint32_t step = 0; step < workload_.steps; ++step) {
      seen_.arrivals[step] = take_turn() - origin;
      seen_.ends[step] = turn_start_ - origin;
    }
    seen_.cpu = cpu_time() - cpu_before;

    exchange_->confirm();
    job_.barrier();  // What follows must not take a core from a rank that is still being timed.
    seen_.peak_memory_bytes = peak_memory_bytes();
    check_previous_turn(kNever);
    seen_.checks = checker_.checks();
    seen_.phases = std::move(phases_);
    return std::move(seen_);
  }

 private:
  uint64_t turns() const { return uint64_t{options_.warmup_steps} + workload_.steps; }

  Time agree_on_origin() {
    const Time latest(job_.combined(monotonic_now().count(), Combine::kMax));
    turn_start_ = monotonic_now();
    return placement_.one_machine ? latest : turn_start_;
  }

  // Returns when the rank arrived, or would have if it had done the work on the parts first.
  Time take_turn() {
    const Time arrival =
        options_.play.compute() == workload::Compute::kWork ? do_work() : await_deadline();
    if (lc_begin_time_sheet != nullptr) lc_begin_time_sheet();
    if (phases_) phases_->note(Phase::kArrived);
    sums_ = exchange_->run(ring_.scalar(turn_));
    if (phases_) phases_->note(Phase::kVector);
    turn_start_ = monotonic_now();
    if (lc_end_time_sheet != nullptr && turn_ >= options_.warmup_steps)
      lc_end_time_sheet(&seen_.sheets.emplace_back());
    ++turn_;
    return arrival + workload_.compute - main_work();
  }

  Time await_deadline() {
    const Time deadline = turn_start_ + main_work() + lateness();
    write_and_check(deadline);
    return wait_until(deadline);
  }

  Duration main_work() const { return options_.play.main_work(workload_); }

  // Ranks that share a core share its compute time, so that they still finish when one alone would.
  Duration own_share_of(Duration work) const {
    return duration_cast<Duration>(work / std::max(1.0, placement_.ranks_per_core));
  }

  // Always work: a deadline this short would hide all that the engine's thread takes from it.
  void work_on_part() const { work_.run(own_share_of(options_.play.part_work(workload_))); }

  Time do_work() {
    const Duration before = thread_cpu_time();
    const Duration work = own_share_of(main_work()) + lateness();
    write_and_check(turn_start_ + work);
    return work_.run(work - (thread_cpu_time() - before));
  }

  void write_and_check(Time deadline) {
    write_inputs();
    if (progress_) progress_->update(turn_, turn_start_);
    if (turn_ > 0) check_previous_turn(when_to_stop_checking(deadline));
  }

  // The warm-up borrows the lateness of the workload's last steps.
  Duration lateness() const {
    const uint64_t turns_to_go = turns() - 1 - turn_;
    return workload_.lateness(workload_.steps - 1 - turns_to_go % workload_.steps, job_.rank());
  }

  void write_inputs() {
    ring_.write_vector(turn_, exchange_->input());
    for (size_t direction = 0; direction < plan_.sends.size(); ++direction) {
      inputs_.write_halo(job_.rank(), turn_, direction, plan_.sends[direction].bytes);
    }
  }

  Time when_to_stop_checking(Time deadline) const {
    const bool early_in_warmup = turn_ <= options_.warmup_steps / 2;
    if (options_.checking == Checking::kAll || early_in_warmup) return kNever;
    if (options_.checking == Checking::kDue) return Time::min();
    if (!placement_.shares_cores()) return deadline - kCheckMargin;
    const auto allowance = workload_.compute * kSharedCoreCheckShare / placement_.ranks_per_core;
    return std::min(deadline - kCheckMargin, monotonic_now() + duration_cast<Duration>(allowance));
  }

  void check_previous_turn(Time stop) {
    const uint64_t turn = turn_ - 1;
    const StepHashes hashes = checker_.check(turn, sums_, stop);
    if (turn >= options_.warmup_steps) seen_.hashes[turn - options_.warmup_steps] = hashes;
    exchange_->release();
  }

  Time wait_until(Time deadline) const {
    Time now = monotonic_now();
    for (; now < deadline; now = monotonic_now()) {
      if (placement_.shares_cores()) std::this_thread::sleep_for(deadline - now);
    }
    return now;
  }

  Collectives& job_;
  const Placement& placement_;
  const Workload& workload_;
  const BenchOptions& options_;
  const workload::Inputs inputs_;
  const workload::InputRing ring_;
  Bytes halo_memory_;
  std::unique_ptr<PhaseLog> phases_;
  const ExchangePlan plan_;
  Checker checker_;
  const std::unique_ptr<StepExchange> exchange_;
  const FixedWork work_;
  std::optional<workload::ProgressBar> progress_;

  uint64_t turn_ = 0;
  Time turn_start_{0};
  Sums sums_;  // Of the previous turn.
  Performance seen_;
};

}  // namespace

Performance play(Collectives& job, const Placement& placement, const Workload& workload,
                 const BenchOptions& options) {
  check(options.play, workload);
  prctl(PR_SET_TIMERSLACK, 1);  // By default every sleep may run 50 us over.
  return Player(job, placement, workload, options).run();
}

}  // namespace lc::bench
