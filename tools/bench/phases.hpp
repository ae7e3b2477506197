#pragma once

// When one rank passed each point of every step, for `bench --phases`. The times are those of the
// wall clock, so that they can be laid beside other machines' and beside what the machine did.

#include <array>
#include <filesystem>
#include <vector>

#include "base/types.hpp"

namespace lc::bench {

enum class Phase : uint8_t {
  kArrived,  // It has computed, and begins the exchange.
  kPosted,   // All calls have been begun, and private inputs read.
  kHalo,
  kScalar,
  kVector,  // The step has ended.
};

class PhaseLog {
 public:
  // `turns` counts the warm-up too.
  PhaseLog(uint64_t turns, uint32_t warmup_steps);

  void note(Phase phase);
  // A phase that the library did not report is left empty.
  void write(const std::filesystem::path& file) const;

 private:
  struct Turn {
    std::array<Duration, 5> since_epoch{};
    Duration cpu_at_arrival{};
    Duration cpu_at_end{};
  };

  std::vector<Turn> turns_;
  size_t ended_ = 0;
  uint32_t warmup_steps_;
};

}  // namespace lc::bench
