#pragma once

// Which collectives the ranks issue on a communicator.
//
// After a prologue, a load repeats a *cycle*: some rounds of the same batches, then a vote on
// whether to stop. The calls of a *batch* are in flight together.

#include <nlohmann/json.hpp>
#include <vector>

#include "faults/client/options.hpp"

namespace lc::faults {

enum class Kind {
  kSum,
  kSumInPlace,
  kSumShared,  // From a library buffer, with one result for the node.
  kReduce,
  kReduceScatter,
  kHalo,
  kBroadcast,
  kAllgather,
  kBarrier,
  kVote,
  kSplit,  // The part is used for one cycle and freed.
  kAverage,
  kSumFloat16,  // These two have four elements in a word.
  kAverageBfloat16,
  kAllgatherv,          // Each rank gives no words, or `words`, or twice as many.
  kSumInLibraryBuffer,  // In place, as on memory from MPI_Alloc_mem.
  kBoundedHalo,
  kAlltoall,
  kGather,
  kScatter,
  kSumOfTerms,  // Odd ranks give each sum two more terms, which cancel.
};

struct Shape {
  Kind kind;
  uint64_t words = 0;
};

struct Load {
  // The prologue: a duplicate and a split, each then played by a thread of its own.
  bool starts_threads = false;
  std::vector<std::vector<Shape>> batches;
  uint32_t rounds = 1;
};

Load make_load(const std::string& name, const Options& options);

// From which the checker knows what the call of any number was.
nlohmann::json describe(const Load& load, const Options& options);

}  // namespace lc::faults
