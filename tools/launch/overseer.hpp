#pragma once

// Whoever has started a launcher, and may send a spare to take its place: see hosts/head.hpp.

#include <functional>
#include <variant>

#include "bootstrap/rejoin_rendezvous.hpp"
#include "launch/exit_statuses.hpp"

namespace lc::launch {

// Before it has a place, in a job that restarts ranks: node 0 has begun or ceased to answer.
struct Calling {
  bool is_met = false;

  auto fields() { return std::tie(is_met); }
};

// It has its place, and has started or restarted a rank.
struct Started {
  uint32_t starts = 0;  // Of that rank, on all machines.

  auto fields() { return std::tie(starts); }
};

// One of them has failed and will not be restarted, or a signal ends the launcher.
struct Failed {
  FailureKind kind = FailureKind::kDeath;

  auto fields() { return std::tie(kind); }
};

// One of them has exited with 0, so the job can never be whole again.
struct Finished {
  bool is_withdrawn = false;  // A signal that ends the job may have reached that rank first.
  bool is_after_a_loss = false;

  auto fields() { return std::tie(is_withdrawn, is_after_a_loss); }
};

// They have all that they need for a new world.
struct Formed {
  uint64_t generation = 0;

  auto fields() { return std::tie(generation); }
};

// Some wait for that. Repeated every `presence_period`, and at once if it changes.
struct Rejoining {
  bootstrap::Reach host = bootstrap::Reach::kMet;
  std::vector<uint32_t> vacant;  // From node 0: the nodes whose own machines have not come.
  std::vector<JobRank> blamed;
  bool in_a_hurry = false;
  bootstrap::Stock stock;

  bool operator==(const Rejoining&) const = default;
  auto fields() { return std::tie(host, vacant, blamed, in_a_hurry, stock); }
};

using Report = std::variant<Calling, Started, Failed, Formed, Rejoining, Finished>;

struct Overseer {
  // Called from any thread. It must not wait.
  std::function<void(const Report&)> tell = [](const Report&) {};
  // If set, says where node 0 listens now.
  std::function<net::Endpoint()> rendezvous;
  // Whether a machine has ended for good, and the job has had a loss. A SIGCHLD tells of a change.
  std::function<bool()> job_has_lost_a_node = [] { return false; };
};

}  // namespace lc::launch
