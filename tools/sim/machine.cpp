#include "sim/machine.hpp"

#include <array>

#include "workload/key_file.hpp"
#include "workload/workload.hpp"

namespace lc::sim {
namespace {

// XXH3 with AVX2, on bytes that are in a cache.

using workload::KeyFile;

constexpr auto kKeys = std::to_array<std::string_view>({"cluster.nodes",
                                                        "cluster.ranks_per_node",
                                                        "fabric.nodes_per_leaf",
                                                        "fabric.oversubscription",
                                                        "fabric.leaves_per_pod",
                                                        "fabric.pod_oversubscription",
                                                        "fabric.cross_pod_latency_us",
                                                        "fabric.uplink_load",
                                                        "placement.order",
                                                        "placement.share",
                                                        "fabric.link_gbit",
                                                        "fabric.same_leaf_latency_us",
                                                        "fabric.cross_leaf_latency_us",
                                                        "fabric.jitter_us",
                                                        "fabric.port_buffer_bytes",
                                                        "fabric.resend_us",
                                                        "fabric.hidden_buffer_bytes",
                                                        "fabric.packet_bytes",
                                                        "fabric.header_bytes",
                                                        "host.cores",
                                                        "host.core_copy_gbyte",
                                                        "host.node_memory_gbyte",
                                                        "host.common_memory_gbyte",
                                                        "host.memory_domains",
                                                        "host.remote_memory_gbyte",
                                                        "host.message_cpu_us",
                                                        "host.byte_cpu_ns",
                                                        "host.checksum_gbyte",
                                                        "host.shared_memory_latency_us",
                                                        "host.contended_update_us",
                                                        "host.wake_us",
                                                        "host.jitter_us",
                                                        "fabric.path_gbit",
                                                        "fabric.link_slowdowns",
                                                        "stack.packet_cpu_us",
                                                        "stack.byte_cpu_ns",
                                                        "stack.slowdowns",
                                                        "stack.quota_period_us",
                                                        "stack.hypervisor_shares",
                                                        "stack.cores",
                                                        "host.wake_cpu_us",
                                                        "stalls.machine_us",
                                                        "stalls.machine_per_s",
                                                        "stalls.path_us",
                                                        "stalls.path_per_s"});

constexpr double kSlowest = 1e-3;  // In gigabits or gigabytes a second.
constexpr double kFastest = 1e6;
constexpr int64_t kMostPacketBytes = kMiB;

Duration time_or_zero(const KeyFile& keys, std::string_view key) {
  return keys.has(key) ? keys.time(key) : Duration::zero();
}

// `what` stalls: "machine" or "path".
std::vector<StallRate> read_stalls(const KeyFile& keys, const std::string& what) {
  const std::string lengths_key = "stalls." + what + "_us";
  const std::string rates_key = "stalls." + what + "_per_s";
  if (!keys.has(lengths_key) && !keys.has(rates_key)) return {};
  const std::vector<double> lengths_us = keys.numbers(lengths_key, 100, 1e8);
  const std::vector<double> rates = keys.numbers(rates_key, 0, 1e4);
  if (rates.size() != lengths_us.size()) keys.fail(rates_key, "as long as " + lengths_key);
  std::vector<StallRate> stalls;
  for (size_t index = 0; index < rates.size(); ++index) {
    stalls.push_back({workload::from_us(lengths_us[index]), rates[index]});
    if (stalls.back().share_of_time() > StallRate::kMostShareOfTime)
      keys.fail(rates_key, "such that stalls of one length take at most half the time");
  }
  return stalls;
}

void read_losses(const KeyFile& keys, FabricFigures& fabric) {
  constexpr std::string_view kResend = "fabric.resend_us";
  constexpr std::string_view kHidden = "fabric.hidden_buffer_bytes";
  if (!keys.has(kResend) && !keys.has(kHidden)) return;
  fabric.resend_time = keys.time(kResend);
  if (fabric.resend_time < std::chrono::microseconds(10)) keys.fail(kResend, "at least 10");
  if (!keys.has("host.byte_cpu_ns")) keys.fail(kResend, "used with host.byte_cpu_ns, for TCP");
  if (keys.has(kHidden)) fabric.hidden_buffer_bytes = keys.integer(kHidden, 1, workload::kMaxBytes);
}

void read_pods(const KeyFile& keys, FabricFigures& fabric) {
  constexpr std::string_view kLeaves = "fabric.leaves_per_pod";
  constexpr std::string_view kLatency = "fabric.cross_pod_latency_us";
  constexpr std::string_view kRatio = "fabric.pod_oversubscription";
  if (!keys.has(kLeaves) && !keys.has(kLatency) && !keys.has(kRatio)) return;
  fabric.leaves_per_pod = keys.integer(kLeaves, 1, workload::kMaxRanks);
  fabric.cross_pod_latency = keys.time(kLatency);
  if (fabric.cross_pod_latency < fabric.cross_leaf_latency)
    keys.fail(kLatency, "at least fabric.cross_leaf_latency_us");
  const double links = fabric.nodes_per_leaf / fabric.oversubscription * fabric.leaves_per_pod;
  if (keys.has(kRatio)) fabric.pod_oversubscription = keys.number(kRatio, 1, links);
}

void read_placement(const KeyFile& keys, FabricFigures& fabric) {
  if (keys.has("placement.share")) fabric.job_share = keys.number("placement.share", 0.01, 1);
  if (!keys.has("placement.order")) return;
  const std::string order = keys.text("placement.order");
  fabric.shuffled = order == "shuffled";
  if (!fabric.shuffled && order != "ordered")
    keys.fail("placement.order", R"("ordered" or "shuffled")");
}

// What means nothing with one switch.
void read_beyond_leaves(const KeyFile& keys, FabricFigures& fabric) {
  for (const char* key :
       {"fabric.leaves_per_pod", "fabric.uplink_load", "placement.order", "placement.share"}) {
    if (keys.has(key) && !keys.has("fabric.nodes_per_leaf"))
      keys.fail(key, "used with fabric.nodes_per_leaf");
  }
  read_pods(keys, fabric);
  if (keys.has("fabric.uplink_load"))
    fabric.uplink_load = keys.number("fabric.uplink_load", 0, 0.99);
  read_placement(keys, fabric);
}

FabricFigures read_fabric(const KeyFile& keys) {
  FabricFigures fabric;
  fabric.link = {keys.number("fabric.link_gbit", kSlowest, kFastest) / 8};
  if (keys.has("fabric.link_slowdowns"))
    fabric.link_slowdowns = keys.numbers("fabric.link_slowdowns", 0.01, 100);
  if (keys.has("fabric.path_gbit")) {
    for (const double gbit : keys.numbers("fabric.path_gbit", kSlowest, kFastest)) {
      fabric.paths.push_back({gbit / 8});
    }
  }
  fabric.same_leaf_latency = fabric.cross_leaf_latency = keys.time("fabric.same_leaf_latency_us");
  if (fabric.same_leaf_latency < Duration(2)) {
    keys.fail("fabric.same_leaf_latency_us", "at least 0.002");
  }
  if (keys.has("fabric.nodes_per_leaf") || keys.has("fabric.cross_leaf_latency_us") ||
      keys.has("fabric.oversubscription")) {
    fabric.nodes_per_leaf = keys.integer("fabric.nodes_per_leaf", 1, workload::kMaxRanks);
    fabric.cross_leaf_latency = keys.time("fabric.cross_leaf_latency_us");
  }
  if (fabric.cross_leaf_latency < fabric.same_leaf_latency) {
    keys.fail("fabric.cross_leaf_latency_us", "at least fabric.same_leaf_latency_us");
  }
  if (keys.has("fabric.oversubscription")) {
    fabric.oversubscription = keys.number("fabric.oversubscription", 1, fabric.nodes_per_leaf);
  }
  read_beyond_leaves(keys, fabric);
  fabric.path_stalls = read_stalls(keys, "path");
  fabric.jitter = time_or_zero(keys, "fabric.jitter_us");
  if (keys.has("fabric.packet_bytes")) {
    fabric.packet_bytes = keys.integer("fabric.packet_bytes", 64, kMostPacketBytes);
  }
  fabric.header_bytes = keys.integer("fabric.header_bytes", 0, fabric.packet_bytes);
  fabric.port_buffer_bytes = keys.integer(
      "fabric.port_buffer_bytes", fabric.wire_bytes(fabric.packet_bytes), workload::kMaxBytes);
  read_losses(keys, fabric);
  return fabric;
}

StackFigures read_stack(const KeyFile& keys) {
  StackFigures stack{keys.time("stack.packet_cpu_us"), keys.number("stack.byte_cpu_ns", 0, 1e3)};
  if (keys.has("stack.cores")) stack.cores = keys.number("stack.cores", 1, workload::kMaxRanks);
  if (keys.has("stack.slowdowns")) stack.slowdowns = keys.numbers("stack.slowdowns", 0.01, 100);
  if (keys.has("stack.quota_period_us") || keys.has("stack.hypervisor_shares")) {
    stack.quota_period = workload::from_us(keys.number("stack.quota_period_us", 1e3, 1e7));
    stack.hypervisor_shares = keys.numbers("stack.hypervisor_shares", 0, 100);
  }
  return stack;
}

HostFigures read_host(const KeyFile& keys, Rate link) {
  HostFigures host;
  host.cores = keys.integer("cluster.ranks_per_node", 1, workload::kMaxRanks);
  if (keys.has("host.cores")) host.cores = keys.integer("host.cores", 1, workload::kMaxRanks);
  host.core_copy = {keys.number("host.core_copy_gbyte", kSlowest, kFastest)};
  host.memory = {keys.number("host.node_memory_gbyte", kSlowest, kFastest)};
  if (host.memory.bytes_per_ns < 2 * link.bytes_per_ns) {
    keys.fail("host.node_memory_gbyte", "enough to feed the link in both directions");
  }
  if (keys.has("host.common_memory_gbyte"))
    host.common_memory = {keys.number("host.common_memory_gbyte", kSlowest, kFastest)};
  if (keys.has("host.memory_domains") || keys.has("host.remote_memory_gbyte")) {
    host.memory_domains = keys.integer("host.memory_domains", 1, host.cores);
    host.remote_memory = {keys.number("host.remote_memory_gbyte", kSlowest, kFastest)};
  }
  host.message_cpu = keys.time("host.message_cpu_us");
  if (keys.has("host.byte_cpu_ns")) host.byte_cpu_ns = keys.number("host.byte_cpu_ns", 0, 1e3);
  host.shared_memory_latency = keys.time("host.shared_memory_latency_us");
  if (keys.has("host.contended_update_us"))
    host.contended_update = keys.time("host.contended_update_us");
  host.wake = time_or_zero(keys, "host.wake_us");
  host.wake_cpu = time_or_zero(keys, "host.wake_cpu_us");
  host.stalls = read_stalls(keys, "machine");
  host.jitter = time_or_zero(keys, "host.jitter_us");
  if (keys.has("stack")) host.stack = read_stack(keys);
  if (keys.has("host.checksum_gbyte")) {
    host.checksum_ns = 1 / keys.number("host.checksum_gbyte", kSlowest, kFastest);
  } else if (host.copies_payloads()) {
    host.checksum_ns = 1 / kUsualChecksumGbyte;
  }
  return host;
}

}  // namespace

Machine read_machine(const std::filesystem::path& path) {
  const KeyFile keys(path, kKeys);
  // Only for the reader: a workload brings its own number of nodes.
  if (keys.has("cluster.nodes")) keys.integer("cluster.nodes", 1, workload::kMaxRanks);
  const FabricFigures fabric = read_fabric(keys);
  return {fabric, read_host(keys, fabric.link)};
}

}  // namespace lc::sim
