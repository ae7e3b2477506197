#pragma once

// Which calls the user wants taken, and the count of what became of them.

#include <array>
#include <atomic>
#include <cstdint>
#include <string>
#include <string_view>

namespace lc::mpi {

enum class Call : uint8_t {
  kAllreduce,
  kReduce,
  kReduceScatterBlock,
  kBcast,
  kAllgather,
  kBarrier,
  kNeighborAlltoall,
};
inline constexpr size_t kCalls = static_cast<size_t>(Call::kNeighborAlltoall) + 1;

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

class Tally {
 public:
  using Counts = std::array<uint64_t, kCalls * 2 * kFates>;

  void count(Call call, bool nonblocking, Fate fate) {
    counts_[index(static_cast<size_t>(call), nonblocking, static_cast<size_t>(fate))].fetch_add(
        1, std::memory_order_relaxed);
  }
  Counts counts() const;
  // A line for each count that is not zero.
  static std::string describe(const Counts& counts);

 private:
  static size_t index(size_t call, bool nonblocking, size_t fate) {
    return (call * 2 + (nonblocking ? 1 : 0)) * kFates + fate;
  }

  std::array<std::atomic<uint64_t>, std::tuple_size_v<Counts>> counts_{};
};

}  // namespace lc::mpi
