#pragma once

#include <random>

#include "sim/results/summary.hpp"
#include "sim/simulation.hpp"
#include "workload/generate.hpp"

namespace lc::sim {

template <typename Value>
Value any_of(std::mt19937_64& random, std::initializer_list<Value> values) {
  return values.begin()[random() % values.size()];
}

// A small job on the Karsvik machine.
inline Scenario small_job(const std::string& name, uint32_t ranks, uint32_t ranks_per_node = 8) {
  return {.workload = workload::generate({.name = name,
                                          .ranks = ranks,
                                          .ranks_per_node = ranks_per_node,
                                          .steps = 3,
                                          .vector_bytes = 1 * kMiB}),
          .machine = read_machine(MACHINES "/karsvik.toml")};
}

inline workload::Summary summary_of(const Scenario& scenario) {
  return summarise(scenario, simulate(scenario));
}

inline double figure(const Scenario& scenario, const char* key) {
  return summary_of(scenario)[key];
}

}  // namespace lc::sim
