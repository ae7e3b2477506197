#pragma once

// What our own engine and libfabric transport cost, as benchmarks/rig/engine_costs.py measures it.
// A machine's `message_cpu_us` stands for the provider and the card alone, and these come on top.

#include <filesystem>
#include <map>

#include "engine/tally.hpp"
#include "protocol/core/algorithm.hpp"

namespace lc::sim {

struct EngineCosts {
  Duration empty_turn{0};
  Duration turn{0};  // One in which anything is counted, besides what that costs.
  std::array<Duration, engine::kEventNames.size()> events{};

  Duration of(const engine::Tally& tally) const;
};

// Each algorithm pays its own. With an empty table, none pays anything.
using EngineCostTable = std::map<protocol::Algorithm, EngineCosts>;

// Every cost is multiplied by `scale`. A section of the file must have all that the engine
// counts. Throws lc::Error naming the file, the line and the key that is wrong.
EngineCostTable read_engine_costs(const std::filesystem::path& path, double scale = 1);
// Throws if the algorithm would be the only one to pay nothing.
EngineCosts costs_for(protocol::Algorithm algorithm, const EngineCostTable& table);

}  // namespace lc::sim
