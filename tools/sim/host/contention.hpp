#pragma once

// The words of a node's memory that many ranks update. Each serves one core at a time.
//
// Our own costs are measured on a node of eight ranks, and so include the contention there. This is
// charged on top of them on larger nodes. benchmarks/rig/contention.cpp measures an update.

#include "engine/teams.hpp"
#include "sim/machine.hpp"

namespace lc::sim {

class Contention {
 public:
  enum class Word : uint8_t { kTickets, kFolds, kTasks, kTakes, kOfTeam };

  Contention(const HostFigures& host, uint32_t local_ranks)
      : update_(std::min(local_ranks, host.cores) > kMeasuredRanks ? host.contended_update
                                                                   : Duration(0)),
        local_ranks_(local_ranks) {}

  // How long a rank waits for the word. It then holds it for so many `updates`, its own and those
  // of the ranks that race it in vain. `number` is that of an engine or a team.
  Duration wait_for(Word word, uint32_t number, Time now, uint32_t updates = 1) {
    if (update_ == Duration(0)) return {};
    if (number >= free_at_.size()) free_at_.resize(number + 1);
    Time& free_at = free_at_[number][static_cast<size_t>(word)];
    const Time start = std::max(free_at, now);
    free_at = start + updates * update_;
    return start - now;
  }
  // A fold reads every rank's entry, which that rank has just written.
  Duration reading_entries() const {
    return (local_ranks_ - std::min(local_ranks_, kMeasuredRanks)) * update_;
  }

 private:
  static constexpr uint32_t kMeasuredRanks = 8;

  Duration update_;
  uint32_t local_ranks_;
  std::vector<std::array<Time, static_cast<size_t>(Word::kOfTeam) + 1>> free_at_;
};

}  // namespace lc::sim
