#ifdef __x86_64__
#include <cpuid.h>
#endif

#include <cfenv>
#include <complex>
#include <numeric>
#include <optional>

#include "mpi/job.hpp"

namespace lc::test {
namespace {

using testing::Each;
using testing::ElementsAre;

class Collectives : public MpiJob {
 protected:
  // MPI's own local reduction is the reference. The values are small and whole, so it is exact.
  template <typename T, typename Make>
  void expect_as_mpi(MPI_Datatype type, std::initializer_list<MPI_Op> ops, Make make) {
    constexpr int kCount = 300;
    const auto input_of = [&](int owner) {
      std::vector<T> values;
      values.reserve(kCount);
      for (int i = 0; i < kCount; ++i)
        values.push_back(make((i * 7 + owner * (i / 11)) % 11, owner));
      return values;
    };
    for (MPI_Op op : ops) {
      std::vector<T> expected = input_of(0);
      for (int other = 1; other < size; ++other)
        MPI_Reduce_local(input_of(other).data(), expected.data(), kCount, type, op);
      std::vector<T> result(kCount);
      MPI_Allreduce(input_of(rank).data(), result.data(), kCount, type, op, comm);
      EXPECT_TRUE(result == expected) << typeid(T).name() << ", operation " << op;
    }
  }

  template <typename T>
  void expect_integers_as_mpi(MPI_Datatype type) {
    expect_as_mpi<T>(type,
                     {MPI_SUM, MPI_MIN, MPI_MAX, MPI_BAND, MPI_BOR, MPI_BXOR, MPI_LAND, MPI_LOR,
                      MPI_LXOR, MPI_PROD},
                     [](int value, int) {
                       return static_cast<T>(std::is_signed_v<T> ? value % 5 - 2 : value % 3);
                     });
  }

  template <typename T, typename Index = int>
  void expect_pairs_as_mpi(MPI_Datatype type) {
    expect_as_mpi<std::pair<T, Index>>(type, {MPI_MINLOC, MPI_MAXLOC}, [](int value, int owner) {
      return std::pair<T, Index>(value - 5, owner);
    });
  }

  // Every second int, of which there are `count`.
  static MPI_Datatype strided(int count) {
    MPI_Datatype vector = MPI_DATATYPE_NULL;
    MPI_Datatype padded = MPI_DATATYPE_NULL;
    MPI_Type_vector(count, 1, 2, MPI_INT, &vector);
    MPI_Type_create_resized(vector, 0, 2 * sizeof(int) * count, &padded);
    MPI_Type_free(&vector);
    MPI_Type_commit(&padded);
    return padded;
  }
};

TEST_F(Collectives, SumsAreExact) {
  EXPECT_EQ(telltale_sum(MPI_COMM_WORLD), kExactSum);
  const std::vector<std::complex<double>> in(size * 1000, {telltale(comm), -telltale(comm)});
  std::vector<std::complex<double>> out(1000);
  MPI_Reduce_scatter_block(in.data(), out.data(), out.size(), MPI_CXX_DOUBLE_COMPLEX, MPI_SUM,
                           comm);
  EXPECT_THAT(out, Each(std::complex(kExactSum, -kExactSum)));

  double value = telltale(comm);
  MPI_Reduce(rank == 1 ? MPI_IN_PLACE : &value, &value, 1, MPI_DOUBLE, MPI_SUM, 1, comm);
  EXPECT_EQ(value, rank == 1 ? kExactSum : telltale(comm));
}

#ifdef __x86_64__
// Nothing if the processor cannot tell.
std::optional<bool> upper_halves_in_use() {
  unsigned a = 0, b = 0, c = 0, d = 0;
  static const bool can_tell = __get_cpuid_count(0xd, 1, &a, &b, &c, &d) && (a & 4) != 0;
  if (!can_tell) return std::nullopt;
  asm volatile("xgetbv" : "=a"(a), "=d"(d) : "c"(1));
  return (a & 0x44) != 0;  // Of YMM0-15 and ZMM0-15.
}

TEST_F(Collectives, ASumDoesNotSlowTheProgramsSseCode) {
  if (!upper_halves_in_use().has_value()) GTEST_SKIP();
  for (const int count : {1, 16, 700, 65536}) {
    // Zeros, plain data and magnitudes far apart take different kernels.
    for (const auto& [scale, spread] : {std::pair(0.0, 1), {0.1, 1}, {0.1, 60}, {0.1, 200}}) {
      std::vector<double> in(count);
      std::vector<double> out(count);
      for (int i = 0; i < count; ++i) in[i] = std::ldexp(scale, -(i * 37 + rank * 61) % spread);
      MPI_Allreduce(in.data(), out.data(), count, MPI_DOUBLE, MPI_SUM, comm);
      const bool in_use = upper_halves_in_use() == true;
      EXPECT_FALSE(in_use) << count << " elements of " << scale << ", spread " << spread;
    }
  }
}
#endif

// Whatever raises a flag would also spring a trap.
TEST_F(Collectives, ASumRaisesNoFloatingPointFlag) {
  std::vector<double> data(5000, 1);
  for (int step = 0; step < 4; ++step) {
    int ghost = 0;  // The shim times this wait, and tells the library at the next sum.
    MPI_Sendrecv(&rank, 1, MPI_INT, next, 0, &ghost, 1, MPI_INT, previous, 0, comm,
                 MPI_STATUS_IGNORE);
    std::feclearexcept(FE_ALL_EXCEPT);
    MPI_Allreduce(MPI_IN_PLACE, data.data(), data.size(), MPI_DOUBLE, MPI_SUM, comm);
    // The first sum sets the communicator up, with MPI's own calls.
    EXPECT_TRUE(step == 0 || std::fetestexcept(FE_ALL_EXCEPT) == 0);
  }
}

TEST_F(Collectives, AReduceScatterIsExactWhateverItsCounts) {
  for (const std::vector<int>& counts : {std::vector{3, 3, 3, 3}, {2, 0, 9000, 1}, {0, 0, 0, 1}}) {
    const int first = std::reduce(counts.begin(), counts.begin() + rank);
    const auto scale = [](int i) { return std::ldexp(1, i % 61); };
    std::vector<double> in(std::reduce(counts.begin(), counts.end()));
    for (size_t i = 0; i < in.size(); ++i) in[i] = telltale(comm) * scale(i);
    std::vector<double> expected(counts[rank] + 1, -1);
    std::vector<double> out = expected;
    for (int i = 0; i < counts[rank]; ++i) expected[i] = kExactSum * scale(first + i);
    MPI_Reduce_scatter(in.data(), out.data(), counts.data(), MPI_DOUBLE, MPI_SUM, comm);
    EXPECT_EQ(out, expected);

    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Ireduce_scatter(MPI_IN_PLACE, in.data(), counts.data(), MPI_DOUBLE, MPI_SUM, comm,
                        &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    EXPECT_TRUE(std::equal(expected.begin(), expected.end() - 1, in.begin()));
  }
}

TEST_F(Collectives, AReduceScatterCountsTheGapsInPairs) {
  const int counts[] = {1, 2, 0, 1};
  const int firsts[] = {0, 1, 3, 3};
  std::vector<std::pair<double, int>> in(4);
  for (int i = 0; i < 4; ++i) in[i] = {i == rank ? 10 + i : 0, rank};
  std::vector<std::pair<double, int>> out(counts[rank]);
  MPI_Reduce_scatter(in.data(), out.data(), counts, MPI_DOUBLE_INT, MPI_MAXLOC, comm);
  for (int i = 0; i < counts[rank]; ++i)
    EXPECT_EQ(out[i], std::pair(10.0 + firsts[rank] + i, firsts[rank] + i));
}

TEST_F(Collectives, EveryReductionGivesWhatMpiDefines) {
  expect_integers_as_mpi<int>(MPI_INT);
  expect_integers_as_mpi<long long>(MPI_LONG_LONG);
  expect_integers_as_mpi<unsigned>(MPI_UNSIGNED);
  expect_integers_as_mpi<uint64_t>(MPI_UINT64_T);
  expect_integers_as_mpi<unsigned char>(MPI_UNSIGNED_CHAR);
  expect_integers_as_mpi<short>(MPI_SHORT);
  const auto centred = [](int value, int) { return value - 5; };
  expect_as_mpi<float>(MPI_FLOAT, {MPI_SUM, MPI_MIN, MPI_MAX}, centred);
  expect_as_mpi<double>(MPI_DOUBLE_PRECISION, {MPI_SUM, MPI_MIN, MPI_MAX}, centred);
  expect_as_mpi<long double>(MPI_LONG_DOUBLE, {MPI_SUM}, centred);
  expect_as_mpi<uint8_t>(MPI_C_BOOL, {MPI_LAND, MPI_LOR, MPI_LXOR},
                         [](int value, int) { return value % 2; });
  expect_pairs_as_mpi<double>(MPI_DOUBLE_INT);
  expect_pairs_as_mpi<float>(MPI_FLOAT_INT);
  expect_pairs_as_mpi<int>(MPI_2INT);
  expect_pairs_as_mpi<long>(MPI_LONG_INT);
  expect_as_mpi<int>(MPI_LOGICAL, {MPI_LAND, MPI_LOR, MPI_LXOR},
                     [](int value, int) { return value % 2; });
  expect_pairs_as_mpi<double, double>(MPI_2DOUBLE_PRECISION);
  expect_pairs_as_mpi<float, float>(MPI_2REAL);
  expect_pairs_as_mpi<int>(MPI_2INTEGER);
}

TEST_F(Collectives, TheProgramsOwnOperationOnDoublesIsLeftToMpi) {
  const auto add = [](void* in, void* out, int*, MPI_Datatype*) {
    *static_cast<double*>(out) += *static_cast<double*>(in);
  };
  MPI_Op op = MPI_OP_NULL;
  MPI_Op_create(add, 1, &op);
  double value = telltale(comm);
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, op, comm);
  EXPECT_EQ(value, kRoundedSum);
  MPI_Op_free(&op);
}

TEST_F(Collectives, RanksMayDescribeABroadcastWithDifferentDatatypes) {
  for (const int root : {0, 1}) {
    const bool sparse = rank % 2 == 1;
    MPI_Datatype type = strided(3);
    std::vector<int> data(6, -1);
    for (int i = 0; rank == root && i < 3; ++i) data[sparse ? 2 * i : i] = 10 + i;
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Ibcast(data.data(), sparse ? 1 : 3, sparse ? type : MPI_INT, root, comm, &request);
    MPI_Type_free(&type);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    EXPECT_EQ(data,
              (sparse ? std::vector{10, -1, 11, -1, 12, -1} : std::vector{10, 11, 12, -1, -1, -1}));
  }
}

TEST_F(Collectives, RanksMayDescribeAnAllgatherInPlaceWithDifferentDatatypes) {
  const int stride = 1 + rank % 2;
  MPI_Datatype type = strided(500);
  std::vector<int> data(size * 500 * stride, -1);
  std::vector<int> expected = data;
  for (int i = 0; i < size * 500; ++i) {
    expected[i * stride] = i;
    if (i / 500 == rank) data[i * stride] = i;
  }
  MPI_Allgather(MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, data.data(), stride == 1 ? 500 : 1,
                stride == 1 ? MPI_INT : type, comm);
  EXPECT_EQ(data, expected);
  MPI_Type_free(&type);
}

// Rank r gives 2,000 r ints. Ranks receive them in order, backwards with gaps, or strided.
TEST_F(Collectives, RanksMayLayOutAnAllgathervDifferently) {
  constexpr int kUnit = 2000;
  MPI_Datatype type = strided(kUnit);
  for (int round = 0; round < 6; ++round) {
    const int layout = (rank + round) % 3;
    const int stride = layout == 2 ? 2 : 1;
    const int unit = layout == 2 ? 1 : kUnit;
    std::vector<int> counts;
    std::vector<int> offsets;
    std::vector<int> data(size * size * kUnit * stride, -1);
    std::vector<int> expected = data;
    for (int other = 0; other < size; ++other) {
      const int first = layout == 1 ? (size - 1 - other) * size : other * (other - 1) / 2;
      counts.push_back(other * unit);
      offsets.push_back(first * unit);
      for (int i = 0; i < other * kUnit; ++i) {
        expected[(first * kUnit + i) * stride] = other + i;
        if (other == rank && round >= 3) data[(first * kUnit + i) * stride] = other + i;
      }
    }
    std::vector<int> own(rank * kUnit);
    std::iota(own.begin(), own.end(), rank);
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Iallgatherv(round >= 3 ? MPI_IN_PLACE : own.data(), own.size(), MPI_INT, data.data(),
                    counts.data(), offsets.data(), layout == 2 ? type : MPI_INT, comm, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    EXPECT_TRUE(data == expected) << "round " << round;
  }
  MPI_Type_free(&type);
}

TEST_F(Collectives, ThoseThatLatecomerLacksGoToMpi) {
  int sum = 0;
  MPI_Scan(&rank, &sum, 1, MPI_INT, MPI_SUM, comm);
  EXPECT_EQ(sum, rank * (rank + 1) / 2);
  std::vector<int> sums(size);
  MPI_Gather(&sum, 1, MPI_INT, sums.data(), 1, MPI_INT, 0, comm);
  EXPECT_EQ(sums.back(), rank == 0 ? size * (size - 1) / 2 : 0);
}

TEST_F(Collectives, ADatatypeWithoutGapsMayStillReorder) {
  const int places[] = {1, 0};
  MPI_Datatype swapped = MPI_DATATYPE_NULL;
  MPI_Type_create_indexed_block(2, 1, places, MPI_INT, &swapped);
  MPI_Type_commit(&swapped);
  int data[] = {1, 2};
  MPI_Bcast(data, rank == 0 ? 1 : 2, rank == 0 ? swapped : MPI_INT, 0, comm);
  EXPECT_EQ(data[0], rank == 0 ? 1 : 2);
  MPI_Type_free(&swapped);
}

TEST_F(Collectives, AbsoluteAddressesWork) {
  int value = rank;
  MPI_Aint address = 0;
  MPI_Get_address(&value, &address);
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_create_hindexed_block(1, 1, &address, MPI_INT, &type);
  MPI_Type_commit(&type);
  MPI_Bcast(MPI_BOTTOM, 1, type, 2, comm);
  EXPECT_EQ(value, 2);
  MPI_Type_free(&type);
}

// A line with ends, and rings of two ranks and of one, in which both neighbours are the same rank.
TEST_F(Collectives, CartesianBlocksArriveFromTheOppositeSide) {
  const int lengths[] = {size / 2, 2, 1};
  const int periodic[] = {0, 1, 1};
  MPI_Comm grid = MPI_COMM_NULL;
  MPI_Cart_create(comm, 3, lengths, periodic, 0, &grid);
  std::vector<int> sent(6);
  std::iota(sent.begin(), sent.end(), 10 * rank);
  std::vector<int> received(6, -1);
  MPI_Neighbor_alltoall(sent.data(), 1, MPI_INT, received.data(), 1, MPI_INT, grid);
  for (int block = 0; block < 6; ++block) {
    int sides[2];
    MPI_Cart_shift(grid, block / 2, 1, &sides[0], &sides[1]);
    const int from = sides[block % 2];
    EXPECT_EQ(received[block], from == MPI_PROC_NULL ? -1 : 10 * from + (block ^ 1));
  }
  MPI_Comm_free(&grid);
}

TEST_F(Collectives, UnevenBlocksFollowADistributedGraph) {
  const int sources[] = {previous, previous};
  const int targets[] = {next, next};
  MPI_Comm graph = MPI_COMM_NULL;
  const int weights[] = {1, 1};
  MPI_Dist_graph_create_adjacent(comm, 2, sources, weights, 2, targets, weights, MPI_INFO_NULL, 0,
                                 &graph);
  const int sent[] = {rank, 100, 101};
  const int counts[] = {1, 2};
  const int from[] = {0, 1};
  const int to[] = {5, 0};
  std::vector<int> received(6, -1);
  MPI_Neighbor_alltoallv(sent, counts, from, MPI_INT, received.data(), counts, to, MPI_INT, graph);
  EXPECT_THAT(received, ElementsAre(100, 101, -1, -1, -1, previous));

  MPI_Datatype out_types[] = {MPI_INT, strided(2)};
  const MPI_Datatype in_types[] = {MPI_INT, MPI_INT};
  const int ones[] = {1, 1};
  const MPI_Aint from_bytes[] = {0, sizeof(int)};
  const MPI_Aint to_bytes[] = {sizeof(int), 0};
  received.assign(3, -1);
  MPI_Neighbor_alltoallw(sent, counts, from_bytes, in_types, received.data(), ones, to_bytes,
                         out_types, graph);
  EXPECT_THAT(received, ElementsAre(100, previous, 101));
  MPI_Type_free(&out_types[1]);
  MPI_Comm_free(&graph);
}

TEST_F(Collectives, AllocatedMemoryIsEachRanksOwnAndCanBeReduced) {
  constexpr int kCount = 100'000;
  double* data = nullptr;
  MPI_Alloc_mem(kCount * sizeof(double), MPI_INFO_NULL, &data);
  std::fill_n(data, kCount, telltale(comm));
  MPI_Allreduce(MPI_IN_PLACE, data, kCount, MPI_DOUBLE, MPI_SUM, comm);
  data[0] = rank;
  MPI_Barrier(comm);
  EXPECT_EQ(data[0], rank);
  EXPECT_EQ(std::count(data + 1, data + kCount, kExactSum), kCount - 1);
  EXPECT_EQ(MPI_Free_mem(data), MPI_SUCCESS);
}

// MPICH 4.0 packs a length that depends on the datatype's handle.
TEST_F(Collectives, ADerivedDatatypeWithoutGapsArrivesWholeAmongManyOthers) {
  std::vector<MPI_Datatype> held(2'000);
  for (size_t i = 0; i < held.size(); ++i) {
    MPI_Type_contiguous(2, MPI_DOUBLE, &held[i]);
    if (i % 100 != 0) continue;
    MPI_Type_commit(&held[i]);
    std::vector<double> data(8'192, rank == 0 ? 0.1 : -1);
    MPI_Bcast(data.data(), data.size() / 2, held[i], 0, comm);
    EXPECT_EQ(std::ranges::count(data, 0.1), data.size()) << i;
  }
  for (MPI_Datatype& datatype : held) MPI_Type_free(&datatype);
}

// ROMIO calls the PMPI_ functions, and so the shim, from inside MPI.
TEST_F(Collectives, FilesCanBeWrittenCollectively) {
  MPI_File file = MPI_FILE_NULL;
  const std::string path = testing::TempDir() + "latecomer-mpi-" + std::to_string(getppid());
  EXPECT_EQ(
      MPI_File_open(comm, path.c_str(), MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE,
                    MPI_INFO_NULL, &file),
      MPI_SUCCESS);
  MPI_File_write_at_all(file, rank * sizeof rank, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
  MPI_File_sync(file);
  MPI_Barrier(comm);
  int read = -1;
  MPI_File_read_at_all(file, next * sizeof read, &read, 1, MPI_INT, MPI_STATUS_IGNORE);
  EXPECT_EQ(read, next);
  MPI_File_close(&file);
}

}  // namespace
}  // namespace lc::test
