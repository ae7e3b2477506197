// Plays the head's Places against a model of daemons and launchers, which lose hosts at random.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "hosts/places.hpp"

namespace lc::hosts {
namespace {

using namespace std::chrono_literals;
using bootstrap::Reach;
using enum Machine::State;

constexpr uint32_t kNodes = 5;
constexpr uint32_t kSpares = 4;
constexpr Duration kTick = 100ms;

enum class Fault { kPower, kConnection, kNoRoute, kNoProgram, kNone };

struct Daemon {
  Fault fault = Fault::kNone;
  std::vector<Message> inbox;
  std::optional<launch::Options> launcher;
  size_t node_0 = 0;
  Time started_at{0};
  bool has_ranks = false;
  bool is_in_world = false;

  bool works() const { return launcher && fault >= Fault::kNoProgram; }
};

// It leaves out the holds and the majority, which only node 0's launcher knows about.
class Cluster {
 public:
  Cluster() {
    for (uint16_t i = 0; Daemon & daemon : daemons_) {
      const auto send = [&daemon](const Message& message) { daemon.inbox.push_back(message); };
      machines_.push_back({std::to_string(i), send, kIdle, {0, i}, true, now_});
      ++i;
    }
  }

  // Not if most nodes would be away at once, which no job survives.
  void strike(size_t host, Fault fault) {
    const auto is_at_work = [](const Daemon& each) { return each.works() && each.has_ranks; };
    if (is_at_work(daemons_[host]) && std::ranges::count_if(daemons_, is_at_work) <= kNodes / 2 + 1)
      return;
    log_ +=
        fmt::format("at {} ms: fault {} on {}\n", (now_ - 1h) / 1ms, static_cast<int>(fault), host);
    daemons_[host].fault = std::min(daemons_[host].fault, fault);
    if (fault == Fault::kConnection && machines_[host].state != kGone)
      places_.lose(machines_[host], "lost");
  }

  // Unless `ranks_come`, some are busy, and nobody is admitted.
  void play(Duration length, bool ranks_come = true) {
    for (const Time end = now_ + length; now_ < end; now_ += kTick) {
      for (size_t host = 0; host < daemons_.size(); ++host) serve(host);
      meet(ranks_come);
      places_.advance(now_);
    }
  }

  bool is_whole() const {
    return !places_.cannot_start() && std::ranges::count_if(daemons_, [&](const Daemon& each) {
                                        return each.works() && each.is_in_world &&
                                               machines_[&each - daemons_.data()].carries_job();
                                      }) == kNodes;
  }
  const std::string& log() const { return log_; }

 private:
  void serve(size_t host) {
    Daemon& daemon = daemons_[host];
    if (daemon.fault < Fault::kNoRoute) return;
    machines_[host].heard_at = now_;
    for (const Message& message : std::exchange(daemon.inbox, {})) {
      if (const auto* moved = std::get_if<Rendezvous>(&message))
        daemon.node_0 = moved->address.port;
      if (const auto* start = std::get_if<Start>(&message)) {
        EXPECT_FALSE(daemon.launcher) << log_;
        daemon.launcher = start->options;
        daemon.started_at = now_;
      }
      if (std::holds_alternative<Recall>(message) && !daemon.is_in_world) end(host, 137);
      if (std::holds_alternative<Oust>(message)) end(host, 137);
      if (std::holds_alternative<Goodbye>(message)) daemon.launcher.reset();
    }
    if (!daemon.has_ranks && now_ - daemon.started_at >= settings_.startup_timeout) end(host, 1);
  }

  void end(size_t host, int code) {
    daemons_[host].has_ranks = false;
    if (std::exchange(daemons_[host].launcher, std::nullopt) && machines_[host].state != kGone)
      places_.handle(machines_[host], Ended{code << 8});
  }

  void tell(size_t host, const launch::Report& report) {
    if (daemons_[host].launcher && daemons_[host].fault >= Fault::kNoRoute &&
        machines_[host].state != kGone)
      places_.handle(machines_[host], report);
  }

  void meet(bool ranks_come) {
    const size_t first = places_.node_0() != nullptr ? places_.node_0()->rendezvous.port : 0;
    const auto is_met = [&](const Daemon& each) {
      return each.works() && each.node_0 == first && daemons_[first].works();
    };
    std::map<uint32_t, size_t> chosen;
    for (size_t host = 0; const Daemon& each : daemons_) {
      if (is_met(each) && (each.has_ranks || !chosen.contains(each.launcher->launcher)))
        chosen[each.launcher->launcher] = host;
      if (!each.has_ranks) tell(host, launch::Calling{is_met(each) || host == first});
      ++host;
    }
    if (is_whole()) return;
    if (ranks_come && chosen.size() == kNodes) return admit(chosen);
    launch::Rejoining report{.in_a_hurry = true};
    for (uint32_t node = 1; node < kNodes; ++node) {
      if (!chosen.contains(node) || !daemons_[chosen[node]].has_ranks)
        report.vacant.push_back(node);
    }
    for (size_t host = 0; host < daemons_.size(); ++host) {
      report.host = is_met(daemons_[host]) ? Reach::kMet : Reach::kSilent;
      if (daemons_[host].has_ranks) tell(host, report);
    }
  }

  void admit(const std::map<uint32_t, size_t>& chosen) {
    const bool is_a_try =
        std::ranges::all_of(chosen, [&](auto each) { return daemons_[each.second].has_ranks; });
    ++generation_;
    for (const auto& [node, host] : chosen) {
      Daemon& daemon = daemons_[host];
      if (is_a_try) {
        daemon.is_in_world = true;
        tell(host, launch::Formed{generation_});
      } else if (!daemon.has_ranks && daemon.fault == Fault::kNoProgram) {
        end(host, 127);
      } else if (!std::exchange(daemon.has_ranks, true)) {
        EXPECT_EQ(daemon.launcher->earlier_starts, starts_[node]) << log_;
        tell(host, launch::Started{++starts_[node]});
      }
    }
  }

  Time now_ = 1h;
  std::vector<Daemon> daemons_{kNodes + kSpares};
  std::array<uint32_t, kNodes> starts_{};
  uint64_t generation_ = 1;
  std::string log_;
  const Job job_{.hosts = std::vector<Host>(kNodes + kSpares, {"", 1}), .spares = kSpares};
  const Settings settings_;
  std::deque<Machine> machines_;
  InputFeed input_{true};
  Places places_{job_, settings_, machines_, input_,
                 [this](const auto& text) { log_ += text + "\n"; }};
};

TEST(SpareLosses, NoneEndsTheJobWhileASpareIsLeft) {
  constexpr std::array<Duration, 6> kGaps = {0s, kTick, 2 * kTick, 2s, 6s, 20s};
  for (uint32_t seed = 1; seed <= 400; ++seed) {
    std::mt19937 random(seed);
    Cluster cluster;
    for (uint32_t loss = 0; loss < kSpares; ++loss) {
      cluster.play(kGaps[random() % kGaps.size()]);
      const size_t host = random() % (kNodes + kSpares);
      cluster.strike(host, static_cast<Fault>(random() % 4));
    }
    cluster.play(60s);
    EXPECT_TRUE(cluster.is_whole()) << "seed " << seed << "\n" << cluster.log();
  }
}

TEST(SpareLosses, ASpareThatTiresComesAgainForAnyNode) {
  for (size_t node = 0; node < kNodes; ++node) {
    Cluster cluster;
    cluster.play(2s);
    cluster.strike(node, Fault::kConnection);
    cluster.play(300s, /*ranks_come=*/false);
    cluster.play(10s);
    EXPECT_TRUE(cluster.is_whole()) << cluster.log();
  }
}

// Three nodes and a spare. Node 0 has started its ranks, and misses node 1.
class MissedNode : public ::testing::Test {
 protected:
  MissedNode() {
    for (uint16_t i = 0; i < 4; ++i) {
      const auto send = [this, i](const Message& message) {
        if (const auto* start = std::get_if<Start>(&message); start != nullptr && i == 3)
          spares_options_ = start->options;
      };
      machines_.push_back({std::to_string(i), send, kIdle, {0, i}, true, now_});
    }
    places_.advance(now_);
    places_.handle(machines_[0], launch::Started{1});
    places_.handle(machines_[2], launch::Started{1});
  }

  void play(Duration length) {
    for (const Time end = now_ + length; now_ < end; now_ += kTick) {
      for (Machine& each : machines_) {
        if (each.is_connected) each.heard_at = now_;
      }
      places_.handle(machines_[0], launch::Rejoining{.host = Reach::kMet, .vacant = {1}});
      places_.advance(now_);
    }
  }

  Time now_ = 1h;
  const Job job_{.hosts = std::vector<Host>(4, {"", 1}), .spares = 1};
  const Settings settings_;
  std::deque<Machine> machines_;
  InputFeed input_{true};
  Places places_{job_, settings_, machines_, input_, [](const auto&) {}};
  std::optional<launch::Options> spares_options_;
};

TEST_F(MissedNode, ThatIsStoppedMayHaveStartedRanks) {
  machines_[1].is_stopped = true;
  play(10s);
  EXPECT_EQ(spares_options_.value_or(launch::Options()).earlier_starts, 1);
}

TEST_F(MissedNode, ThatHasFinishedHasAllItsTimeForARedialAfterAnOutage) {
  Machine& node = machines_[1];
  places_.handle(node, launch::Started{1});
  places_.handle(node, launch::Finished{});
  places_.handle(node, Ended{0});
  now_ += 12s;
  node.is_connected = false;
  node.connected_at = now_;
  play(20s);
  EXPECT_FALSE(spares_options_);
  play(5s);
  EXPECT_TRUE(spares_options_);
}

}  // namespace
}  // namespace lc::hosts
