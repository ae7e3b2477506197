#pragma once

// Finds out whether the processes of another node exist and can be reached, though none of them
// runs. Each listens for TCP, and its kernel takes a connection and acknowledges bytes for it. The
// kernel of one that has died resets the connection, but so can a firewall: it is made again, and
// only the dead go on refusing. Otherwise one serves for all probes, since a stopped process's
// queue of them is short.

#include <functional>
#include <map>
#include <optional>

#include "base/fd.hpp"
#include "bootstrap/roster.hpp"

namespace lc::runtime {

class KernelProbes {
 public:
  // A process that `is_needed` no more, as after a shrink, may well have ended.
  KernelProbes(const bootstrap::Roster& roster, std::function<bool(JobRank)> is_needed)
      : roster_(roster), is_needed_(std::move(is_needed)) {}

  // Never waits, so call it again and again. Once all processes have answered a probe, it returns
  // the time of the call before, when some had not yet, and sends the next.
  std::optional<Time> poll(uint32_t node, Time now);
  void close(uint32_t node) { nodes_.erase(node); }

 private:
  using Sockets = std::map<JobRank, Fd>;
  struct Node {
    std::array<Sockets, net::kMaxRails> sockets;  // By rail. Answers on any one will do.
    Time polled_at{0};
  };

  bool probe(uint32_t node, net::Rail rail, Sockets& sockets) const;
  Fd connect_to(JobRank rank, net::Rail rail) const;

  const bootstrap::Roster& roster_;
  const std::function<bool(JobRank)> is_needed_;
  std::map<uint32_t, Node> nodes_;
};

}  // namespace lc::runtime
