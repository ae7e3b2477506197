#pragma once

// Which calls the user wants taken, and what may become of one.

#include <array>
#include <cstdint>
#include <string_view>

namespace lc::mpi {

enum class Call : uint8_t {
  kAllreduce,
  kReduce,
  kReduceScatter,
  kReduceScatterBlock,
  kBcast,
  kAllgather,
  kAllgatherv,
  kBarrier,
  kNeighborAlltoall,
  // These are only counted.
  kGather,
  kScatter,
  kAlltoall,
  kNeighborAllgather,
  kScan,
  // The starts of the first four's persistent forms.
  kAllreduceInit,
  kReduceInit,
  kReduceScatterInit,
  kReduceScatterBlockInit,
};
// Those that can be taken.
inline constexpr size_t kCalls = static_cast<size_t>(Call::kNeighborAlltoall) + 1;

std::string_view name_of(Call call);

constexpr Call persistent_form_of(Call reduction) {
  return static_cast<Call>(static_cast<int>(reduction) + static_cast<int>(Call::kAllreduceInit));
}

// Taken, or the reason why not. In a correct program it is the same on all ranks.
enum class Disposition : uint8_t {
  kTaken,
  kCarried,  // See carried_sum.hpp.
  kSlower,
  kNotChosen,
  kOtherCollective,
  kOperation,
  kDatatype,  // A sum of a floating type is carried instead.
  kEmpty,
  kInvalid,
  kOneRank,
  // For these reasons, a floating-point sum is carried instead.
  kHuge,
  kNoWorld,
  kForeignComm,
  kNotSetUp,
  kSetUpFailed,
  kNoRoom,
};
inline constexpr size_t kDispositions = static_cast<size_t>(Disposition::kNoRoom) + 1;

// What the choice of a call may depend on, besides its size.
enum class Case : uint8_t {
  kExactSum,  // Of floating-point numbers, wherever the ranks are.
  kOneNode,
  kSeveralNodes,
};
inline constexpr size_t kCases = static_cast<size_t>(Case::kSeveralNodes) + 1;

struct Choice {
  static constexpr int64_t kNever = INT64_MAX;
  using Sizes = std::array<int64_t, kCases>;

  // From LATECOMER_MPI_CALLS. Throws if it is malformed.
  static Choice parse(std::string_view text);

  // kTaken, kSlower or kNotChosen.
  Disposition disposition(Call call, Case which, int64_t bytes) const;

  // Ranks agree by taking the maximum of every number.
  std::array<Sizes, kCalls> least_bytes{};
  int64_t automatic = 0;  // Whether the text had `auto`.
};

}  // namespace lc::mpi
