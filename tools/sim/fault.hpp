#pragma once

#include <string_view>

#include "workload/workload.hpp"

namespace lc::sim {

struct Fault {
  enum class Kind : uint8_t {
    kKill,   // Ranks stop for good.
    kPause,  // Ranks stop for a while.
    kCut,    // Nodes still reach each other, but no other node.
  };

  Kind kind;
  uint32_t first;  // Ranks or nodes, both included.
  uint32_t last;
  Time start;
  Time end;

  bool covers(uint32_t index) const { return first <= index && index <= last; }
};

// "kill:RANKS@START", "pause:RANKS@START+LENGTH" or "cut:NODES@START[+LENGTH]", with times in
// microseconds, and ranks or nodes as N or N-M. Throws lc::Error.
Fault parse_fault(const std::string& text, const workload::Workload& workload);

}  // namespace lc::sim
