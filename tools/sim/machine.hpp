#pragma once

// The figures of a modelled cluster. docs/simulator.md describes the file that holds them.

#include <filesystem>
#include <optional>
#include <vector>

#include "base/types.hpp"

namespace lc::sim {

inline Duration scaled(Duration time, double factor) {
  return Duration(static_cast<int64_t>(time.count() * factor));
}

// A speed, which turns bytes into time.
struct Rate {
  double bytes_per_ns = 1;  // That is, gigabytes a second.

  Duration time_for(double bytes) const {
    // NOLINTNEXTLINE(bugprone-incorrect-roundings): never negative, and llround is a library call.
    return Duration(static_cast<int64_t>(bytes / bytes_per_ns + 0.5));
  }
};

// How often stalls of one length happen to one machine, or to one path (stalls.hpp).
// With them, shared cores and varying links, a blind prediction was 7% off the measured exposed
// time on 32 machines, and 28% on 128. Their own gain was not measured. There are none unless the
// file has them, since each cluster has its own. Take them from `calibrate` for virtual machines.
// See journal/stalls-and-shared-cores.md.
struct StallRate {
  static constexpr double kMostShareOfTime = 0.5;

  Duration length;
  double per_second;

  double share_of_time() const { return per_second * length.count() / 1e9; }
};

struct FabricFigures {
  uint32_t nodes_per_leaf = UINT32_MAX;  // By default, one switch.
  double oversubscription = 1;           // A leaf's links to nodes, over its links to spines.
  uint32_t leaves_per_pod = UINT32_MAX;  // By default, two levels.
  double pod_oversubscription = 1;       // A pod's links from leaves, over its links to the core.
  double uplink_load = 0;  // The share of every link between switches that other jobs take.
  double job_share = 1;    // Of the nodes among which the job's are scattered.
  bool shuffled = false;   // Otherwise ranks follow the order of the leaves.
  Rate link;
  // If there are any, a node draws from these, now and then, how much longer its sending takes.
  std::vector<double> link_slowdowns;
  std::vector<Rate> paths;  // If there are any, each pair of nodes is limited to one of them.
  std::vector<StallRate> path_stalls;
  Duration same_leaf_latency{0};
  Duration cross_leaf_latency{0};
  Duration cross_pod_latency{0};
  Duration jitter{0};  // The mean of an exponential delay added to each message.
  uint64_t port_buffer_bytes = 0;
  // If set, a receiver's full port loses packets, which are sent again after this long. With this
  // and the next, the model gave 178 ms for capped links where 172 to 205 were measured. Both are
  // off because the usual fabric is lossless. Set this for switches that drop, and both for a
  // hypervisor's rate cap. See journal/dropping-queues.md.
  Duration resend_time{0};
  // If set, a card takes all that it is given, and loses what does not fit a queue of this size.
  uint64_t hidden_buffer_bytes = 0;
  uint32_t packet_bytes = 4096;
  uint32_t header_bytes = 0;

  uint32_t pod_of(uint32_t leaf) const { return leaf / leaves_per_pod; }
  uint64_t wire_bytes(uint64_t bytes) const {
    return bytes + header_bytes * ceil_div(bytes, packet_bytes);
  }
};

// Of nodes whose cores also carry their packets (stack.hpp).
struct StackFigures {
  Duration packet_cpu{0};  // Both at each end, beyond what the engine pays.
  double byte_cpu_ns = 0;
  double cores = 1;  // How many the stack can keep busy.
  // The nodes have the figures of a list in turn.
  std::vector<double> slowdowns;  // Of all work on the cores.
  // Zero without a quota (quota.hpp). It plays freezes like those measured on busy virtual
  // machines: 25 to 40 ms, ten times a second. Its own gain in accuracy was not measured. Off
  // because not every machine has a quota. Set it if `calibrate` finds one. See
  // journal/tunnelled-machines.md.
  Duration quota_period{0};
  std::vector<double> hypervisor_shares;  // What else the quota is charged, for the stack's time.
};

inline constexpr double kUsualChecksumGbyte = 40;

struct HostFigures {
  uint32_t cores = 1;
  Rate core_copy;
  Rate memory;  // Reads plus writes.
  // Likewise, of all nodes together if they are one machine. Measured, a node copied 52 GB/s alone
  // and 23 while all three did; with the 23 alone the model overstated a gain. Off because real
  // nodes each have a memory. Set it for emulated ones. See journal/rig.md.
  std::optional<Rate> common_memory;
  // Equal parts of the node, with consecutive ranks, and all that can cross between them.
  uint32_t memory_domains = 1;
  Rate remote_memory;
  Duration message_cpu{0};
  double byte_cpu_ns = 0;  // Like message_cpu, for each byte of a message.
  double checksum_ns = 0;  // For each byte of a payload.
  Duration shared_memory_latency{0};
  Duration contended_update{40};  // See host/contention.hpp. As measured on a virtual EPYC.
  Duration wake{0};               // Of a thread that has gone to sleep.
  Duration jitter{0};             // The mean of an exponential delay added to each rank's compute.
  Duration wake_cpu{0};           // The core time that it takes to sleep and be woken.
  std::vector<StallRate> stalls;
  // Charges the packets to the cores. Without it, the model had the fixed grid with a late rank
  // 152% slower than measured on 32 virtual machines. Off because a card with offloads does that
  // work. Add it for a tunnel, or a card without them. See journal/tunnelled-machines.md.
  std::optional<StackFigures> stack;

  // As into a socket. Otherwise the card reads them by itself.
  bool copies_payloads() const { return byte_cpu_ns > 0 || stack; }
};

struct Machine {
  FabricFigures fabric;
  HostFigures host;
};

// Throws lc::Error naming the file, the line and the key that is wrong.
Machine read_machine(const std::filesystem::path& path);

}  // namespace lc::sim
