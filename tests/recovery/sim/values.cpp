#include "recovery/sim/values.hpp"

#include <numeric>

#include "recovery/sim/dice.hpp"
#include "support/hostile_values.hpp"

namespace lc::faultsim {

namespace {

template <typename T>
Bytes bytes_of(const std::vector<T>& values) {
  const ByteView view = std::as_bytes(std::span(values));
  return {view.begin(), view.end()};
}

template <typename T>
Values values_of(const test::Inputs<T>& inputs, const std::vector<T>& sum) {
  Values values{.sum = bytes_of(sum)};
  for (const std::vector<T>& input : inputs) values.inputs.push_back(bytes_of(input));
  return values;
}

Values draw_integers(uint64_t seed, Seq seq, uint32_t ranks, uint32_t count) {
  test::Inputs<int64_t> inputs(ranks, std::vector<int64_t>(count));
  std::vector<int64_t> sum(count);
  for (Rank rank = 0; rank < ranks; ++rank) {
    for (size_t i = 0; i < count; ++i) sum[i] += inputs[rank][i] = mix(seed, rank, seq, i) >> 24;
  }
  return values_of(inputs, sum);
}

// Terms that cancel leave a truncated sum in doubt, so that it is refetched. Vectors that are
// mostly zeros travel packed.
Values draw_doubles(uint64_t seed, Seq seq, uint32_t ranks, uint32_t count) {
  Dice dice(mix(seed, 14, seq));
  const test::Hostility hostility = test::kHostilities[dice.below(test::kHostilities.size())];
  test::Inputs<double> inputs =
      test::hostile_inputs<double>(hostility, ranks, count, mix(seed, 15, seq));
  const uint32_t zeros_percent = dice.one_of({0, 0, 60, 90});
  for (size_t i = 0; i < count; ++i) {
    if (!dice.percent(zeros_percent)) continue;
    for (std::vector<double>& input : inputs) input[i] = 0;
  }
  return values_of(inputs, test::exact_sum(inputs));
}

}  // namespace

Values values_of(const Scenario& scenario, Seq seq) {
  const uint32_t ranks = std::reduce(scenario.ranks_by_node.begin(), scenario.ranks_by_node.end());
  const auto draw = scenario.doubles ? draw_doubles : draw_integers;
  return draw(scenario.seed, seq, ranks, scenario.calls[seq - 1].elements);
}

}  // namespace lc::faultsim
