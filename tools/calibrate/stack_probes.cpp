#include "calibrate/stack_probes.hpp"

#include <set>

#include "calibrate/samples.hpp"

namespace lc::calibrate {
namespace {

constexpr uint32_t kReach = 4;
// Cores that are mostly idle under full load are not what limits it.
constexpr double kLeastStackShare = 0.25;
// Long enough for quotas to refill, and for TCP to start slowly again.
constexpr Duration kRestedBeat = std::chrono::milliseconds(300);

std::vector<NodeId> neighbours(const Party& party) {
  const uint32_t nodes = party.nodes();
  std::set<NodeId> peers;
  for (uint32_t distance = 1; distance <= std::min(kReach, nodes - 1); ++distance) {
    peers.insert({(party.node() + distance) % nodes, (party.node() + nodes - distance) % nodes});
  }
  return {peers.begin(), peers.end()};
}

Traffic bulk_to(std::vector<NodeId> targets, uint32_t frames = StackTolls::kBulkFrames) {
  return {std::move(targets), Party::kLoadBytes, frames};
}

// The first half of the nodes send to the second, `shift` places further on.
Traffic across(const Party& party, uint32_t shift) {
  const uint32_t half = party.nodes() / 2;
  std::vector<NodeId> targets;
  if (party.node() < half) targets.push_back(half + (party.node() + shift) % half);
  return bulk_to(targets, StackTolls::kPathFrames);
}

// The pairs of across(party, 0), in both directions.
Traffic rested_pairs(const Party& party) {
  const uint32_t half = party.nodes() / 2;
  std::vector<NodeId> targets;
  if (party.node() < 2 * half) targets.push_back((party.node() + half) % (2 * half));
  return {targets, Party::kLoadBytes, StackTolls::kPathFrames, kRestedBeat};
}

}  // namespace

bool finds_stack(Party& party, std::span<const int> cpus, Duration length) {
  // Nodes on one machine would count each other's work.
  const auto& hosts = party.roster().hosts;
  if (std::set(hosts.begin(), hosts.end()).size() < party.nodes()) return false;
  Samples margins;
  for (const Toll& toll : run_traffic(party, cpus, bulk_to(neighbours(party)), length)) {
    margins.add(toll.others - std::max(toll.thread, kLeastStackShare * toll.wall));
  }
  return party.median(party.node() == 0 ? std::optional(margins.median()) : std::nullopt) > 0;
}

StackTolls probe_stack(Party& party, std::span<const int> cpus, Duration length) {
  const auto run = [&](const Traffic& traffic, int tenths) {
    return run_traffic(party, cpus, traffic, length * tenths / 10);
  };
  const NodeId sink = party.node() - party.node() % StackTolls::kGroupNodes;
  StackTolls tolls{
      .small = run({neighbours(party), sizeof(double)}, 2),
      .bulk = run(bulk_to(neighbours(party)), 4),
      .fan_in = run(bulk_to(std::vector<NodeId>(party.node() == sink ? 0 : 1, sink)), 2)};
  for (const uint32_t shift : {0, 1}) {
    std::ranges::copy_if(run(across(party, shift), 1), std::back_inserter(tolls.paths),
                         [](const Toll& toll) { return toll.quick_round > 0; });
  }
  tolls.rested = run(rested_pairs(party), 3);
  return tolls;
}

}  // namespace lc::calibrate
