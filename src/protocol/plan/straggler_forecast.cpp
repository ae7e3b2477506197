#include "protocol/plan/straggler_forecast.hpp"

#include <algorithm>

#include "protocol/plan/planner.hpp"

namespace lc::protocol {

namespace {
// A nominee has been last in so many of the latest samples.
constexpr size_t kSamplesToNominate = 5;
constexpr size_t kTimesLastToNominate = 4;
// A nomination ends at once after a run of misses.
constexpr size_t kMostMissesInARow = 3;
// One stall of the network must not outweigh the other samples.
constexpr int kWorstWaitFactor = 2;
// A nomination that has lasted this long has saved more than its last few steps can cost.
constexpr uint32_t kUsesOfASuccess = 32;
constexpr uint32_t kFirstRest = 8;
constexpr uint32_t kMostRestDoublings = 8;
}  // namespace

void StragglerForecast::observe(const Operation& operation, const Observation& seen) {
  const std::optional<size_t> size = straggler_class(operation);
  const Arrivals arrivals = seen.arrivals.shifted({});
  if (!size || operation.elements().end() != operation.call.count) return;
  if (arrivals.rank >= layout_.rank_count() || seen.since_arrival > Arrivals::kLongest) return;
  History& history = histories_[*size];
  // A decision takes a window of operations to come into use.
  if (operation.plan.straggler != history.nominee.value_or(Plan::kNoStraggler)) return;

  const bool completes_locally = arrivals.local_wait < Arrivals::kLongest;
  const bool far_behind = 4 * arrivals.after_nodes >= 3 * seen.since_arrival;
  const Sample sample{.last = layout_.node_of(arrivals.rank),
                      .could_gain = completes_locally && far_behind,
                      .own_wait = std::min(arrivals.local_wait, seen.since_arrival),
                      .longest_wait = seen.since_arrival};
  if (history.recent.size() < (history.nominee ? kSamplesToJudge : kSamplesToNominate)) {
    history.recent.push_back(sample);
  } else {
    *std::shift_left(history.recent.begin(), history.recent.end(), 1) = sample;
  }
  if (!history.nominee) {
    consider_nominating(history);
  } else if (++history.uses; !still_pays(history)) {
    withdraw(history);
  }
  if (history.nominee || stragglers_.of(*size))
    stragglers_.set(Stragglers::kSmallValues, completes_locally ? history.nominee : std::nullopt);
  stragglers_.set(*size, history.nominee);
}

void StragglerForecast::consider_nominating(History& history) {
  if (history.rest > 0 && --history.rest > 0) return;
  const NodeId candidate = history.recent.back().last;
  InplaceVector<Duration, kSamplesToNominate> waits;
  for (const Sample& sample : history.recent) {
    if (sample.last == candidate && sample.could_gain) waits.push_back(sample.own_wait);
  }
  if (waits.size() < kTimesLastToNominate || candidate >= Plan::kNoStraggler) return;
  std::ranges::nth_element(waits, waits.begin() + waits.size() / 2);
  history = {
      .nominee = candidate, .wait_before = waits[waits.size() / 2], .failures = history.failures};
}

// The straggler's head start shortens a step only if it is last in the next one too.
bool StragglerForecast::still_pays(const History& history) {
  Duration total{0};
  size_t misses = 0;
  for (const Sample& sample : history.recent) {
    const bool hit = sample.last == history.nominee;
    const Duration lost = hit && misses == 0 ? sample.own_wait : sample.longest_wait;
    total += std::min(lost, kWorstWaitFactor * history.wait_before);
    misses = hit ? 0 : misses + 1;
  }
  if (misses > kMostMissesInARow) return false;
  return history.recent.size() < kSamplesToJudge ||
         total / std::ssize(history.recent) < history.wait_before;
}

void StragglerForecast::withdraw(History& history) {
  if (history.uses >= kUsesOfASuccess) {
    history = {};
    return;
  }
  const uint32_t doublings = std::min(history.failures, kMostRestDoublings);
  history = {.rest = kFirstRest << doublings, .failures = doublings + 1};
}

}  // namespace lc::protocol
