#pragma once

// A workload on disk: workload.toml, late.csv and bursts.csv. docs/benchmarking.md has the format.

#include <filesystem>

#include "workload/workload.hpp"

namespace lc::workload {

// The folder may instead hold a program's trace: see trace.hpp.
// Throws lc::Error naming the file, the line and the key or column that is wrong.
Workload read_workload(const std::filesystem::path& folder);

// Creates the folder if need be, and replaces the three files.
void write_workload(const Workload& workload, const std::filesystem::path& folder);

}  // namespace lc::workload
