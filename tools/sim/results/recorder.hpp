#pragma once

// Writes down a run as it goes: every step's arrivals, and everything about one step.

#include <map>
#include <mutex>

#include "protocol/core/message.hpp"
#include "protocol/stats/comm_stats.hpp"
#include "record/record.hpp"
#include "sim/network/fabric.hpp"
#include "sim/node/program.hpp"
#include "sim/scenario.hpp"

namespace lc::sim {

class Recorder {
 public:
  Recorder(const Scenario& scenario, const protocol::Layout& layout, const Program& program,
           uint32_t chosen_step);

  void note_arrival(uint32_t step, Rank rank, Time now) { open_step(step).arrivals[rank] = now; }
  void note_finish(uint32_t step, Rank rank, Time now) { open_step(step).ends[rank] = now; }
  void close_step(std::span<const Leg> path);

  // These two may be called from several threads at once.
  void note_message(const Transfer& transfer, const protocol::Message& message, Time now);
  // `rank` is -1 for the engine.
  void note_work(Seq seq, std::string_view what, NodeId node, int64_t rank, uint32_t piece,
                 Time start, Time end);

  // Whether the chosen step is under way, and links are to be sampled at this time.
  bool wants_links(Time now) const;
  void note_links(Time now, std::vector<record::LinkRow> links);

  // For one node to keep.
  protocol::CommStats& stats() { return stats_; }

  record::Record take();

 private:
  struct OpenStep {
    std::vector<Time> arrivals;
    std::vector<Time> ends;
  };

  OpenStep& open_step(uint32_t step);
  bool is_chosen(Seq seq) const { return program_.step_of(seq) == chosen_turn_; }
  void keep_telling_links();
  void count_from_origin();

  const Program& program_;
  uint32_t warmup_steps_;
  uint32_t chosen_turn_;
  Time origin_{0};  // The end of the warm-up.
  protocol::CommStats stats_{};
  std::mutex rows_mutex_;
  record::Record record_;
  std::map<uint32_t, OpenStep> open_steps_;
  std::vector<std::vector<record::LinkRow>> samples_;  // Each has every node.
  Duration sample_interval_;
  Time sample_due_{0};
};

}  // namespace lc::sim
