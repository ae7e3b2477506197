#pragma once

// Lets MPI programs start under our launcher, by serving them PMI-1. A barrier is a round of the
// launchers' AllgatherTree, in which each rank's record holds the keys that it has put since the
// last one. So every launcher has every key, and answers each of the many gets by itself.

#include <set>
#include <unordered_map>

#include "bootstrap/allgather_tree.hpp"
#include "bootstrap/pmi_wire.hpp"

namespace lc::launch {

class PmiServer {
 public:
  PmiServer(bootstrap::AllgatherTree& allgather, uint64_t job,
            std::span<const bootstrap::NodeRun> nodes);

  void add_rank(JobRank rank, Fd socket);

  // Call `service` whenever this is readable, and after anything has happened to the AllgatherTree.
  int fd() const { return watcher_.fd(); }
  void service();

  // Whether the rank has begun a session and not ended it: its peers will then wait for it.
  bool in_session(JobRank rank) const { return sessions_.contains(rank); }
  bool any_in_session() const { return !sessions_.empty(); }

 private:
  struct Entry {
    std::string key;
    std::string value;

    auto fields() { return std::tie(key, value); }
  };

  struct Client {
    JobRank rank;
    bootstrap::PmiSocket socket;
    std::vector<Entry> fresh;  // Put since the last barrier.
    bool in_barrier = false;
  };

  std::optional<std::string> answer(Client& client, const bootstrap::PmiLine& request);
  std::string look_up(const std::string& key) const;
  void end_barrier(const bootstrap::Table& table);

  bootstrap::AllgatherTree& allgather_;
  uint64_t job_;  // Names the store, and MPICH takes that name for the job's identity.
  uint32_t ranks_;
  bootstrap::ChangeWatcher watcher_;
  std::map<int, Client> clients_;  // By descriptor.
  std::set<JobRank> sessions_;
  bool barrier_begun_ = false;
  std::unordered_map<std::string, std::string> store_;
};

}  // namespace lc::launch
