#pragma once

// Folds vectors on some cores for as long as it lives, as a node's ranks would, and times the
// reference copy between the folds. The model multiplies a table's costs by that very copy, so no
// other figure will do for its cores.

#include <atomic>
#include <latch>
#include <span>
#include <thread>
#include <vector>

namespace lc::rig {

class FoldingLoad {
 public:
  // Returns once every core is folding.
  explicit FoldingLoad(std::span<const int> cores);

  // The reference copy's bytes a nanosecond since the last call.
  double take_copy_rate();

 private:
  void fold_until(const std::stop_token& stop);

  std::latch all_ready_;
  std::atomic<double> copied_bytes_ = 0;
  std::atomic<double> taken_ns_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace lc::rig
