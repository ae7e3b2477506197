#pragma once

// Which machines are blamed again and again, and yet come back each time.
//
// A *strike* is a rejoin to which a verdict has blamed one of the machine's ranks. Every third
// within an hour makes the machine *sick* for the rest of that rejoin.

#include <map>
#include <vector>

#include "bootstrap/lineup.hpp"

namespace lc::bootstrap {

class Strikes {
 public:
  static constexpr size_t kUntilSick = 3;

  // `generation` is that of the world that has failed, and counts once. Returns whether the machine
  // has just become sick.
  bool add(uint32_t member, uint64_t launcher, uint64_t generation, Time now);
  // For a selection in which all ranks wait, but not for the members that have been `replaced`.
  // Names the sick on standard error.
  void add_all(const Selection& selection, std::span<const uint32_t> replaced, uint64_t generation,
               Time now);

  // One that has become sick since then, in the rejoin after that generation. Zero if there is
  // none: the host cannot give away its own place.
  uint32_t sick_member(uint64_t generation, Time since) const;

 private:
  struct Strike {
    uint64_t launcher;
    uint64_t generation;
    Time at;
  };

  std::map<uint32_t, std::vector<Strike>> strikes_;  // By member.
};

}  // namespace lc::bootstrap
