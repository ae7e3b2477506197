#include "workload/generate.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/error.hpp"
#include "base/hash.hpp"

namespace lc::workload {
namespace {

// The standard distributions may differ between C++ libraries, and a seed should name a workload.
class Random {
 public:
  explicit Random(uint64_t seed) : seed_(seed) {}
  uint32_t below(uint32_t count) { return next() % count; }
  double between(double low, double high) { return low + (high - low) * (next() >> 11) * 0x1p-53; }
  double exponential() { return -std::log1p(-between(0, 1)); }

 private:
  uint64_t next() { return mix(seed_, drawn_++); }

  uint64_t seed_;
  uint64_t drawn_ = 0;
};

// Who is late in one step, and by what share of the most.
using LateShares = std::map<Rank, double>;

LateShares nobody(Random& /*random*/, const Workload& /*shape*/) { return {}; }

LateShares one_rank(Random& random, const Workload& shape) {
  return {{random.below(shape.ranks), 1}};
}

LateShares same_rank(Random& /*random*/, const Workload& shape) {
  return {{Random(shape.seed).below(shape.ranks), 1}};
}

LateShares one_node(Random& random, const Workload& shape) {
  const Rank first = random.below(shape.nodes()) * shape.ranks_per_node;
  LateShares shares;
  for (Rank rank = first; rank < std::min(first + shape.ranks_per_node, shape.ranks); ++rank) {
    shares[rank] = 1;
  }
  return shares;
}

LateShares few_ranks(Random& random, const Workload& shape) {
  const uint32_t count = std::min(std::max(2U, shape.ranks / 1024), shape.ranks);
  LateShares shares;
  while (shares.size() < count) {
    const Rank rank = random.below(shape.ranks);
    shares[rank] = random.between(0.25, 1);
  }
  return shares;
}

LateShares every_rank(Random& random, const Workload& shape) {
  LateShares shares;
  for (Rank rank = 0; rank < shape.ranks; ++rank) shares[rank] = random.between(0, 1);
  return shares;
}

struct Recipe {
  std::string_view name;
  LateShares (*draw_step)(Random&, const Workload&);
  bool has_bursts;
};

constexpr Recipe kRecipes[] = {
    {"calm", nobody, false},        {"one-late", one_rank, false},  {"same-late", same_rank, false},
    {"node-late", one_node, false}, {"few-late", few_ranks, false}, {"diffuse", every_rank, false},
    {"bursts", nobody, true},       {"karsvik", one_rank, true},
};

Duration scaled(Duration time, double factor) { return from_us(to_us(time) * factor); }

// Bursts go on for ten times the compute time, so that a slow schedule does not outlast them.
std::vector<Burst> draw_bursts(Random& random, const Workload& shape, const Disturbance& how) {
  const Time end = 10 * shape.compute * shape.steps;
  const auto gap = [&] { return scaled(how.burst_gap, random.exponential()); };
  std::vector<Burst> bursts;
  for (NodeId node = 0; node < shape.nodes(); ++node) {
    for (Time start = gap(); start < end; start += how.burst + gap()) {
      bursts.push_back({start, how.burst, node, how.burst_share});
    }
  }
  std::sort(bursts.begin(), bursts.end());
  return bursts;
}

std::vector<Lateness> replay_lateness(const Workload& recording, const Workload& shape,
                                      Phase phase) {
  std::vector<Lateness> rows;
  for (uint32_t step = 0; step < shape.steps; ++step) {
    for (Rank first = 0; first < shape.ranks; first += recording.ranks) {
      const bool shifted = phase == Phase::kStaggered && first > 0;
      const uint32_t shift = shifted ? mix(shape.seed, first) % recording.steps : 0;
      for (const Lateness& row : recording.late_in((step + shift) % recording.steps)) {
        if (first + row.rank < shape.ranks) rows.push_back({step, first + row.rank, row.late});
      }
    }
  }
  return rows;
}

std::vector<Burst> replay_bursts(const Workload& recording, const Workload& shape) {
  std::vector<Burst> rows;
  for (Burst burst : recording.bursts) {
    for (; burst.node < shape.nodes(); burst.node += recording.nodes()) rows.push_back(burst);
  }
  std::sort(rows.begin(), rows.end());
  return rows;
}

}  // namespace

std::vector<std::string> public_workload_names() {
  std::vector<std::string> names;
  for (const Recipe& recipe : kRecipes) names.emplace_back(recipe.name);
  return names;
}

Workload generate(Workload shape, const Disturbance& disturbance) {
  const auto* recipe = std::ranges::find(kRecipes, shape.name, &Recipe::name);
  if (recipe == std::end(kRecipes)) {
    throw Error(LC_ERR_ARGUMENT, fmt::format("no workload is called '{}'; there are {}", shape.name,
                                             fmt::join(public_workload_names(), ", ")));
  }
  Random random(shape.seed);
  shape.late.clear();
  for (uint32_t step = 0; step < shape.steps; ++step) {
    for (const auto& [rank, share] : recipe->draw_step(random, shape)) {
      shape.late.push_back({step, rank, scaled(disturbance.late, share)});
    }
  }
  shape.bursts.clear();
  if (recipe->has_bursts) shape.bursts = draw_bursts(random, shape, disturbance);
  return shape;
}

Workload replay(const Workload& recording, Workload shape, Phase phase) {
  shape.late = replay_lateness(recording, shape, phase);
  shape.bursts = replay_bursts(recording, shape);
  return shape;
}

void stretch(Workload& workload, double factor) {
  workload.compute = scaled(workload.compute, factor);
  for (Lateness& row : workload.late) row.late = scaled(row.late, factor);
  for (Burst& burst : workload.bursts) {
    burst.start = scaled(burst.start, factor);
    burst.duration = scaled(burst.duration, factor);
  }
}

}  // namespace lc::workload
