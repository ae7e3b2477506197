#include <gtest/gtest.h>

#include "baselines/baselines.hpp"
#include "sim/node/engine_thread.hpp"
#include "sim/scenarios.hpp"

namespace lc::sim {
namespace {

using namespace std::chrono_literals;
using engine::Event;
using protocol::Algorithm;

constexpr uint32_t kNodes = 8;
constexpr uint32_t kPieces = 32;

// A fixed grid of one row, whose counts are known.
Scenario job_with(const EngineCosts& costs) {
  Scenario scenario = small_job("calm", 8 * kNodes);
  scenario.warmup_steps = 3;  // Until every peer has been granted slots.
  scenario.play.baseline = "grid-agreed";
  scenario.choices.tuning = {.piece_bytes = kMiB / kPieces, .row_nodes = kNodes, .engines = 1};
  // Further halo blocks of a message would be charged as pieces.
  scenario.choices.tuning.disabled = protocol::parse_mechanisms("merged-messages");
  scenario.engine_costs = {{baselines::kGridAgreed, costs}};
  return scenario;
}

// What the mean node pays in a step.
double bill_us(const EngineCosts& costs) {
  const auto engine_us = [](const Scenario& scenario) {
    const workload::Summary summary = summary_of(scenario);
    return summary["node_message_cpu_us"].get<double>() + summary["node_control_us"].get<double>();
  };
  return engine_us(job_with(costs)) - engine_us(job_with({}));
}

double times_charged(Event event) {
  EngineCosts costs;
  costs.events[static_cast<size_t>(event)] = 100us;
  return bill_us(costs) / 100;
}

TEST(EngineCosts, EachEventIsChargedAsOftenAsItHappens) {
  constexpr double kForOtherOwners = kPieces - 1.0 * kPieces / kNodes;
  for (const auto& [event, times] :
       std::map<Event, double>{{Event::kSendContribution, kForOtherOwners},
                               {Event::kReceiveContribution, kForOtherOwners},
                               {Event::kSendResult, kForOtherOwners},
                               {Event::kReceiveResult, kForOtherOwners},
                               {Event::kLocalPiece, kPieces},
                               {Event::kHaloRank, 8},
                               {Event::kEntry, 3},
                               {Event::kArrival, 3},
                               {Event::kVectorEntry, 1},
                               {Event::kVectorArrival, 1}}) {
    EXPECT_NEAR(times_charged(event) / times, 1, 0.15)
        << engine::kEventNames[static_cast<size_t>(event)];
  }
}

TEST(EngineCosts, NothingThatIsMeasuredGoesUncharged) {
  for (size_t event = 0; Event(event) != Event::kOwnWork; ++event)
    EXPECT_GT(times_charged(Event(event)), 0.5) << engine::kEventNames[event];
}

TEST(EngineCosts, MessagesShareTheCostOfATurnWhenTheEngineFallsBehind) {
  const auto turns = [](Duration cost) {
    EngineCosts costs{.turn = cost};
    costs.events.fill(1ns);
    return bill_us(costs) / workload::to_us(cost);
  };
  EXPECT_GT(turns(100us), 3);
  EXPECT_GT(turns(500ns), 2 * turns(100us));
}

TEST(EngineCosts, EveryAlgorithmPaysWhatIsShipped) {
  const EngineCostTable table = read_engine_costs(MACHINES "/costs/engine.toml");
  for (const char* name : {"", "grid", "grid-agreed", "binomial", "doubling", "halving"}) {
    const Algorithm algorithm = baselines::named(name);
    engine::Tally message;
    message.add(Event::kSendContribution);
    message.add(Event::kLocalPiece);
    EXPECT_GT(costs_for(algorithm, table).of(message), 0ns) << name;
  }
  EXPECT_ANY_THROW(costs_for(baselines::kGrid, {{Algorithm::kLatecomer, {}}}));
}

// What the mean node pays in a step for a change to a table in which no pass costs anything.
template <typename Change>
double surcharge_us(const char* key, Change change) {
  EngineCosts costs;
  costs.copies.emplace();
  const double before = summary_of(job_with(costs))[key];
  change(costs);
  const workload::Summary after = summary_of(job_with(costs));
  EXPECT_EQ(after["wrong"], 0);
  return after[key].get<double>() - before;
}

double copy_us(double bytes) {
  return workload::to_us(job_with({}).machine.host.core_copy.time_for(bytes));
}

workload::Summary summary_with_takes(double by_engines, double by_ranks, bool ranks_may = true) {
  EngineCosts costs{.ranks = {.take_copies = by_ranks}};
  costs.copies.emplace();
  for (const Event end : {Event::kReceiveContribution, Event::kReceiveResult, Event::kReceiveHalo})
    costs.copies->at(static_cast<size_t>(end)) = by_engines;
  Scenario scenario = job_with(costs);
  if (!ranks_may) scenario.choices.tuning.disabled |= protocol::parse_mechanisms("rank-takes");
  return summary_of(scenario);
}

TEST(ByteCosts, BodiesArePaidForOnceByWhoeverTakesThem) {
  const auto paid_us = [](double by_engines, double by_ranks, bool ranks_may) {
    const char* key = "node_message_cpu_us";
    return summary_with_takes(by_engines, by_ranks, ranks_may)[key].get<double>() -
           summary_with_takes(0, 0)[key].get<double>();
  };
  const double by_engines_us = paid_us(3, 0, true);
  EXPECT_GT(by_engines_us, 3 * copy_us(2 * (kMiB - 1.0 * kMiB / kNodes)));
  EXPECT_NEAR(paid_us(0, 3, true) / by_engines_us, 1, 0.05);
  EXPECT_NEAR(paid_us(0.5, 3, true) / by_engines_us, 1, 0.05);
  EXPECT_NEAR(paid_us(0, 3, false) / by_engines_us, 1, 0.05);
}

TEST(ByteCosts, RanksTakeBodiesSideBySide) {
  EXPECT_LT(summary_with_takes(0, 100)["exposed_us"].get<double>(),
            summary_with_takes(100, 0)["exposed_us"].get<double>() / 2);
}

TEST(ByteCosts, RanksPayToSealWhatTheyMake) {
  const auto seal = [](EngineCosts& costs) { costs.ranks.seal_copies = 2; };
  EXPECT_NEAR(surcharge_us("node_fold_us", seal) / copy_us(2 * kMiB), 1.1, 0.15);
  EXPECT_NEAR(surcharge_us("node_sum_us", seal) / copy_us(2.0 * kMiB / kNodes), 1, 0.1);
  EXPECT_GT(surcharge_us("node_copy_us", seal), 0);
}

TEST(ByteCosts, NothingOfTheRanksGoesUncharged) {
  EXPECT_GT(surcharge_us("node_fold_us", [](auto& costs) { costs.ranks.fold_factor = 2; }), 100);
  EXPECT_GT(surcharge_us("node_sum_us", [](auto& costs) { costs.ranks.sum_factor = 2; }), 10);
  EXPECT_GT(surcharge_us("node_copy_us", [](auto& costs) { costs.ranks.halo_copies = 2; }), 10);
  EXPECT_GT(surcharge_us("mean_step_us", [](auto& costs) { costs.ranks.call = 100us; }), 300);
  EXPECT_GT(surcharge_us("mean_step_us", [](auto& costs) { costs.ranks.help = 100us; }), 300);
}

TEST(ByteCosts, ATableWithoutThemPaysTheMachinesChecksumAndOneCopy) {
  const EngineCosts stored =
      read_engine_costs(MACHINES "/costs/engine-epyc.toml").at(Algorithm::kLatecomer);
  EXPECT_EQ(stored.events[static_cast<size_t>(Event::kSendContribution)], 12586ns);
  EXPECT_FALSE(stored.copies);
  EngineCosts spelt_out{stored.empty_turn, stored.turn, stored.events};
  const double checksum = job_with({}).machine.host.core_copy.bytes_per_ns / kUsualChecksumGbyte;
  spelt_out.copies = {0, checksum, 0, checksum, 0, 1 + checksum, 1 + checksum, 1 + checksum};
  const auto step_us = [](const EngineCosts& costs) {
    return summary_of(job_with(costs))["mean_step_us"].get<double>();
  };
  EXPECT_NEAR(bill_us(stored) / bill_us(spelt_out), 1, 0.01);
  EXPECT_NEAR(step_us(stored) / step_us(spelt_out), 1, 0.01);
}

TEST(EngineThread, ResumesAtItsFirstLookAfterTheLease) {
  const auto delay_after_driving_for = [](Duration time) {
    EngineThread thread;
    thread.note_driver_came(1s);
    thread.note_driver_left(1s + time);
    Time now = 1s + time;
    while (thread.resumes_at(now) > now) now = thread.resumes_at(now);
    return now - (1s + time);
  };
  EXPECT_EQ(delay_after_driving_for(50us), 350us);
  EXPECT_EQ(delay_after_driving_for(750us), 250us);
  Duration longest{0};
  for (Duration time = 100ms; time < 102ms; time += 100us)
    longest = std::max(longest, delay_after_driving_for(time));
  EXPECT_GT(longest, 2ms);
  EXPECT_LE(longest, 2200us);
}

}  // namespace
}  // namespace lc::sim
