#pragma once

// What the Fortran module passes to lc_fortran_call. include/latecomer/fortran/arguments.inc has
// the same layouts. They are compiled into programs, so a change needs a new entry point.

#include <array>
#include <cstddef>
#include <cstdint>

#include "latecomer/latecomer.h"

namespace lc::runtime::fortran {

enum class Function : int {
  kAllreduce,
  kAllreduceShared,
  kReduce,
  kReduceScatter,
  kBroadcast,
  kAllgather,
  kAllgatherv,
  kBarrier,
  kHalo,
  kWait,
  kWaitAll,
  kTest,
  kWaitFor,
  kWaitLocal,
  kTestLocal,
  kWaitLocalFor,
  kSumTerms,
  kSave,
  kRestore,
  kAlltoall,
  kAlltoallv,
  kGather,
  kGatherv,
  kScatter,
  kScatterv,
  kHaloBounded,
};

constexpr bool is_wait(Function function) {
  return function >= Function::kWait && function <= Function::kWaitLocalFor;
}

// The type with which the module's procedure declares its arrays.
struct Element {
  enum class Category : int { kAny, kInteger, kLogical, kReal, kComplex, kPointer };

  Category category;
  int bytes;  // 0 if it is not known.

  bool operator==(const Element&) const = default;
};

struct Axis {
  int64_t extent;
  int64_t stride_bytes;
};

constexpr size_t kMostAxes = 15;

// An array as the compiler has passed it.
struct View {
  enum class Elements : uint8_t {
    kPlain,
    kWithParts,      // They are complex, strings, or of a derived type.
    kMayBeExtended,  // The program may see another size: only a count of them all confirms it.
  };

  bool given;
  bool may_be_unsized;  // It is of assumed size, or else empty.
  Elements elements;
  int rank;  // 0 if it is simply contiguous. `elements` and the last two are then not set.
  std::byte* address;
  int64_t count;  // Negative if the strides cannot be trusted.
  int64_t element_bytes;
  std::array<Axis, kMostAxes> axes;
};

struct Views {
  View in;
  View list;                 // The counts of an allgatherv or of the input, or the blocks to send.
  View receives;             // The counts of the output, or the blocks to receive.
  std::array<View, 8> outs;  // Except in kWaitAll, the second is the counts of a bounded halo.
};

struct Block {
  static constexpr int64_t kAfterPrevious = -INT64_MAX;

  int rank;
  int tag;
  int64_t count;
  int64_t first;  // From 1, or kAfterPrevious.
};

struct OpenRequest;

struct Arguments {
  static constexpr int kTypeOfArray = -1;

  Function function;
  Element element;
  lc_comm* comm;
  lc_op op;
  int root;
  int type;
  // For Category::kAny. In kWaitAll, a bit for each output that may be a copy. In the request of
  // kSumTerms or kScatterv or kScatter, the size of the output.
  int64_t count;
  double timeout_s;
  int done;
  int64_t request_count;  // 0 for a blocking collective.
};

}  // namespace lc::runtime::fortran
