#pragma once

// These tests are plain MPI programs, linked with the shim: every rank runs every test. They avoid
// ASSERT, which would let one rank leave while the others wait for it.

#include <gmock/gmock.h>
#include <mpi.h>

namespace lc::test {

inline int rank_in(MPI_Comm comm) {
  int rank = 0;
  MPI_Comm_rank(comm, &rank);
  return rank;
}

inline int size_of(MPI_Comm comm) {
  int size = 0;
  MPI_Comm_size(comm, &size);
  return size;
}

// One program runs under several versions, so its headers do not tell.
inline bool is_mpich_5() {
  char version[MPI_MAX_LIBRARY_VERSION_STRING];
  int length = 0;
  MPI_Get_library_version(version, &length);
  return testing::Value(std::string(version), testing::ContainsRegex("MPICH Version:\\s+5\\."));
}

// Three ranks hold these, and their sum is 1 + 2^-52 only if nothing is rounded on the way. So the
// result tells who made it.
inline double telltale(MPI_Comm comm) {
  constexpr double kValues[] = {0x1p-53, 1, 0x1p-200};
  return rank_in(comm) < 3 ? kValues[rank_in(comm)] : 0;
}
inline constexpr double kExactSum = 1 + 0x1p-52;
inline constexpr double kRoundedSum = 1;

inline double telltale_sum(MPI_Comm comm) {
  double value = telltale(comm);
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, comm);
  return value;
}

// Each test has a communicator of its own, which it may break.
class MpiJob : public ::testing::Test {
 protected:
  MpiJob() { MPI_Comm_dup(MPI_COMM_WORLD, &comm); }
  ~MpiJob() override { MPI_Comm_free(&comm); }

  MPI_Comm comm = MPI_COMM_NULL;
  const int rank = rank_in(MPI_COMM_WORLD);
  const int size = size_of(MPI_COMM_WORLD);
  const int next = (rank + 1) % size;
  const int previous = (rank + size - 1) % size;
};

}  // namespace lc::test
