#pragma once

// Reading what a launcher has left in the environment. Each throws LC_ERR_STARTUP if it is wrong.

#include <cstdint>
#include <optional>
#include <string>

#include "base/fd.hpp"

namespace lc::bootstrap {

// `last` is included.
uint32_t number_variable(const char* name, uint32_t first, uint32_t last);

// A copy of the inherited socket whose number is in the variable. The original stays open.
Fd socket_variable(const char* name);

// The same, for one to `latecomer run`, which says in this variable what it speaks there.
inline constexpr const char* kVersionVariable = "LATECOMER_INTERNAL_VERSION";
Fd launcher_socket(const char* name);

// What another process's variable was when it started. Nothing if we may not look. Does not throw.
std::optional<std::string> variable_at_start(pid_t pid, std::string_view name);

// Whether one of our ancestors had the variable as we have it, but not yet the sign.
bool comes_from_outside(const char* variable, const char* sign);

// Whether PMI_FD is set, and not merely passed on by a nearer launcher of another kind.
bool has_pmi_descriptor();

}  // namespace lc::bootstrap
