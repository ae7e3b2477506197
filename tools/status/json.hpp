#pragma once

#include "status/finder.hpp"

namespace lc::status {

// docs/status.md describes the fields.
std::string to_json_text(const std::vector<Job>& jobs);

}  // namespace lc::status
