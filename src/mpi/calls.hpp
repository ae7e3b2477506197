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
  kBarrier,
  kNeighborAlltoall,
};
inline constexpr size_t kCalls = static_cast<size_t>(Call::kNeighborAlltoall) + 1;

std::string_view name_of(Call call);

// Taken, or the reason why not. In a correct program it is the same on all ranks.
enum class Fate : uint8_t {
  kTaken,
  kNotChosen,
  kOperation,
  kDatatype,
  kEmpty,
  kHuge,
  kInvalid,
  kOneRank,
  kForeignComm,
  kNotSetUp,
  kNoRoom,
};
inline constexpr size_t kFates = static_cast<size_t>(Fate::kNoRoom) + 1;

struct Choice {
  static constexpr int64_t kNever = INT64_MAX;

  // From LATECOMER_MPI_CALLS. Throws if it is malformed.
  static Choice parse(std::string_view text);

  bool takes(Call call, int64_t bytes) const {
    return bytes >= least_bytes[static_cast<size_t>(call)];
  }

  std::array<int64_t, kCalls> least_bytes{};
};

}  // namespace lc::mpi
