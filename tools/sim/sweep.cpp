#include "sim/sweep.hpp"

#include <fmt/ostream.h>
#include <fmt/ranges.h>

#include <atomic>
#include <future>
#include <mutex>

#include "sim/footprint.hpp"
#include "sim/results/summary.hpp"
#include "sim/simulation.hpp"

namespace lc::sim {
namespace {

using workload::Summary;

// A scenario whose lateness and bursts are still to be drawn.
struct Point {
  Scenario scenario;
  workload::Disturbance disturbance;
};

Point point_at(const Sweep& sweep, size_t index) {
  const auto pick = [&](const auto& values) {
    return values[std::exchange(index, index / values.size()) % values.size()];
  };
  Point point{sweep.base};
  Scenario& scenario = point.scenario;
  if (const uint32_t forced = pick(sweep.piece_bytes)) {
    scenario.choices.tuning.piece_bytes = forced;
    scenario.choices.tuning.piece_forced = true;
  }
  const std::string algorithm = pick(sweep.algorithms);
  scenario.play.baseline = follows_arrivals(baselines::named(algorithm)) ? "" : algorithm;
  scenario.workload.seed = pick(sweep.seeds);
  scenario.workload.vector_bytes = pick(sweep.vector_bytes);
  point.disturbance.burst_gap = pick(sweep.burst_gaps);
  point.disturbance.late = pick(sweep.lateness);
  scenario.workload.ranks = pick(sweep.ranks);
  scenario.workload.name = pick(sweep.workloads);
  return point;
}

Summary run_point(Point point, const std::function<void(uint32_t)>& on_step) {
  Scenario& scenario = point.scenario;
  scenario.workload = generate(scenario.workload, point.disturbance);
  Summary row{{"late_us", workload::to_us(point.disturbance.late)},
              {"burst_gap_us", workload::to_us(point.disturbance.burst_gap)},
              {"seed", scenario.workload.seed},
              {"piece_bytes",
               scenario.choices.tuning.piece_forced ? scenario.choices.tuning.piece_bytes : 0}};
  row.update(summarise(scenario, simulate(scenario, on_step)));
  return row;
}

uint32_t affordable_threads(const Sweep& sweep) {
  const uint64_t available = workload::available_memory_bytes();
  uint64_t largest = 1;
  for (size_t index = 0; index < sweep.size(); ++index) {
    const Scenario scenario = point_at(sweep, index).scenario;
    refuse_if_too_large(scenario, available);
    largest = std::max(largest, footprint_bytes(scenario));
  }
  return std::min<uint64_t>(available / largest, sweep.size());
}

}  // namespace

size_t Sweep::size() const {
  return workloads.size() * ranks.size() * lateness.size() * burst_gaps.size() *
         vector_bytes.size() * seeds.size() * algorithms.size() * piece_bytes.size();
}

std::vector<Summary> run_sweep(const Sweep& sweep, uint32_t threads,
                               const std::function<void(uint64_t)>& on_step) {
  std::vector<Summary> rows(sweep.size());
  std::atomic<size_t> next = 0;
  std::mutex mutex;
  uint64_t steps_done = 0;
  const auto count_step = [&](uint32_t /*of_the_point*/) {
    const std::lock_guard lock(mutex);
    on_step(++steps_done);
  };
  const uint32_t runs_at_once = std::min(threads, affordable_threads(sweep));
  const auto work = [&] {
    try {
      for (size_t index = next++; index < rows.size(); index = next++) {
        Point point = point_at(sweep, index);
        point.scenario.threads = useful_threads(point.scenario, threads / runs_at_once);
        rows[index] = run_point(std::move(point), count_step);
      }
    } catch (...) {
      next = rows.size();
      throw;
    }
  };
  std::vector<std::future<void>> workers(runs_at_once);
  for (auto& worker : workers) worker = std::async(std::launch::async, work);
  for (auto& worker : workers) worker.get();
  return rows;
}

void write_csv(std::ostream& out, std::span<const Summary> rows) {
  std::vector<std::string> cells;
  for (const auto& item : rows.front().items()) cells.push_back(item.key());
  fmt::print(out, "{}\n", fmt::join(cells, ","));
  for (const Summary& row : rows) {
    cells.clear();
    for (const Summary& value : row) {
      cells.push_back(value.is_string() ? value.get<std::string>() : value.dump());
    }
    fmt::print(out, "{}\n", fmt::join(cells, ","));
  }
}

}  // namespace lc::sim
