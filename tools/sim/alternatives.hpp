#pragma once

// What a lab can do about one program on one machine, each as a scenario.

#include "sim/scenario.hpp"

namespace lc::sim {

struct Alternative {
  std::string key;
  std::string text;
  Scenario scenario;
};

// `program` has the order of the program's calls. Over TCP, its machine pays what `sockets` does
// for a message, a byte and waking a thread. A machine that has sockets already gets no such
// scenario.
std::vector<Alternative> alternatives_for(const Scenario& program, const HostFigures& sockets);

}  // namespace lc::sim
