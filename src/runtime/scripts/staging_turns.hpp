#pragma once

// What a rank does for its node's scripts between the pieces that it stages.
//
// It plays a row after each presum, and while it waits for its ring. Usually the engine's thread
// then sends the outcome. But with a rank on every core and a fast TCP link, that thread would take
// its time from a rank for whose input every fold waits. There the rank sends by itself, and keeps
// the thread away. What comes meanwhile stays in the sockets: no sum needs it before the folds.

#include "runtime/group.hpp"
#include "runtime/process.hpp"

namespace lc::runtime {

bool sends_while_staging(const Process& process, const Group& group,
                         const protocol::Operation& operation);

class StagingTurns {
 public:
  StagingTurns(Process& process, const Group& group, const protocol::Operation& operation);
  StagingTurns(const StagingTurns&) = delete;
  ~StagingTurns();

  // One row, if any is ready. Returns whether anything happened.
  bool play(Time now);
  // After each piece.
  void serve_link();

 private:
  ProgressEngine& engine_;
  const bool sends_;
  const bool reads_;  // The earlier parts of a longer vector must move on.
};

}  // namespace lc::runtime
