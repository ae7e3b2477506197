#pragma once

// These tests run as a job: every rank runs every test, under `latecomer run`. They avoid ASSERT,
// which would let one rank leave while the others wait for it.

#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "latecomer/latecomer.hpp"

namespace lc::test {

using namespace std::chrono_literals;

// Each test has a communicator of its own, which it may break.
class Job : public ::testing::Test {
 protected:
  static latecomer::Communicator& world();

  // Sleeps for a time that differs by rank and by call, so that the order of arrival does.
  void dawdle() {
    if (random_() % 3 == 0) std::this_thread::sleep_for(random_() % 2000 * 1us);
  }

  latecomer::Communicator comm = world().dup();
  const int rank = comm.rank();
  const int size = comm.size();

 private:
  std::minstd_rand random_ = std::minstd_rand(rank + 1);
};

// Distinct whole numbers, whose sums are known in closed form.
inline double value_of(int rank, size_t index) { return (rank + 1.0) * (index % 100'003 + 1); }
inline double sum_of(int size, size_t index) { return value_of(0, index) * size * (size + 1) / 2; }

template <typename Formula>
std::vector<double> tabulate(size_t count, Formula formula) {
  std::vector<double> values(count);
  for (size_t i = 0; i < count; ++i) values[i] = formula(i);
  return values;
}

inline std::vector<double> input_of(int rank, size_t count) {
  return tabulate(count, [&](size_t i) { return value_of(rank, i); });
}

inline std::vector<double> total_of(int size, size_t count) {
  return tabulate(count, [&](size_t i) { return sum_of(size, i); });
}

// For long enough that the engines cease to look at the process's other communicators.
inline void keep_busy(latecomer::Communicator& comm) {
  std::vector<double> forces(16384);
  for (int step = 0; step < 100; ++step) comm.allreduce(forces, forces);
}

// The failure that `calls` must end in.
template <typename Calls>
latecomer::Failed failure_of(Calls calls) {
  try {
    calls();
  } catch (const latecomer::Failed& failed) {
    return failed;
  }
  ADD_FAILURE() << "the calls succeeded";
  return {"", {}};
}

}  // namespace lc::test
