#include <sys/mman.h>
#include <unistd.h>

#include <cmath>

#include "mpi/job.hpp"

namespace lc::test {
namespace {

using testing::Each;

// The last field lies where the datatype has padding.
template <typename T>
struct Located {
  T value;
  int rank;
  int atom;

  bool operator==(const Located&) const = default;
};

class Pairs : public MpiJob {
 protected:
  // `reduce(in, out)` returns how many results this rank gets.
  template <typename T, typename Reduce>
  void expect_atoms_untouched(Reduce reduce) {
    for (const bool in_place : {false, true}) {
      const Located<T> own{static_cast<T>(rank), rank, 77};
      std::vector<Located<T>> in(3 * size, {own.value, rank, 5});
      std::vector<Located<T>> out(in.size(), own);
      const int results = reduce(in_place ? MPI_IN_PLACE : in.data(), out.data());
      for (int i = 0; i < std::ssize(out); ++i) {
        const Located<T> best{static_cast<T>(size - 1), size - 1, 77};
        EXPECT_TRUE(out[i] == (i < results ? best : own)) << i << ": atom " << out[i].atom;
      }
    }
  }

  template <typename T>
  void expect_every_call_to_spare_the_padding(MPI_Datatype type) {
    expect_atoms_untouched<T>([&](const void* in, void* out) {
      MPI_Request request = MPI_REQUEST_NULL;
      MPI_Iallreduce(in, out, 3, type, MPI_MAXLOC, comm, &request);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
      return 3;
    });
    expect_atoms_untouched<T>([&](const void* in, void* out) {
      MPI_Reduce(rank == 1 ? in : out, rank == 1 ? out : nullptr, 3, type, MPI_MAXLOC, 1, comm);
      return rank == 1 ? 3 : 0;
    });
    expect_atoms_untouched<T>([&](const void* in, void* out) {
      MPI_Reduce_scatter_block(in, out, 3, type, MPI_MAXLOC, comm);
      return 3;
    });
    for (const int first : {0, 2, 3}) {
      std::vector<int> counts(size, 2);
      counts[0] = first;
      expect_atoms_untouched<T>([&](const void* in, void* out) {
        MPI_Reduce_scatter(in, out, counts.data(), type, MPI_MAXLOC, comm);
        return counts[rank];
      });
    }
  }

  template <typename T, typename Index>
  void expect_zeros_to_tie(MPI_Datatype type) {
    for (MPI_Op op : {MPI_MINLOC, MPI_MAXLOC}) {
      const T zero = rank == 0 ? T(0) : -T(0);
      const auto index = static_cast<Index>(rank);
      std::pair<T, Index> pairs[] = {{zero, index}, {-zero, index}, {-T(0), index}};
      MPI_Allreduce(MPI_IN_PLACE, pairs, 3, type, op, comm);
      EXPECT_THAT(pairs, Each(std::pair<T, Index>(0, 0)));
      EXPECT_TRUE(std::signbit(pairs[2].first));
    }
  }
};

TEST_F(Pairs, ThePaddingAfterAnIndexIsNotWritten) {
  expect_every_call_to_spare_the_padding<double>(MPI_DOUBLE_INT);
  expect_every_call_to_spare_the_padding<long>(MPI_LONG_INT);
}

TEST_F(Pairs, ThePaddingAfterAnIndexIsNotRead) {
  const size_t page_bytes = sysconf(_SC_PAGESIZE);
  auto* pages = static_cast<char*>(
      mmap(nullptr, 2 * page_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  mprotect(pages + page_bytes, page_bytes, PROT_NONE);
  std::pair<double, int> best(-1, -1);
  MPI_Allreduce(pages + page_bytes - 12, &best, 1, MPI_DOUBLE_INT, MPI_MINLOC, comm);
  EXPECT_EQ(best, std::pair(0.0, 0));
  munmap(pages, 2 * page_bytes);
}

TEST_F(Pairs, ZerosOfEitherSignAreEqualSoTheLowestIndexWins) {
  expect_zeros_to_tie<double, int>(MPI_DOUBLE_INT);
  expect_zeros_to_tie<float, int>(MPI_FLOAT_INT);
  expect_zeros_to_tie<double, double>(MPI_2DOUBLE_PRECISION);
  expect_zeros_to_tie<float, float>(MPI_2REAL);
}

class SelectedKinds : public MpiJob {};

TEST_F(SelectedKinds, HaveExactSums) {
  MPI_Datatype real = MPI_DATATYPE_NULL;
  MPI_Datatype complex = MPI_DATATYPE_NULL;
  MPI_Type_create_f90_real(15, 307, &real);
  MPI_Type_create_f90_complex(15, 307, &complex);
  double values[] = {telltale(comm), telltale(comm), telltale(comm)};
  MPI_Allreduce(MPI_IN_PLACE, &values[0], 1, real, MPI_SUM, comm);
  MPI_Allreduce(MPI_IN_PLACE, &values[1], 1, complex, MPI_SUM, comm);
  EXPECT_THAT(values, Each(kExactSum));
}

}  // namespace
}  // namespace lc::test
