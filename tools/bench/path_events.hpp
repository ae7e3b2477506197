#pragma once

// Reads one step back from the file that this process writes under LATECOMER_PATHS
// (shm/path_log.hpp), and pairs what the nodes sent with what they received.

#include "bench/collectives.hpp"
#include "record/record.hpp"

namespace lc::bench {

// Trivially copyable, so that ranks can exchange it as words.
struct PathEvent {
  Time at;
  Rank rank;
  NodeId node;
  NodeId peer;         // Of a message.
  uint32_t operation;  // Counts from the first that the step entered.
  uint32_t piece;
  uint32_t ranks;
  uint64_t bytes;
  std::array<char, 32> what;
};

// The events of the operations that this rank entered from `begin` to `end`, on its own clock as
// they are. None if it keeps no such file.
std::vector<PathEvent> read_path_events(Collectives& job, Time begin, Time end);

// Fills the messages and the work of `record`. The events count from the start of step 0.
void add_path_events(record::Record& record, const workload::Workload& workload,
                     std::vector<PathEvent> events);

}  // namespace lc::bench
