#include "workload/generate.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/error.hpp"
#include "base/hash.hpp"
#include "workload/available_memory.hpp"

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

Duration scaled(Duration time, double factor) { return from_us(to_us(time) * factor); }

Time end_of_traffic(const Workload& shape) {
  const Duration compute = shape.compute > Duration(0) ? shape.compute : Workload().compute;
  return from_us(std::min(10 * to_us(compute) * shape.steps, kMaxTimeUs));
}

// A list that is moved to grow takes three times its length.
template <typename Row>
void require_room(double rows, std::string_view what, std::string_view remedy) {
  const uint64_t most = available_memory_bytes() / (3 * sizeof(Row));
  if (rows <= static_cast<double>(most)) return;
  throw Error(
      LC_ERR_RESOURCE,
      fmt::format("the workload would have about {:.0f} {}, and there is memory for {}: ask for {}",
                  rows, what, most, remedy));
}

void require_room_for_lateness(double rows_in_a_step, const Workload& shape) {
  require_room<Lateness>(rows_in_a_step * shape.steps, "late arrivals", "fewer --steps or --ranks");
}

struct Traffic {
  std::vector<Burst> bursts;
  Duration period{0};
};

// The table is played again and again, so a run that is longer than usual needs no longer one.
Time end_of_table(const Workload& shape, Duration mean_spacing) {
  constexpr double kEnoughBursts = 1 << 22;
  const double bursts_in_a_us = shape.nodes() / to_us(std::max(mean_spacing, Duration(1)));
  const Time whole_run = end_of_traffic(shape);
  const double share = std::max(kEnoughBursts / (bursts_in_a_us * to_us(whole_run)),
                                1.0 * Workload().steps / shape.steps);
  const Time end = share < 1 ? scaled(whole_run, share) : whole_run;
  require_room<Burst>(bursts_in_a_us * to_us(end), "bursts", "fewer --ranks, or longer gaps");
  return end;
}

// On each link, episodes of `draw` come at random, with gaps of this mean between them. A period
// shorter than that would keep a few links busy for good, and spare the rest.
Traffic episodes(Random& random, const Workload& shape, Duration mean_gap, Duration mean_duration,
                 auto draw) {
  const auto gap = [&] { return scaled(mean_gap, random.exponential()); };
  const Time drawn_until = end_of_table(shape, mean_gap + mean_duration);
  Traffic traffic{.period = std::max(drawn_until, mean_gap)};
  std::vector<Time> next;
  // In two rounds, so that the period does not change how the traffic begins.
  for (const Time end : {drawn_until, traffic.period}) {
    for (NodeId node = 0; node < shape.nodes(); ++node) {
      if (node == next.size()) next.push_back(gap());
      while (next[node] < end) {
        const auto [duration, share] = draw();
        traffic.bursts.push_back({next[node], duration, node, share});
        next[node] += duration + gap();
      }
    }
  }
  std::sort(traffic.bursts.begin(), traffic.bursts.end());
  return traffic;
}

Traffic clear(Random& /*random*/, const Workload& /*shape*/, const Disturbance& /*how*/) {
  return {};
}

Traffic short_bursts(Random& random, const Workload& shape, const Disturbance& how) {
  return episodes(random, shape, how.burst_gap, how.burst,
                  [&] { return std::pair(how.burst, how.burst_share); });
}

Traffic one_slow_link(Random& random, const Workload& shape, const Disturbance& how) {
  const Time end = end_of_traffic(shape);
  return {{{Time(0), end, random.below(shape.nodes()), how.burst_share}}, end};
}

// About one link in a hundred is slow at any time, for 20 to 100 ms.
Traffic slow_links(Random& random, const Workload& shape, const Disturbance& how) {
  return episodes(random, shape, std::chrono::seconds(6), std::chrono::milliseconds(60), [&] {
    const Duration duration = from_us(std::round(random.between(20'000, 100'000)));
    return std::pair(duration, std::round(100 * how.burst_share * random.between(0.5, 1)) / 100);
  });
}

struct Recipe {
  std::string_view name;
  LateShares (*draw_step)(Random&, const Workload&);
  Traffic (*draw_traffic)(Random&, const Workload&, const Disturbance&);
};

constexpr Recipe kRecipes[] = {
    {"calm", nobody, clear},
    {"one-late", one_rank, clear},
    {"same-late", same_rank, clear},
    {"node-late", one_node, clear},
    {"few-late", few_ranks, clear},
    {"diffuse", every_rank, clear},
    {"bursts", nobody, short_bursts},
    {"karsvik", one_rank, short_bursts},
    {"slow-link", nobody, one_slow_link},
    {"slow-links", nobody, slow_links},
};

std::vector<Lateness> replay_lateness(const Workload& recording, const Workload& shape,
                                      Phase phase) {
  require_room_for_lateness(
      1.0 * recording.late.size() / recording.steps * shape.ranks / recording.ranks, shape);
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
  require_room<Burst>(1.0 * recording.bursts.size() * shape.nodes() / recording.nodes(), "bursts",
                      "fewer --ranks");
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
    if (step == 0) require_room_for_lateness(1.0 * shape.late.size(), shape);
  }
  Traffic traffic = recipe->draw_traffic(random, shape, disturbance);
  shape.bursts = std::move(traffic.bursts);
  shape.burst_period = traffic.period;
  return shape;
}

Duration usual_burst_period(const Workload& shape) {
  const auto* recipe = std::ranges::find(kRecipes, shape.name, &Recipe::name);
  const bool has_traffic = recipe != std::end(kRecipes) && recipe->draw_traffic != clear;
  return has_traffic ? end_of_traffic(shape) : Duration(0);
}

Workload replay(const Workload& recording, Workload shape, Phase phase) {
  shape.late = replay_lateness(recording, shape, phase);
  shape.bursts = replay_bursts(recording, shape);
  shape.burst_period = recording.burst_period;
  return shape;
}

void stretch(Workload& workload, double factor) {
  workload.compute = scaled(workload.compute, factor);
  workload.burst_period = scaled(workload.burst_period, factor);
  for (Lateness& row : workload.late) row.late = scaled(row.late, factor);
  for (Burst& burst : workload.bursts) {
    burst.start = scaled(burst.start, factor);
    burst.duration = scaled(burst.duration, factor);
  }
}

}  // namespace lc::workload
