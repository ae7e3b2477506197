#include "workload/progress_bar.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include "base/clock.hpp"

namespace lc::workload {

using namespace std::chrono_literals;

constexpr const char* kEraseLine = "\r\033[K";

ProgressBar::ProgressBar(uint64_t steps)
    : steps_(steps),
      on_terminal_(isatty(STDERR_FILENO) != 0),
      start_(monotonic_now()),
      last_drawn_(start_) {}

ProgressBar::~ProgressBar() {
  if (on_terminal_ && last_drawn_ != start_) std::fputs(kEraseLine, stderr);
}

void ProgressBar::update(uint64_t steps_done, Time now) {
  if (steps_done == 0 || now - last_drawn_ < (on_terminal_ ? 250ms : 2s)) return;
  last_drawn_ = now;
  constexpr size_t kWidth = 30;
  const double elapsed_s = std::chrono::duration<double>(now - start_).count();
  fmt::print(stderr, "{}[{:<{}}] step {} of {}, {:.0f} s left{}", on_terminal_ ? kEraseLine : "",
             std::string(kWidth * steps_done / steps_, '#'), kWidth, steps_done, steps_,
             elapsed_s * (steps_ - steps_done) / steps_done, on_terminal_ ? "" : "\n");
}

}  // namespace lc::workload
