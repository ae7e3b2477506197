#include "calibrate/calibrate.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/error.hpp"
#include "calibrate/host_probes.hpp"
#include "calibrate/network_probes.hpp"
#include "calibrate/stack_probes.hpp"
#include "calibrate/stall_fit.hpp"
#include "runtime/core_budget.hpp"

namespace lc::calibrate {
namespace {

// Times are in nanoseconds, and rates in bytes a nanosecond.
struct Host {
  int cores;
  double core_copy;
  double all_cores_copy;
  double checksum;
  double handoff;
  Waking waking;
};

struct Network {
  SmallMessages small;
  Stream stream;
  double congested_round_trip;
  std::optional<StackFit> fit;
};

// Where pings never waited, a port still holds a few packets.
constexpr double kLeastBufferBytes = 64 * kKiB;

// The cores that the node's ranks are bound to, which are all that the library will use.
std::vector<int> cpus_in(const cpu_set_t& set) {
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) cpus.push_back(cpu);
  }
  return cpus;
}

// All nodes do the same at once, in case they share a machine's memory.
Host measure_host(ProbeGroup& group, const runtime::CoreBudget& core_budget, Duration length) {
  const std::vector<int> cpus = cpus_in(core_budget.node_cpus);
  const Waking waking = time_waking(cpus, length / 4);
  return {static_cast<int>(group.median(core_budget.node_cores)),
          group.median(time_copying(std::span(cpus).first(1), length / 4)),
          group.median(time_copying(cpus, length / 4)),
          group.median(time_checksum(length / 16)),
          group.median(time_handoff(cpus, length / 4)),
          {group.median(waking.delay), group.median(waking.cpu)}};
}

Network measure_network(ProbeGroup& group, Duration length) {
  const SmallMessages small = time_small_messages(group, length / 4);
  time_stream(group, length / 8);  // Connects, and lets windows and buffers grow.
  return {small, time_stream(group, length * 3 / 8), time_congested_round_trip(group, length / 4)};
}

double round_trip_ns(const SmallMessages& small) { return 2 * (small.latency + 2 * small.cpu); }

std::string link_keys(const Network& network) {
  if (!network.fit) {
    return fmt::format("link_gbit = {:.4g}  # of payload, with every link loaded both ways\n",
                       8 * network.stream.bytes_per_ns);
  }
  std::vector<double> path_gbit;
  for (const sim::Rate rate : network.fit->paths) path_gbit.push_back(8 * rate.bytes_per_ns);
  return fmt::format(
      "link_gbit = {:.4g}  # one way; {:.4g} of payload with every link loaded both ways\n"
      "link_slowdowns = [{:.2f}]\n"
      "path_gbit = [{:.3g}]\n"
      "packet_bytes = {}\n",
      8 * network.fit->link.bytes_per_ns, 8 * network.stream.bytes_per_ns,
      fmt::join(network.fit->link_slowdowns, ", "), fmt::join(path_gbit, ", "), kStackPacketBytes);
}

std::string fabric_table(const Network& network) {
  const auto& [small, stream, congested_round_trip, fit] = network;
  const double queued = congested_round_trip - round_trip_ns(small);
  const double in_stacks = fit ? 2.0 * fit->stack.packet_cpu.count() : 0;
  return fmt::format(
      "[fabric]  # taken for one switch\n{}"
      "header_bytes = 0  # they are in that rate\n"
      "same_leaf_latency_us = {:.3f}\n"
      "jitter_us = {:.3f}\n"
      "port_buffer_bytes = {:.0f}  # what an incast put in front of a ping\n",
      link_keys(network), std::max(small.latency - in_stacks, kLeastLatencyNs) / 1e3,
      small.jitter / 1e3, std::max(queued * stream.bytes_per_ns, kLeastBufferBytes));
}

std::string stack_table(const sim::StackFigures& stack) {
  std::string text = fmt::format(
      "\n[stack]\npacket_cpu_us = {:.3f}\nbyte_cpu_ns = {:.4f}\ncores = {:.2f}\n"
      "slowdowns = [{:.2f}]\n",
      stack.packet_cpu.count() / 1e3, stack.byte_cpu_ns, stack.cores,
      fmt::join(stack.slowdowns, ", "));
  if (stack.quota_period == Duration::zero()) return text;
  return text + fmt::format("quota_period_us = {:.0f}\nhypervisor_shares = [{:.2f}]\n",
                            stack.quota_period.count() / 1e3,
                            fmt::join(stack.hypervisor_shares, ", "));
}

std::string stall_keys(std::string_view what, std::span<const sim::StallRate> stalls) {
  if (stalls.empty()) return fmt::format("# No {} stalled.\n", what);
  std::vector<int64_t> lengths_us;
  std::vector<double> rates;
  for (const sim::StallRate& stall : stalls) {
    lengths_us.push_back(stall.length.count() / 1000);
    rates.push_back(stall.per_second);
  }
  return fmt::format("{0}_us = [{1}]\n{0}_per_s = [{2:.3g}]\n", what, fmt::join(lengths_us, ", "),
                     fmt::join(rates, ", "));
}

std::string stall_table(const StallRecord& record) {
  const StallFit fit = fit_stalls(record);
  return fmt::format("\n[stalls]  # in {:.0f} s of rounds that usually took {:.1f} ms\n{}{}",
                     record.length_ns / 1e9, record.usual_round_ns / 1e6,
                     stall_keys("machine", fit.machine), stall_keys("path", fit.path));
}

std::string host_table(const Host& host, const Network& network) {
  // The stream has shown that the memory can feed the link. The margin outlasts rounding.
  const double link = network.fit ? network.fit->link.bytes_per_ns : network.stream.bytes_per_ns;
  const double memory = 2 * std::max(host.all_cores_copy, 1.01 * link);
  // The streams were checksummed too.
  const double copy_ns =
      std::max(network.stream.byte_cpu_ns - 1 / host.checksum, network.stream.byte_cpu_ns / 2);
  return fmt::format(
      "[host]\n"
      "cores = {}\n"
      "core_copy_gbyte = {:.3f}\n"
      "node_memory_gbyte = {:.3f}\n"
      "message_cpu_us = {:.3f}\n"
      "byte_cpu_ns = {:.4f}\n"
      "checksum_gbyte = {:.3f}\n"
      "shared_memory_latency_us = {:.3f}\n"
      "wake_us = {:.3f}\n"
      "wake_cpu_us = {:.3f}\n",
      host.cores, host.core_copy, memory, network.small.cpu / 1e3, copy_ns, host.checksum,
      host.handoff / 1e3, host.waking.delay / 1e3, host.waking.cpu / 1e3);
}

std::string machine_file(const ProbeGroup& group, const Host& host, const Network& network) {
  return fmt::format(
      "# Measured by `latecomer calibrate`. Each figure is the median over the nodes.\n"
      "[cluster]\nnodes = {}\nranks_per_node = {}\n\n{}\n{}{}",
      group.nodes(), std::ranges::count(group.roster().node_of, 0), fabric_table(network),
      host_table(host, network), network.fit ? stack_table(network.fit->stack) : "");
}

// If the short probes saw nothing, the stream has still shown what a link and a path can do.
StackFit fit_with_floor(const StackCosts& cpu_costs, const StallRecord& steps, const Host& host,
                        const Network& network) {
  StackFit fit = fit_stack(cpu_costs, steps, host.cores, round_trip_ns(network.small));
  fit.link.bytes_per_ns = std::max(fit.link.bytes_per_ns, network.stream.bytes_per_ns);
  if (fit.paths.empty()) fit.paths.push_back(fit.link);
  return fit;
}

std::optional<std::string> measure(ProbeGroup& group, const Options& options) {
  const Duration length = options.length;
  const runtime::CoreBudget core_budget = runtime::CoreBudget::of(group.roster());
  ::sched_setaffinity(0, sizeof(cpu_set_t), &core_budget.node_cpus);  // As an engine does.
  const Host host = measure_host(group, core_budget, length / 4);
  Network network = measure_network(group, length * 3 / 4);
  const std::vector<int> cpus = cpus_in(core_budget.node_cpus);
  std::optional<StackCosts> stack_costs;
  if (options.assume_stack || finds_stack(group, cpus, length / 16))
    stack_costs = probe_stack(group, cpus, 2 * length);
  const StallRecord steps = probe_stalls(group, cpus, host.cores, options.stall_length);
  if (group.node() != 0) return std::nullopt;
  if (stack_costs) network.fit = fit_with_floor(*stack_costs, steps, host, network);
  return machine_file(group, host, network) + stall_table(steps);
}

}  // namespace

std::optional<std::string> calibrate(const Options& options) {
  ProbeGroup group;
  if (group.nodes() < 2) {
    throw Error(LC_ERR_ARGUMENT,
                "a network cannot be measured on one node: run this as a job on "
                "two or more");
  }
  std::optional<std::string> text;
  if (group.speaks()) text = measure(group, options);
  group.leave();
  return text;
}

}  // namespace lc::calibrate
