#pragma once

// What happened in a run, real or simulated, in enough detail to draw it. README.md describes the
// file. Times are microseconds from the start of step 0. A writer leaves a table empty if it cannot
// know what belongs there.

#include <filesystem>
#include <span>

#include "workload/summary.hpp"

namespace lc::record {

struct StepRow {
  double median_arrival_us;
  double last_arrival_us;
  Rank last_rank;
  double end_us;  // When the last rank had every result.

  bool operator==(const StepRow&) const = default;
};

// Over the whole run. A rank is late by the time from a step's median arrival to its own.
struct RankRow {
  NodeId node;
  uint32_t times_last = 0;
  double total_late_us = 0;
  double worst_late_us = 0;

  bool operator==(const RankRow&) const = default;
};

// A node that others worked for, as `latecomer status` lists it. The warm-up counts too.
struct RelievedRow {
  NodeId node;
  std::string reason;
  uint64_t operations;
  double slowdown;  // 0 for a late node.

  bool operator==(const RelievedRow&) const = default;
};

// ---- The rest is about one chosen step ----

struct ArrivalRow {
  double arrival_us;
  double end_us;

  bool operator==(const ArrivalRow&) const = default;
};

struct MessageRow {
  std::string call;   // halo, scalar or vector.
  uint32_t part;      // Which of the call's operations.
  std::string topic;  // protocol::topic_name, or "result_for_substitute".
  NodeId from;
  NodeId to;
  uint32_t piece;
  uint32_t ranks;  // Whose inputs it holds; 0 if it is neither a contribution nor a report.
  uint64_t bytes;
  double sent_us;
  double received_us;
  double queued_us;  // In switches.

  bool operator==(const MessageRow&) const = default;
};

struct WorkRow {
  std::string call;
  uint32_t part;
  std::string what;  // fold_early, fold_final, sum, post, copy_in, copy_out or return.
  NodeId node;
  int64_t rank;  // -1 for the engine.
  uint32_t piece;
  double start_us;
  double end_us;

  bool operator==(const WorkRow&) const = default;
};

// A stretch of the critical path. The first starts at the last arrival.
struct PathRow {
  std::string stage;
  NodeId node;
  double end_us;

  bool operator==(const PathRow&) const = default;
};

// One node's link at one moment.
struct LinkRow {
  NodeId node;
  double at_us;
  double queue_us;     // What a packet for the node would wait in the switch.
  double burst_share;  // Of the link, taken by other traffic.
  uint64_t backlog_bytes;
  uint64_t window_bytes;  // The backlog at which its payloads wait; 0 if they never do.

  bool operator==(const LinkRow&) const = default;
};

struct Record {
  workload::Summary summary;   // As --json prints it.
  std::vector<StepRow> steps;  // By step.
  std::vector<RankRow> ranks;  // By rank.
  std::vector<RelievedRow> relieved;

  uint32_t chosen_step = 0;
  std::vector<ArrivalRow> arrivals;  // By rank.
  std::vector<MessageRow> messages;
  std::vector<WorkRow> work;
  std::vector<PathRow> path;
  std::vector<LinkRow> links;

  bool operator==(const Record&) const = default;
};

// Of a folder from LATECOMER_TRACE, which knows only how long each rank computed. So here a step
// ends with its last arrival. Its summary has `recording` set, and no times.
Record record_of_recording(const std::filesystem::path& folder);

// Adds the next step, given each rank's times in it. `ranks` and `chosen_step` must be set.
void add_step(Record& record, std::span<const Time> arrivals, std::span<const Time> ends);

// Both throw lc::Error naming the file.
void write_record(const Record& record, const std::filesystem::path& path);
Record read_record(const std::filesystem::path& path);

}  // namespace lc::record
