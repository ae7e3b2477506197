#pragma once

#include <CLI/CLI.hpp>

#include "cli/option_types.hpp"
#include "sim/scenario.hpp"

namespace lc::cli {

inline constexpr const char* kChoicesGroup = "The runtime's choices";

// From a path, or the name of one that is shipped.
sim::Machine read_named_machine(const std::string& name);

// The machine, our costs on it, and the warm-up. The machine file is read as soon as it is named.
void add_machine_options(CLI::App& command, sim::Scenario& scenario);
// Those, and the others that sim and sweep share.
void add_model_options(CLI::App& command, sim::Scenario& scenario);

// Takes one size or several.
template <typename Target>
CLI::Option* add_piece_bytes(CLI::App& command, Target& bytes) {
  return add_size(command, "--piece-bytes", bytes,
                  "Between nodes [chosen online; 32K for a baseline]")
      ->check(CLI::Range(uint64_t{512}, protocol::kOperationBytes).description(""))
      ->group(kChoicesGroup);
}

}  // namespace lc::cli
