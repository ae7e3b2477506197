#pragma once

#include <iosfwd>

#include "record/record.hpp"

namespace lc::report {

// The chosen step as a timeline, in the JSON trace format that Perfetto opens. A node is a process
// and a rank a thread; messages belong to their sender.
void write_perfetto(std::ostream& out, const record::Record& record);

}  // namespace lc::report
