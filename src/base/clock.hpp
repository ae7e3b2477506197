#pragma once

#include "base/types.hpp"

namespace lc {

// For drivers only: the protocol core is told the time.
inline Time monotonic_now() { return std::chrono::steady_clock::now().time_since_epoch(); }

}  // namespace lc
