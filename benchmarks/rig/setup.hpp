#pragma once

// What job.py tells each process of the rig, through its environment.

#include <sstream>
#include <vector>

#include "base/environment.hpp"
#include "base/types.hpp"

namespace lc::rig {

struct Setup {
  std::string wire_path = text("RIG_WIRE");  // An empty file, the same for the whole job.
  uint32_t node = number("LATECOMER_NODE", 0);
  double link_bytes_per_ns = number("RIG_GBIT", 50) / 8;
  Duration latency = microseconds("RIG_LATENCY_US");
  // One thread of the card runs on each, or in slow motion one on any. With none, whoever polls the
  // endpoint carries the bytes.
  std::vector<int> card_cores = list("RIG_CARD_CORES");
  std::string workload = text("RIG_WORKLOAD");  // A folder, whose bursts take their share of links.
  std::string late_path = text("RIG_LATE");  // Each card adds the share of payloads that were late.

  // The rest is for measuring costs: see slow_motion.cpp, turn_log.hpp and work_log.cpp.
  double slowdown = number("RIG_SLOWDOWN", 1);
  std::string host = text("RIG_HOST");
  Duration gather = microseconds("RIG_GATHER_US");  // See Endpoint::poll_gathered.
  std::string turns_path = text("RIG_TURNS");
  std::string work_path = text("RIG_WORK");

  bool in_slow_motion() const { return slowdown > 1; }

 private:
  static std::string text(const char* name) { return environment_value(name).value_or(""); }
  static double number(const char* name, double otherwise) {
    return parse_number<double>(text(name)).value_or(otherwise);
  }
  static Duration microseconds(const char* name) {
    return Duration(static_cast<int64_t>(1e3 * number(name, 0)));
  }
  static std::vector<int> list(const char* name) {
    std::istringstream words(text(name));
    std::vector<int> numbers;
    for (int each = 0; words >> each;) numbers.push_back(each);
    return numbers;
  }
};

// Never destroyed, since threads read the clock until the process has gone.
inline const Setup& setup() {
  static const Setup& read = *new Setup;
  return read;
}

}  // namespace lc::rig
