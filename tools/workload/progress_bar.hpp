#pragma once

#include "base/types.hpp"

namespace lc::workload {

// On standard error. Redrawn in place on a terminal; in a log, a new line every few seconds.
class ProgressBar {
 public:
  explicit ProgressBar(uint64_t steps);
  ~ProgressBar();
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;

  // Costs nothing unless it is time to draw.
  void update(uint64_t steps_done, Time now);

 private:
  const uint64_t steps_;
  const bool on_terminal_;
  const Time start_;
  Time last_drawn_;
};

}  // namespace lc::workload
