#pragma once

// Who serves the link while a rank copies a long input. Its first pieces can leave long before that
// ends, so usually the engine's thread does. But over a fast TCP link that is much work, and with a
// rank on every core the thread would take it all from one rank, for whose input every fold waits.
// There the ranks take a *break* after each piece instead, to drive the engine or lend their cores.
// The one that is furthest behind takes none, and nor does a node's only rank.

#include "runtime/group.hpp"
#include "runtime/process.hpp"

namespace lc::runtime {

// engine::lends_cores, for this rank.
bool lends_cores(const Process& process, const Group& group, uint64_t bytes_in_flight);
// Null if the link has enough cores without this rank's.
shm::CoreLoan* loan_of_core(const Group& group);

class StagingBreaks {
 public:
  StagingBreaks(Process& process, const Group& group, Seq seq, uint32_t ticket, uint64_t bytes);
  StagingBreaks(const StagingBreaks&) = delete;
  ~StagingBreaks();

  // Once the rank has published that it has `passed` so many pieces.
  void take(uint32_t passed);

 private:
  bool is_furthest_behind(uint32_t passed) const;

  const Group& group_;
  Seq seq_;
  uint32_t ticket_;
  ProgressEngine* driven_ = nullptr;
  shm::CoreLoan* loan_ = nullptr;
};

}  // namespace lc::runtime
