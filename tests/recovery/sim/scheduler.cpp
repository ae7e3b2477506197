#include "recovery/sim/scheduler.hpp"

#include <algorithm>
#include <utility>

namespace lc::faultsim {

void Scheduler::at(Time when, Action action) { at(when, kWorld, std::move(action)); }

void Scheduler::at(Time when, Rank process, Action action) {
  events_.push_back({std::max(when, now_), next_order_++, process, std::move(action)});
  std::ranges::push_heap(events_, std::greater{});
}

void Scheduler::run(Time limit) {
  limit_ = limit;
  run_until([] { return kNever; });
}

void Scheduler::run_until(const std::function<Time()>& end) {
  while (!over_) {
    if (end() <= limit_ && (events_.empty() || end() <= events_.front().at)) {
      now_ = std::max(now_, end());
      return;
    }
    over_ = events_.empty() || alive_ == 0 || events_.front().at > limit_;
    if (over_) return;
    std::ranges::pop_heap(events_, std::greater{});
    Event event = std::move(events_.back());
    events_.pop_back();
    now_ = event.at;
    const Time runs_at = event.process == kWorld ? now_ : processes_[event.process].paused_until;
    if (runs_at <= now_) {
      event.action();
    } else if (runs_at != kNever) {
      at(runs_at, event.process, std::move(event.action));
    }
  }
}

void Scheduler::pause(Rank process, Time until) {
  processes_[process].paused_until = std::max(processes_[process].paused_until, until);
}

void Scheduler::end(Rank process) {
  alive_ -= ended(process) ? 0 : 1;
  pause(process, kNever);
}

bool Scheduler::set_trap(Rank process, uint32_t points, Action strike) {
  if (trap_.strike || inside_) return false;
  trap_ = {process, points, std::move(strike)};
  return true;
}

void Scheduler::spring_trap() {
  if (trap_.strike) std::exchange(trap_, {}).strike();
}

void Scheduler::point(Rank process) {
  if (trap_.process != process || --trap_.points > 0) return;
  inside_ = stopped_inside_ = true;
  spring_trap();
  run_until([&] { return processes_[process].paused_until; });
  inside_ = false;
}

}  // namespace lc::faultsim
