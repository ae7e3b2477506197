#include "launch/survey.hpp"

#include <algorithm>
#include <ctime>

namespace lc::launch {

void Survey::handle_timers(Time now) {
  using namespace std::chrono_literals;
  if (now < due_at_) return;
  const std::clock_t began_at = std::clock();
  for (const auto& [pid, rank] : running_) {
    std::vector<pid_t> processes = {pid};
    for (size_t i = 0; i < processes.size(); ++i)
      std::ranges::copy(children_of(processes[i]), std::back_inserter(processes));
    observe_(rank, processes);
  }
  const Duration cost = (std::clock() - began_at) * (Duration(1s) / CLOCKS_PER_SEC);
  period_ = std::min(2 * period_, std::max<Duration>(250ms, 1000 * cost));
  due_at_ = now + period_;
}

}  // namespace lc::launch
