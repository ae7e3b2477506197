#pragma once

#include <optional>
#include <string>

#include "base/types.hpp"

namespace lc::calibrate {

struct Options {
  Duration length;        // Of the probes of cores and links. Those of a stack take twice as long.
  Duration stall_length;  // For how long stalls are counted.
  bool assume_stack;      // Take it that the cores carry the packets, even if they are not seen to.
};

// The program of every rank of a job. Returns the text of a machine file on rank 0. Throws
// lc::Error if the job has one node, or loses one.
std::optional<std::string> calibrate(const Options& options);

}  // namespace lc::calibrate
