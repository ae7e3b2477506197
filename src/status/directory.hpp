#pragma once

// What an outsider needs to make sense of a communicator's shared file: who the ranks are, and
// where the interesting fields lie. The node's lowest rank writes it once, into a range of its own.

#include <optional>
#include <string>

#include "shm/comm_memory.hpp"

namespace lc::status {

struct Directory {
  struct Head {
    uint64_t job;  // The same for all of a job's communicators.
    CommId comm;
    Time created;
    uint64_t job_ranks;
  };
  // Offsets in the file.
  struct Places {
    uint64_t ledger;
    uint64_t stats;
    uint64_t rank_states;
    std::array<uint64_t, protocol::kWindow> entries;  // By slot.
    std::array<uint64_t, protocol::kWindow> posts;    // The same, or zero if there are none.
  };
  struct Member {
    JobRank job_rank;
    NodeId node;
  };
  struct Local {
    Rank rank;
    int32_t pid;
  };

  Head head{};
  Places places{};
  std::vector<Member> members;     // By rank.
  std::vector<Local> locals;       // By local index.
  std::vector<std::string> hosts;  // By node.

  auto fields() { return std::tie(head, places, members, locals, hosts); }
};

// Works out the places itself.
void publish(Directory directory, shm::CommMemory& memory);
// Nothing if there is none, or if it is another version's.
std::optional<Directory> read_directory(int fd, uint32_t generation);

// A communicator that has been shrunk lives on in the next generation of its file. Earlier ones may
// have been freed.
uint32_t latest_generation(int fd);

}  // namespace lc::status
