#pragma once

// Makes a workload of the files that a program leaves under LATECOMER_TRACE (runtime/trace.hpp).
//
// The program does not say where its steps end, so its *vector* does: of the allreduces that it
// repeats, the one that carries most bytes in all. Several of them back to back count as one. A
// rank's compute time in a step is the advance of its busy clock from one vector to the next. A
// rank is on time if it takes as long as the quickest does in the median step. The form
// of the vector's call gives the workload its order and its buffers. Other traffic is only weighed,
// unless a few sends in each step are nearly all of the program's bytes: those count as the halo.
// If rank 0's calls also fit another step than this one, the workload says why it gives no hours.
// So it does if the recording is cut short, which shows in a file without an end mark.

#include <filesystem>

#include "workload/key_file.hpp"
#include "workload/workload.hpp"

namespace lc::workload {

// The keys that a trace and a workload share: ranks, ranks_per_node and node_ranks.
void read_ranks(const KeyFile& keys, Workload& workload);

bool holds_trace(const std::filesystem::path& folder);

// Keeps the steps that every rank got through. Throws lc::Error naming the file that is wrong.
Workload read_trace(const std::filesystem::path& folder);

}  // namespace lc::workload
