#include "sim/results/phases.hpp"

#include <fmt/format.h>

#include <numeric>

namespace lc::sim {

namespace {

constexpr std::array kPhaseNames{"compute", "halo", "scalar", "way up", "way down", "agreement"};

Duration overlap(Time start, Time end, Time other_start, Time other_end) {
  return std::max(Duration(0), std::min(end, other_end) - std::max(start, other_start));
}

}  // namespace

void Phases::close(const Step& step, const Fabric& fabric, PhaseTable& table) {
  // By phase, the nodes in the order in which they finished it.
  std::array<std::vector<std::pair<Time, NodeId>>, kPhases> finishes;
  for (size_t phase = 0; phase < kPhases; ++phase) {
    for (NodeId node = 0; node < nodes_.size(); ++node)
      finishes[phase].emplace_back(nodes_[node].marks[step.number][phase], node);
    std::ranges::sort(finishes[phase]);
  }
  const auto finish_of = [&](size_t phase, size_t percent) {
    return finishes[phase][ceil_div(nodes_.size() * percent, 100) - 1].first;
  };
  std::array<size_t, kPhases> order{};
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t phase) { return finish_of(phase, 90); });

  Time start = step.start;
  for (const size_t phase : order) {
    if (finishes[phase].front().first == Time(0)) continue;  // The step has no such phase.
    PhaseTotals& totals = table[phase];
    ++totals.steps;
    for (size_t index = 0; const size_t percent : {50, 90, 100})
      totals.finished[index++] += finish_of(phase, percent) - step.start;
    for (const auto& [time, node] : std::span(finishes[phase]).last(ceil_div(nodes_.size(), 100))) {
      const bool has_late_rank = node == layout_.node_of(step.last_rank);
      ++totals.last;
      totals.last_with_late_rank += has_late_rank;
      totals.last_in_burst +=
          !has_late_rank && fabric.spare(node).work_between(start, time) < time - start;
    }
    const Time end = std::max(start, finish_of(phase, 90));
    for (NodeId node = 0; node < nodes_.size(); ++node) add_cores(node, step, start, end, totals);
    start = end;
  }
  for (Log& log : nodes_) {
    log.marks.erase(step.number);
    std::erase_if(log.work, [&](const Work& work) { return work.end <= start; });
  }
}

void Phases::add_cores(NodeId node, const Step& step, Time start, Time end, PhaseTotals& totals) {
  const Marks& marks = nodes_[node].marks[step.number];
  const auto mark_of = [&](Phase phase) { return marks[static_cast<size_t>(phase)]; };
  // After the commit a rank is back in the program, whose work is noted only when it ends.
  const std::array<std::pair<Time, Use>, 6> waits{{{mark_of(Phase::kCompute), Use::kForOwnRanks},
                                                   {mark_of(Phase::kWayUp), Use::kForAddends},
                                                   {step.last_arrival, Use::kForLateRank},
                                                   {mark_of(Phase::kWayDown), Use::kForResults},
                                                   {mark_of(Phase::kAgreement), Use::kForCommit},
                                                   {end, Use::kProgram}}};
  for (const auto& [until, wait] : waits) {
    const Time stop = std::clamp(until, start, end);
    Duration idle = static_cast<int64_t>(layout_.ranks_on(node).size()) * (stop - start);
    for (const Work& work : nodes_[node].work) {
      const Duration time = overlap(start, stop, work.start, work.end);
      totals.core_time[static_cast<size_t>(work.use)] += time;
      idle -= time;
    }
    totals.core_time[static_cast<size_t>(wait)] += idle;
    start = stop;
  }
}

std::string text_of(const PhaseTable& table) {
  std::string text =
      "| Phase | half, us | 90% | last | Cores, %: program | calls | sums | posts | takes "
      "| wait for own ranks | addends | late rank | results | commit "
      "| Last 1%, %: late rank | burst |\n|---|";
  for (size_t column = 0; column < 3 + kUses + 2; ++column) text += "--:|";
  std::array<size_t, kPhases> order{};
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t phase) { return table[phase].finished[1]; });
  for (const size_t phase : order) {
    const PhaseTotals& totals = table[phase];
    if (totals.steps == 0) continue;
    text += fmt::format("\n| {} |", kPhaseNames[phase]);
    for (const Duration time : totals.finished)
      text += fmt::format(" {:.0f} |", workload::to_us(time) / totals.steps);
    const Duration all = std::reduce(totals.core_time.begin(), totals.core_time.end());
    for (const Duration time : totals.core_time)
      text += 200 * time > all ? fmt::format(" {:.0f} |", 100.0 * time / all) : " |";
    for (const uint32_t count : {totals.last_with_late_rank, totals.last_in_burst})
      text += fmt::format(" {:.0f} |", 100.0 * count / totals.last);
  }
  return text + "\n";
}

}  // namespace lc::sim
