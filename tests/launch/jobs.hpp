#pragma once

// Shared by the tests that start real processes.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>
#include <regex>
#include <set>

#include "support/command.hpp"

namespace lc::testing {

inline const std::string kRun = LATECOMER_PROGRAM " run ";
inline const std::string kMeet = TEST_PROGRAMS "/meet";
inline const std::string kWaitsInVain = "LATECOMER_STARTUP_TIMEOUT=0.3 " TEST_PROGRAMS "/stages 1";
// MPICH's launcher fails, or dies of SIGPIPE, if its ranks end before it has passed on the end of
// its input. A command behind this gets input that has no end.
#define WITH_OPEN_INPUT R"(sh -c ': | "$@" 0<>/dev/stdin' sh )"

// What `meet` has printed.
struct Views {
  std::multiset<std::string> places;  // "RANK/SIZE node NODE/NODES"
  std::multiset<std::string> ips;
  std::set<std::string> keys;

  Views& add(const Command& command) {
    const std::regex view(R"(rank (\S+ node \S+) at (\S+) key (\w+))");
    for (const std::string& line : command.lines()) {
      if (std::smatch match; std::regex_search(line, match, view)) {
        places.insert(match[1]);
        ips.insert(match[2]);
        keys.insert(match[3]);
      }
    }
    return *this;
  }
};

// The places in a job whose rank r is on node `node_of[r]`, as seen in each of `discoveries`.
inline std::multiset<std::string> places_of(const std::vector<int>& node_of, int discoveries = 1) {
  std::multiset<std::string> places;
  const int nodes = std::ranges::max(node_of) + 1;
  for (size_t i = 0; i < node_of.size() * discoveries; ++i) {
    const size_t rank = i % node_of.size();
    places.insert(fmt::format("{}/{} node {}/{}", rank, node_of.size(), node_of[rank], nodes));
  }
  return places;
}

inline const std::string kOurJob = "export LATECOMER_JOB=ours LATECOMER_SECRET=ours; ";

// Processes that meet at one loopback port.
class Job {
 public:
  Command& launcher(int node, int nodes, const std::string& rest, const std::string& env = "") {
    return commands_.emplace_back(
        kOurJob + fmt::format("{} exec {} --node {} --nodes {} --rendezvous 127.0.0.1:{} {}", env,
                              kRun, node, nodes, port(), rest));
  }

  Command& rank(int rank, int size, const std::string& env = "", const std::string& rest = "") {
    return commands_.emplace_back(
        kOurJob +
        fmt::format(
            "export RANK={} WORLD_SIZE={} MASTER_ADDR=localhost MASTER_PORT={}; {} exec {} {}",
            rank, size, port(), env, kMeet, rest));
  }

  uint16_t port() const { return port_.number(); }

  Views expect_success() {
    Views views;
    for (Command& command : commands_) {
      EXPECT_EQ(command.wait(), 0) << command.err();
      views.add(command);
    }
    return views;
  }

  void expect_all_to_fail_with(const std::string& pattern) {
    for (Command& command : commands_) {
      EXPECT_GT(command.wait(), 0);
      EXPECT_THAT(command.err(), ::testing::ContainsRegex(pattern));
    }
  }

 private:
  ReservedPort port_;
  std::deque<Command> commands_;
};

// For tests of failures that must be reported at once: waiting for this would fail them.
inline const std::string kPatient = "LATECOMER_STARTUP_TIMEOUT=1h ";

}  // namespace lc::testing
