#pragma once

// What our own engine and libfabric transport cost, as benchmarks/rig/engine_costs.py measures it.
// A machine's `message_cpu_us` stands for the provider and the card alone, and these come on top.

#include <filesystem>
#include <map>
#include <optional>

#include "engine/tally.hpp"
#include "protocol/core/algorithm.hpp"

namespace lc::sim {

// Work on bytes is measured against memcpy: a pass costs so many *copies* of the same bytes.
// As constructed, ranks pay only for their kernels and for plain copies.
struct RankCosts {
  Duration call{0};  // To post or finish an operation, besides the bytes.
  Duration help{0};  // To claim and publish a fold, a sum or a take.
  // What these take in a running job, over what the kernels' model gives.
  double fold_factor = 1;
  double sum_factor = 1;
  double halo_copies = 1;
  double seal_copies = 0;
  // Out of a slot, verified. If there is such a figure, ranks take, and an engine that does so for
  // lack of one pays the same.
  double take_copies = 0;
};

struct EngineCosts {
  Duration empty_turn{0};
  Duration turn{0};  // One in which anything is counted, besides what that costs.
  std::array<Duration, engine::kEventNames.size()> events{};
  // By the end of a message. Without them, engines pay for the machine's checksum and one copy.
  std::optional<std::array<double, engine::kMessageEvents>> copies;
  RankCosts ranks;

  Duration of(const engine::Tally& tally) const;
  // Whether a rank must seal the payloads at such an end.
  bool leaves_to_ranks(engine::Event end) const {
    return copies && (*copies)[static_cast<size_t>(end)] == 0;
  }
};

// Each algorithm pays its own. With an empty table, none pays anything.
using EngineCostTable = std::map<protocol::Algorithm, EngineCosts>;

// Every cost but those of folds, sums and halos' copies is multiplied by `scale`, and zero leaves
// nothing of the table. A section of the file must have all that the engine counts, and the costs
// of bytes and ranks either all or not at all. Throws lc::Error naming the file, the line and the
// key that is wrong.
EngineCostTable read_engine_costs(const std::filesystem::path& path, double scale = 1);
// Throws if the algorithm would be the only one to pay nothing.
EngineCosts costs_for(protocol::Algorithm algorithm, const EngineCostTable& table);

}  // namespace lc::sim
