#include "runtime/io_thread.hpp"

#include "base/clock.hpp"
#include "engine/rules.hpp"

namespace lc::runtime {

IoThread::IoThread(Engine& engine, JobRank self, std::shared_ptr<shm::LocalProcess> lender,
                   std::optional<cpu_set_t> free_cpus)
    : engine_(engine), self_(self), lender_(std::move(lender)), free_cpus_(free_cpus) {
  thread_.start("lc-io", [this] { run(); });
}

IoThread::~IoThread() {
  stopping_ = true;
  lender_->core_loan().borrowers().wake();
  thread_.join();
}

void IoThread::run() {
  if (free_cpus_) ::sched_setaffinity(0, sizeof(cpu_set_t), &*free_cpus_);
  while (!stopping_) {
    lender_->core_loan().borrowers().sleep_unless([&] { return stopping_ || lent_cpu(); },
                                                  std::chrono::hours(1));
    if (lent_cpu()) work_while_lent();
  }
}

void IoThread::work_while_lent() {
  engine_.begin_io();
  Time busy_at = monotonic_now();
  while (const std::optional<int> cpu = lent_cpu()) {
    move_to(*cpu);
    const Time now = monotonic_now();
    if (work(now)) {
      busy_at = monotonic_now();
      lender_->core_loan().note_work(busy_at - now);
    }
    // A rank that has been killed or paused does not end its offer.
    if (now - busy_at > engine::spin_time(/*has_own_core=*/true)) lender_->core_loan().cancel();
    ::sched_yield();
  }
  engine_.end_io();
}

bool IoThread::work(Time now) {
  if (engine_.is_driver()) return engine_.take_turn(now) || engine_.run_io();
  const bool ran = engine_.run_io();
  if (ran) now = monotonic_now();
  return (engine_.is_unattended(now) && engine_.take_turn(now)) || ran;
}

std::optional<int> IoThread::lent_cpu() const {
  return stopping_ ? std::nullopt : lender_->core_loan().cpu_for(self_);
}

void IoThread::move_to(int cpu) {
  if (free_cpus_ || std::exchange(cpu_, cpu) == cpu) return;
  cpu_set_t only{};
  CPU_SET(cpu, &only);
  ::sched_setaffinity(0, sizeof only, &only);
}

}  // namespace lc::runtime
