#pragma once

// Folds vectors on some cores for as long as it lives, as a node's ranks would. The rig's cores are
// virtual, and two of them may be one real core, so a fold takes nearly twice as long among busy
// neighbours as alone. The model must be given the first figure.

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

  // The bytes a nanosecond of a core's memcpy, with which the model's folds would take as long as
  // these have since the last call.
  double take_copy_rate();

 private:
  void fold_until(const std::stop_token& stop);

  std::latch all_ready_;
  std::atomic<double> modelled_bytes_ = 0;
  std::atomic<double> taken_ns_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace lc::rig
