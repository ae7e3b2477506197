#pragma once

// What would make a job's steps shorter, as far as its summary can tell.

#include "status/report.hpp"

namespace lc::status {

// At most two lines, and none if no change promises much.
std::string advise(const CommReport& report);

}  // namespace lc::status
