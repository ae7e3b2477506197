#pragma once

// What the ranks add up, and what they must get. No code of the library has a part in either.

#include "recovery/sim/scenario.hpp"

namespace lc::faultsim {

struct Values {
  std::vector<Bytes> inputs;  // By rank.
  Bytes sum;
};

// Of the call numbered `seq`.
Values values_of(const Scenario& scenario, Seq seq);

}  // namespace lc::faultsim
