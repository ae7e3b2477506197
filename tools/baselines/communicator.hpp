#pragma once

#include "baselines/baselines.hpp"
#include "latecomer/extension.h"

namespace lc::baselines {

// As lc_comm_dup, but the copy follows the baseline of that name.
inline lc_status dup(lc_comm* comm, std::string_view name, lc_comm** copy) {
  return lc_comm_dup_with_algorithm(comm, LATECOMER_VERSION, &named(name), copy);
}

}  // namespace lc::baselines
