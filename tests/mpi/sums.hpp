#pragma once

// For the tests that sums are exact everywhere. They need four ranks.

#include <cmath>
#include <random>

#include "mpi/job.hpp"
#include "sum/reduction.hpp"

#if defined(OPEN_MPI) && OMPI_MAJOR_VERSION < 5
#include <mpi-ext.h>
#define PERSISTENT(Name) MPIX_##Name##_init
#else
#define PERSISTENT(Name) MPI_##Name##_init
#define HAS_SESSIONS
#endif

namespace lc::test {

// The world, or under sessions a communicator of the same ranks.
inline MPI_Comm everyone = MPI_COMM_NULL;

// One that is not set up.
inline MPI_Comm idup_of(MPI_Comm comm) {
  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Comm_idup(comm, &copy, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  return copy;
}

// Between the first three ranks and the last.
inline MPI_Comm make_bridge() {
  const bool last = rank_in(everyone) == 3;
  MPI_Comm side = MPI_COMM_NULL;
  MPI_Comm bridge = MPI_COMM_NULL;
  MPI_Comm_split(everyone, last, 0, &side);
  MPI_Intercomm_create(side, 0, everyone, last ? 0 : 3, 0, &bridge);
  MPI_Comm_free(&side);
  return bridge;
}

// Odd seeds give ordinary numbers, and even ones any of the type. Both have some special ones.
template <typename T>
std::vector<T> input_of(int rank, size_t count, int seed) {
  using Limits = std::numeric_limits<T>;
  const T special[] = {-T{0}, Limits::infinity(), -Limits::infinity(), Limits::quiet_NaN()};
  const int least = seed % 2 ? -9 : Limits::min_exponent - Limits::digits;
  std::uniform_int_distribution exponent(least, seed % 2 ? 9 : Limits::max_exponent);
  std::uniform_real_distribution<T> fraction(-1, 1);
  std::mt19937 random(seed * 100 + rank);
  std::vector<T> numbers(count);
  for (size_t i = 0; i < count; ++i) {
    numbers[i] = i % 97 == 96 ? special[i % 2 * random() % 4]
                              : std::ldexp(fraction(random), exponent(random));
  }
  const T telltales[] = {Limits::epsilon() / 2, 1, Limits::epsilon() * Limits::epsilon() / 64, 0};
  numbers[0] = telltales[rank % 4];
  return numbers;
}

// Of the ranks from `first` to before `end`.
template <typename T>
std::vector<T> exact_sum_of(int first, int end, size_t count, int seed) {
  std::vector<std::vector<T>> inputs;
  std::vector<sum::Operand> operands;
  for (int rank = first; rank < end; ++rank) {
    const std::span<const T> input = inputs.emplace_back(input_of<T>(rank, count, seed));
    operands.push_back({sum::Form::kRaw, std::as_bytes(input)});
  }
  std::vector<T> total(count);
  sum::combine({sizeof(T) == 4 ? LC_FLOAT32 : LC_FLOAT64}, count, operands, sum::Form::kRaw,
               std::as_writable_bytes(std::span(total)));
  return total;
}

template <typename T>
bool same_bits(const T* a, const T* b, size_t count) {
  return std::memcmp(a, b, count * sizeof(T)) == 0;
}

// An allreduce of doubles over everyone, or over the bridge.
struct Allreduce {
  Allreduce(MPI_Comm over, int count) : comm(over), in(count), out(count) { refill(1); }

  void refill(int next_seed) {
    seed = next_seed;
    std::ranges::copy(input_of<double>(rank_in(everyone), in.size(), seed), in.begin());
  }
  void begin() {
    MPI_Iallreduce(in.data(), out.data(), in.size(), MPI_DOUBLE, MPI_SUM, comm, &request);
  }
  void make_persistent() {
    PERSISTENT(Allreduce)
    (in.data(), out.data(), in.size(), MPI_DOUBLE, MPI_SUM, comm, MPI_INFO_NULL, &request);
  }
  bool is_exact() const {
    const bool last = rank_in(everyone) == 3;
    const auto total =
        exact_sum_of<double>(inter && !last ? 3 : 0, inter && last ? 3 : 4, in.size(), seed);
    return same_bits(total.data(), out.data(), out.size());
  }

  MPI_Comm comm;
  bool inter = size_of(comm) < 4;
  std::vector<double> in;
  std::vector<double> out;
  int seed = 0;
  MPI_Request request = MPI_REQUEST_NULL;
};

// More rounds than are under way at a time.
inline constexpr int kLong = 200'001;

}  // namespace lc::test
