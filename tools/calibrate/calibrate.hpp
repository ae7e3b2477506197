#pragma once

#include <optional>
#include <string>

#include "base/types.hpp"

namespace lc::calibrate {

// The program of every rank of a job. Measures for about `length`, and returns the text of a
// machine file on rank 0. If the cores are found, or assumed, to carry the packets, it takes nearly
// four times as long. Throws lc::Error if the job has one node, or loses one.
std::optional<std::string> calibrate(Duration length, bool assume_stack);

}  // namespace lc::calibrate
