#pragma once

// What a node learns from a communicator's commits: its round trip, the plans of later operations,
// and the figures for `latecomer status`. Every node is given the same observations in the same
// order, so all choose alike without extra messages. Used by one thread at a time.

#include "protocol/core/late_threshold.hpp"
#include "protocol/plan/straggler_forecast.hpp"
#include "protocol/stats/comm_stats.hpp"

namespace lc::protocol {

class Learner {
 public:
  Learner(const Layout& layout, Ledger& ledger, const Tuning& tuning, Algorithm algorithm,
          std::optional<Duration> forced_threshold = std::nullopt);

  // For one that is given every operation of the node, in order, after its commit and before any
  // local rank may enter the operation a window later. It does all of the next three.
  void follow(Seq seq, const Operation& operation, CommStats& stats);

  // What has been learned so far then plans the operation a window after `seq`.
  void record_choices(Seq seq) const {
    ledger_.record_shapes(seq, selector_.shapes(), forecast_.stragglers());
  }
  void learn(const Operation& operation, const Observation& seen);
  void keep_stats(const Operation& operation, const Observation& seen, CommStats& stats) const;

  Duration late_threshold() const { return late_threshold_.get(); }

 private:
  const Layout& layout_;
  Ledger& ledger_;
  Algorithm algorithm_;
  Scripted scripted_;
  Duration call_age_{0};  // From the entry of its first operation to that of its latest.
  LateThreshold late_threshold_;
  StragglerForecast forecast_;
  Selector selector_;
};

}  // namespace lc::protocol
