// Machines that stall: all ranks of a node stop, and its kernel too, so that data to it is held up.

#include <fmt/format.h>

#include <set>

#include "protocol/recovery/overlay.hpp"
#include "protocol/test_data.hpp"
#include "recovery/sim/dice.hpp"
#include "recovery/sim/history.hpp"

namespace lc::faultsim {

namespace {

using Kind = Fault::Kind;

constexpr Duration kLongestHarmlessStall = 1300ms;
// The stalls begin within this time, and a loss in its first half.
constexpr Duration kSpan = 4s;
constexpr Time kBegin = 1s;
// A machine runs for at least this long between two stalls.
constexpr Duration kBreather = 200ms;

struct Stall {
  NodeId node;
  int start_ms;
  int length_ms;
};

// Of 256 virtual machines with one core and 32 ranks each: journal/machines-that-stall.md.
constexpr uint32_t kRecordedNodes = 256;
constexpr Stall kRecorded[] = {
    {151, 6660, 370},  {75, 8580, 610},   {151, 10490, 7740}, {169, 10570, 560},  {21, 10700, 690},
    {213, 10900, 580}, {75, 10930, 1070}, {132, 11230, 540},  {161, 11300, 680},  {56, 11400, 520},
    {238, 11490, 470}, {237, 11490, 690}, {8, 11530, 480},    {246, 11590, 640},  {72, 11600, 720},
    {123, 11610, 790}, {208, 11610, 610}, {219, 11630, 490},  {199, 11640, 760},  {75, 12190, 490},
    {246, 12490, 450}, {106, 12530, 390}, {74, 12590, 340},   {254, 12590, 520},  {161, 12610, 670},
    {75, 12640, 1200}, {66, 12680, 1070}, {135, 12890, 400},  {132, 12890, 1010}, {246, 12940, 770},
    {235, 12970, 380}, {199, 13030, 440}, {47, 13350, 540},   {56, 13470, 500},   {66, 13760, 500},
    {75, 13800, 550},  {246, 13940, 540}, {135, 13990, 700},  {21, 14040, 430},   {161, 14180, 340},
    {123, 14200, 530}, {75, 14330, 530},  {47, 14470, 500},   {66, 14490, 500},   {62, 14620, 410},
    {123, 14830, 740}, {75, 14840, 870},  {161, 15190, 480},  {219, 15260, 340},  {75, 16270, 810},
    {123, 16330, 420}, {47, 16590, 520},  {10, 16840, 730},   {10, 17370, 1420},  {75, 17570, 570},
    {47, 18290, 540},  {104, 18470, 870}, {10, 18700, 900},   {151, 19200, 410},  {104, 19330, 930},
    {10, 19480, 550},  {72, 19770, 470},  {10, 20150, 740},   {151, 20200, 430},  {47, 20370, 970},
    {104, 20590, 450}, {171, 20890, 430}, {10, 20900, 490},   {104, 21030, 410},  {17, 21350, 950},
    {47, 21370, 540},  {104, 21430, 440}, {104, 21860, 630},  {47, 21890, 460},   {104, 22480, 410},
    {21, 22530, 680},  {162, 22550, 480}, {47, 22580, 420},   {49, 22870, 480},   {112, 22870, 420},
    {135, 22890, 360}, {104, 22890, 450}, {180, 23300, 430},  {171, 23310, 420},  {76, 23320, 380},
    {104, 23500, 400}, {162, 23520, 420}};

// A stretch of the record for each 256 nodes, turned round the ring.
std::vector<Stall> recorded_stalls(Dice& dice, uint32_t nodes) {
  std::vector<Stall> stalls;
  for (uint32_t first = 0; first < nodes; first += kRecordedNodes) {
    const auto from_ms = static_cast<int>(dice.between(10'000, 20'000));
    const uint32_t turn = dice.below(kRecordedNodes);
    for (const auto& [node, start_ms, length_ms] : kRecorded)
      stalls.push_back(
          {(first + (node + turn) % kRecordedNodes) % nodes, start_ms - from_ms, length_ms});
  }
  return stalls;
}

std::vector<Stall> drawn_stalls(Dice& dice, uint32_t nodes) {
  std::vector<Stall> stalls(dice.between(1, nodes / 2));
  for (Stall& stall : stalls) {
    stall = {dice.below(nodes), static_cast<int>(dice.below(kSpan / 1ms)),
             static_cast<int>(dice.percent(30) ? 1300 : dice.between(300, 1300))};
  }
  return stalls;
}

Fault fault_of_node(Kind kind, std::span<const Rank> ranks, Time at, Duration lasts) {
  Fault fault{kind, {ranks.begin(), ranks.end()}, {}, lasts, Fault::Anchor::kStart};
  fault.delay = at;
  fault.stops_machine = kind == Kind::kPause;
  return fault;
}

bool is_harmless(const Fault& fault) { return fault.lasts <= kLongestHarmlessStall; }

}  // namespace

Scenario stalling_scenario(uint64_t seed, uint32_t nodes, uint32_t ranks_per_node) {
  Dice dice(mix(seed, 31));
  const bool is_recorded = nodes != 0;
  if (!is_recorded) {
    nodes = dice.between(5, 20);
    ranks_per_node = dice.one_of({1, 2, 4});
  }
  Scenario scenario{seed, std::vector(nodes, ranks_per_node), protocol::recovery::kCommitteeSeats};
  const protocol::Layout layout = protocol::layout_of(scenario.ranks_by_node);
  scenario.calls.assign(12, {1, false, 400ms});
  scenario.calls.push_back({0, false, 2s});
  scenario.habits.resize(layout.rank_count(), {.exits_after = 2s});
  scenario.shrinks = true;
  scenario.worst_latency = 3ms;
  scenario.worst_wake_up = is_recorded ? 20ms : 2ms;
  scenario.datagram_cost = 40us;

  std::vector<Time> free_at(nodes, kBegin);
  if (dice.percent(80)) {
    const NodeId node = dice.below(nodes);
    const Kind kind = dice.one_of({Kind::kKill, Kind::kPowerLoss, Kind::kPause});
    scenario.faults.push_back(fault_of_node(kind, layout.ranks_on(node),
                                            kBegin + dice.up_to(kSpan / 2),
                                            kind == Kind::kPause ? 7740ms : kNever));
    free_at[node] = kNever;
  }
  std::vector<Stall> stalls =
      is_recorded ? recorded_stalls(dice, nodes) : drawn_stalls(dice, nodes);
  std::ranges::stable_sort(stalls, {}, &Stall::start_ms);
  for (const auto& [node, start_ms, length_ms] : stalls) {
    const Time at = kBegin + start_ms * 1ms;
    if (at < free_at[node] || at > kBegin + kSpan) continue;
    const Duration lasts = std::min<Duration>(length_ms * 1ms, kLongestHarmlessStall);
    scenario.faults.push_back(fault_of_node(Kind::kPause, layout.ranks_on(node), at, lasts));
    free_at[node] = at + lasts + kBreather;
  }
  return scenario;
}

std::optional<std::string> check_stalling(const Scenario& scenario, const History& history) {
  std::vector<Rank> lost;
  if (!is_harmless(scenario.faults.front())) lost = scenario.faults.front().ranks;
  for (Rank rank = 0; rank < history.programs.size(); ++rank) {
    const History::Program& program = history.programs[rank];
    const auto broken = [&](const char* rule) {
      return fmt::format("stalls: {} (rank {})", rule, rank);
    };
    if (lost.empty() && program.shrinks) return broken("a false alarm");
    if (lost.empty() || std::ranges::binary_search(lost, rank)) continue;
    if (!program.goes_on_without) return broken("a survivor cannot go on");
    if (!std::ranges::includes(lost, *program.goes_on_without))
      return broken("a survivor is left out");
    if (*program.goes_on_without != lost) return broken("the loss needs a second shrink");
  }
  if (std::optional<std::string> violation = check_shrinks(scenario, history)) return violation;
  return check(scenario, history);
}

}  // namespace lc::faultsim
