#pragma once

// The state of one communicator, in the terms in which the user is told of it.

#include "status/node_view.hpp"

namespace lc::status {

struct Who {
  Rank rank;
  JobRank job_rank;
  std::string host;
  int pid = 0;                // Known only on this machine.
  bool waits_in_mpi = false;  // Likewise, and only of an absent rank.
};

struct RankScore {
  Who who;
  protocol::Score score;
};

struct HostScore {
  NodeId node;
  std::string host;
  protocol::Score score;
};

struct DamagedLink {
  NodeId from_node;
  std::string from_host;
  NodeId to_node;
  std::string to_host;
  uint64_t operations;
};

struct RelievedHost : protocol::RelievedNode {
  std::string host;
};

// The oldest operation that some rank has entered, and that has not ended. If there is none, the
// calls of MPI's own in which ranks wait under the shim: the absent are then those that wait in
// none.
struct Wait {
  std::string call;
  Duration so_far;
  std::vector<Who> absent;
  bool complete;  // No other rank is absent.
};

// How one rank has made its calls. A *long* sum is one that is worth overlapping.
struct CallPattern {
  uint64_t long_sums = 0;
  uint64_t long_sums_after_short_call = 0;  // Begun just after that had ended.
  Duration copying_in{0};                   // Of long sums' private inputs.
  Duration waited_elsewhere{0};             // See lc_note_wait.
};

struct CommReport {
  uint64_t job_ranks;
  CommId comm;
  uint32_t ranks;
  uint32_t nodes;
  int pid;  // Of the lowest rank on this machine.
  Duration age;
  Seq operations;
  bool failed;

  std::optional<Wait> wait;
  Duration since_last_entry;

  // Each list has the largest total first.
  Duration waited;
  std::vector<RankScore> late_ranks;
  std::vector<HostScore> late_hosts;
  std::vector<HostScore> queues;
  std::vector<DamagedLink> damaged_links;
  std::vector<RelievedHost> relieved;

  Duration late_threshold;
  std::vector<protocol::CommStats::Choice> choices;
  protocol::MechanismUses mechanism_uses{};  // On this machine.

  CallPattern calls;  // Known only in the summary at the end, and of the rank that prints it.
};

// `views` are of one communicator. There are several if the machine has been split into nodes.
CommReport make_report(std::span<const NodeView> views, Time now);

}  // namespace lc::status
