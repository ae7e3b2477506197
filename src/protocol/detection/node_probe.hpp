#pragma once

// Tells a lost node from a lost rank. Only one rank of a ring neighbour sends heartbeats here, so
// when it falls silent, the node's other ranks are probed too. If none has answered when the
// timeout ends, the whole node can be accused (see Accusations).
//
// A node probe that has begun goes on after the heartbeats have stopped for a recovery. It costs a
// paused rank's buffer only a few datagrams.

#include "protocol/detection/detector.hpp"
#include "protocol/recovery/membership.hpp"

namespace lc::protocol::recovery {

class NodeProbe {
 public:
  // `left` is how much longer the watched rank may stay silent, with nobody vouching for it.
  void note_silence(Duration left, const Timing& timing, Time now);
  // Sends the probes that are due, and returns when to call it again.
  Time advance(const Membership& member, NodeId node, Detector& detector, Time now);
  // Whether no rank has answered, in the probe's time and for `longer` after it.
  bool found_nobody(Duration longer, Time now) const {
    return state_ == State::kFoundNobody && now >= ends_at_ + longer;
  }

 private:
  enum class State : uint8_t { kIdle, kProbing, kAnswered, kFoundNobody };

  State state_ = State::kIdle;
  Time began_at_{};
  Time widens_at_{};  // To all ranks.
  Time ends_at_{};
};

}  // namespace lc::protocol::recovery
