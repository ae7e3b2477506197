#pragma once

// The bytes that the meter counts for a call which has succeeded. For a send or a one-sided call,
// those of its data. For a reduction or a gather, what the rank gives, and for any other
// collective, what it gets.

#include <type_traits>
#include <vector>

#include "mpi/meter.hpp"
#include "mpi/real_mpi.hpp"

namespace lc::mpi {

int64_t bytes_of(int64_t count, MPI_Datatype type);
inline int64_t bytes_sent(int64_t count, MPI_Datatype type, int to) {
  return to == MPI_PROC_NULL ? 0 : bytes_of(count, type);
}

// Where some arguments of a collective with a root mean nothing.
bool is_inter(MPI_Comm comm);
// The indices of the blocks that a rank gets: one from each rank, or one from each neighbour.
std::vector<int> blocks_of_all(MPI_Comm comm);
std::vector<int> blocks_of_neighbours(MPI_Comm comm);

// `counts` and `types` are each one for all blocks, or an array.
template <typename Counts, typename Types>
int64_t bytes_of(const std::vector<int>& blocks, Counts counts, Types types) {
  int64_t bytes = 0;
  for (const int block : blocks) {
    int64_t count = 0;
    if constexpr (std::is_pointer_v<Counts>)
      count = counts[block];
    else
      count = counts;
    if constexpr (std::is_same_v<Types, MPI_Datatype>)
      bytes += bytes_of(count, types);
    else
      bytes += bytes_of(count, types[block]);
  }
  return bytes;
}

}  // namespace lc::mpi

// A collective on `comm`.
#define LC_METERED_COLLECTIVE(bytes, ...) \
  LC_METERED(kOtherCollective, lc::mpi::is_inter(comm) ? 0 : (bytes), __VA_ARGS__)
