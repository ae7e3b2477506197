#pragma once

#include "status/report.hpp"

namespace lc::status {

enum class Occasion : uint8_t { kRunning, kExit };

// `reports` are of one job, and there is at least one. The busiest few are shown.
std::string to_text(std::vector<CommReport> reports, Occasion occasion);

// Leaves the few communicators that have had the most operations, in that order.
void keep_busiest(std::vector<CommReport>& reports);

}  // namespace lc::status
