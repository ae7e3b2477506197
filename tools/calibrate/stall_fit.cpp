#include "calibrate/stall_fit.hpp"

#include <cmath>
#include <map>
#include <numeric>
#include <set>

#include "calibrate/samples.hpp"

namespace lc::calibrate {
namespace {

// Fewer of a node's paths may stall together by chance.
constexpr size_t kPeersOfAMachineStall = 3;
// A machine file takes no shorter stall.
constexpr double kShortestNs = 1e5;
// Below the limit of a machine file by more than rounding.
constexpr double kMostShareOfTime = 0.9 * sim::StallRate::kMostShareOfTime;

bool involves(const Delay& delay, double node) { return delay.node == node || delay.peer == node; }
bool overlap(const Delay& one, const Delay& other) {
  return one.start_ns < other.end_ns() && other.start_ns < one.end_ns();
}

// A machine at either end was frozen for half of the delay, at some time in the round.
bool is_explained(Delay receipt, const StallRecord& record) {
  const double delay_ns = receipt.length_ns;
  receipt.start_ns -= record.usual_round_ns;
  receipt.length_ns += record.usual_round_ns;
  double frozen_ns = 0;
  for (const Delay& freeze : record.freezes) {
    if (involves(receipt, freeze.node) && overlap(receipt, freeze)) frozen_ns += freeze.length_ns;
  }
  return 2 * frozen_ns >= delay_ns;
}

// The other ends of the node's delays that overlap the first of all.
size_t peers_delayed(std::span<const Delay> delays, double node) {
  std::set<double> peers;
  for (const Delay& delay : delays) {
    if (involves(delay, node) && overlap(delay, delays.front()))
      peers.insert(delay.node == node ? delay.peer : delay.node);
  }
  return peers.size();
}

// Removes the delays that `belongs` accepts and that overlap the first, and returns their median.
template <typename Belongs>
double take_stall(std::vector<Delay>& delays, Belongs belongs) {
  const Delay first = delays.front();
  Samples lengths;
  std::erase_if(delays, [&](const Delay& delay) {
    if (!belongs(delay) || !overlap(delay, first)) return false;
    lengths.add(delay.length_ns);
    return true;
  });
  return lengths.median();
}

// `watched_s` is summed over the machines or paths.
std::vector<sim::StallRate> rates_of(std::span<const double> lengths_ns, double watched_s) {
  std::map<int, std::vector<double>> octaves;
  for (const double length_ns : lengths_ns) {
    if (length_ns >= kShortestNs) octaves[std::ilogb(length_ns / 1e6)].push_back(length_ns);
  }
  std::vector<sim::StallRate> rates;
  for (const auto& [octave, stalls] : octaves) {
    const double mean_ns = std::reduce(stalls.begin(), stalls.end()) / stalls.size();
    rates.push_back({Duration(static_cast<int64_t>(mean_ns)),
                     std::min(stalls.size() / watched_s, kMostShareOfTime * 1e9 / mean_ns)});
  }
  return rates;
}

}  // namespace

StallFit fit_stalls(const StallRecord& record) {
  std::vector<double> machine_ns;
  std::vector<double> path_ns;
  machine_ns.reserve(record.freezes.size());
  for (const Delay& freeze : record.freezes) machine_ns.push_back(freeze.length_ns);

  std::vector<Delay> left = record.late_receipts;
  std::erase_if(left, [&](const Delay& receipt) { return is_explained(receipt, record); });
  std::ranges::sort(left, std::greater(), &Delay::length_ns);
  while (!left.empty()) {
    const Delay longest = left.front();
    const auto peers_of = [&](double node) { return peers_delayed(left, node); };
    const double suspect = std::ranges::max({longest.node, longest.peer}, {}, peers_of);
    const bool whole_machine = peers_of(suspect) >= kPeersOfAMachineStall;
    const double length_ns = take_stall(left, [&](const Delay& delay) {
      return whole_machine ? involves(delay, suspect)
                           : involves(delay, longest.node) && involves(delay, longest.peer);
    });
    (whole_machine ? machine_ns : path_ns).push_back(length_ns);
  }
  const double machine_s = record.costs.size() * record.length_ns / 1e9;
  return {rates_of(machine_ns, machine_s), rates_of(path_ns, machine_s * record.targets / 2)};
}

}  // namespace lc::calibrate
