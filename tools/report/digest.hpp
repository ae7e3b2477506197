#pragma once

// What the page draws of one run. A record of thousands of ranks takes a hundred megabytes, so the
// page gets a few of its trees and none of its work.

#include "record/record.hpp"

namespace lc::report {

// The record must have at least one step.
nlohmann::json digest_of(const record::Record& record);

}  // namespace lc::report
