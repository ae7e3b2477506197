#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/error.hpp"
#include "sim/scenarios.hpp"

namespace lc::sim {
namespace {

using namespace std::chrono_literals;
using protocol::Mechanism;

// A job of the kind that the mechanism is for.
Scenario job_for(Mechanism mechanism) {
  Scenario scenario = small_job("one-late", 256);
  switch (mechanism) {
    case Mechanism::kDirectFolds:
      scenario = small_job("calm", 32);
      scenario.play.buffers = workload::Buffers::kPrivate;
      break;
    case Mechanism::kDomainFolds:
      scenario = small_job("one-late", 128, 32);
      scenario.machine.host.cores = 32;
      scenario.machine.host.memory_domains = 2;
      scenario.machine.host.remote_memory = {100};
      break;
    case Mechanism::kSlowRelief:
      scenario = small_job("slow-link", 256);
      break;
    case Mechanism::kStragglerAsRoot:
      scenario = small_job("same-late", 64);
      scenario.play.completion = workload::Completion::kLocal;
      scenario.warmup_steps = 30;
      break;
    case Mechanism::kStragglerClaims:
      scenario.workload = workload::generate({.name = "one-late",
                                              .ranks = 32,
                                              .ranks_per_node = 8,
                                              .steps = 3,
                                              .vector_bytes = 1 * kMiB},
                                             {.late = 2ms});
      scenario.machine = read_machine(MACHINES "/tcp-100g.toml");
      break;
    case Mechanism::kButterfly:
      scenario = small_job("calm", 12, 2);
      scenario.workload.vector_bytes = 16 * kKiB;
      scenario.machine = read_machine(MACHINES "/tcp-10g.toml");
      break;
    case Mechanism::kStripes:
      scenario.workload.vector_bytes = 4 * kMiB;
      break;
    case Mechanism::kRankTakes: {
      EngineCosts& costs = scenario.engine_costs[protocol::Algorithm::kLatecomer];
      costs.copies.emplace();
      costs.ranks.take_copies = 1;
      break;
    }
    case Mechanism::kTruncation:
      scenario.workload.data = workload::DataKind::kWide;
      break;
    case Mechanism::kSlowLinkPacking:
      scenario = small_job("calm", 16, 2);
      scenario.machine.fabric.link.bytes_per_ns /= 200;
      break;
    case Mechanism::kZeroPacking:
      scenario = small_job("calm", 4, 1);
      scenario.workload.data = workload::DataKind::kOwned;
      break;
    case Mechanism::kSteppingOut:
    case Mechanism::kLatePacking:
      scenario.choices.tuning.scripted = protocol::Scripted::parse("short,long,halo");
      break;
    default:
      break;
  }
  scenario.warmup_steps = std::max(scenario.warmup_steps, 8U);
  return scenario;
}

class EachMechanism : public testing::TestWithParam<size_t> {};

TEST_P(EachMechanism, IsUsedUnlessDisabledAndChangesNoBit) {
  const size_t index = GetParam();
  const auto mechanism = static_cast<Mechanism>(index);
  if (mechanism == Mechanism::kIoThreads) GTEST_SKIP() << "not modelled: see runtime.io_threads";
  Scenario scenario = job_for(mechanism);
  const Outcome with = simulate(scenario);
  scenario.choices.tuning.disabled = protocol::parse_mechanisms(protocol::kMechanismNames[index]);
  const Outcome without = simulate(scenario);
  EXPECT_GT(with.uses[index], 0);
  EXPECT_EQ(without.uses[index], 0);
  EXPECT_NE(with.events, without.events) << "the switch changes nothing";
  EXPECT_EQ(with.wrong + without.wrong, 0);
  EXPECT_EQ(with.digest, without.digest);
}

INSTANTIATE_TEST_SUITE_P(All, EachMechanism,
                         testing::Range<size_t>(0, protocol::kMechanismNames.size()),
                         [](const auto& each) {
                           std::string name(protocol::kMechanismNames[each.param]);
                           std::ranges::replace(name, '-', '_');
                           return name;
                         });

TEST(Mechanisms, AreNamedBetweenCommas) {
  EXPECT_EQ(protocol::parse_mechanisms(""), 0);
  EXPECT_EQ(protocol::parse_mechanisms("late-relief,early-folds"), 0b101);
  EXPECT_THAT([] { protocol::parse_mechanisms("early-folds,folds"); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("\"folds\" cannot be disabled")));
}

}  // namespace
}  // namespace lc::sim
