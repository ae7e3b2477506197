// The ranks of the tests in this folder. Usage: fabric_client PLAY [NUMBER...]
//
// Each prints "READY rank pid" once its connections have been used, and ends with "END rank ok",
// "END rank wrong" or "END rank blames RANKS: text".

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "latecomer/latecomer.hpp"
#include "rdma/mishaps.hpp"

namespace {

using latecomer::Communicator;
using namespace std::chrono_literals;

constexpr size_t kCount = 32768;

struct WrongSum {};

using Seconds = std::chrono::duration<double>;

// Returns the time of the longest call.
Seconds sum(Communicator& comm, size_t count, int steps, std::chrono::milliseconds gap = 0ms) {
  Seconds longest{};
  for (int step = 0; step < steps; ++step) {
    std::vector<double> data(count, step + 0.5);
    const auto start = std::chrono::steady_clock::now();
    comm.allreduce(data, data);
    longest = std::max<Seconds>(longest, std::chrono::steady_clock::now() - start);
    if (data != std::vector(count, (step + 0.5) * comm.size())) throw WrongSum();
    std::this_thread::sleep_for(gap);
  }
  return longest;
}

void warm_up(Communicator& comm, size_t count) {
  sum(comm, count, 3);
  fmt::print("READY {} {}\n", comm.rank(), ::getpid());
  comm.barrier();
  lc::test::allow_mishap();
}

// Rank 2 dies, and the rank that inherits its engine comes late to the shrink.
void shrink(Communicator& world, std::chrono::milliseconds lateness) {
  try {
    warm_up(world, kCount);
    if (world.rank() == 2) std::raise(SIGKILL);
    sum(world, kCount, 1);
  } catch (const latecomer::Failed&) {
    if (world.rank() == 3) std::this_thread::sleep_for(lateness);
    Communicator survivors = world.shrink();
    sum(survivors, kCount, 3);
  }
}

// While the world sums, ranks 1 and 2 keep the path between them busy.
void sum_beside_a_pair(Communicator& world) {
  std::thread([pair = world.split(world.rank() == 0 ? 1 : 0, world.rank())]() mutable {
    for (int in = 1, out = 0; lc_allreduce(pair->get(), &in, &out, 1, LC_INT32, LC_SUM) == LC_OK;)
      std::this_thread::sleep_for(20ms);
    ::pause();
  }).detach();
  warm_up(world, 8192);
  fmt::print("LONGEST {}\n", sum(world, 8192, 250, 20ms).count());
}

// Copies of the world are aborted while rank 0 has a long sum open.
void abandon_sums(Communicator& world, int rounds, size_t count, std::chrono::milliseconds gap) {
  warm_up(world, kCount);
  std::vector<double> data(count);
  for (int round = 0; round < rounds; ++round) {
    {
      Communicator copy = world.dup();
      lc_request* request = nullptr;
      if (world.rank() == 0)
        lc_iallreduce(copy.get(), data.data(), data.data(), data.size(), LC_FLOAT64, LC_SUM,
                      &request);
      sum(world, 1, 3, gap);
      lc_comm_abort(copy.get());
      if (request != nullptr) lc_wait(&request);
    }
    sum(world, 1, 3, gap);
    std::ifstream status("/proc/self/status");
    for (std::string line; world.rank() == 0 && std::getline(status, line);) {
      if (line.starts_with("VmPin:")) fmt::print("{}\n", line);
    }
  }
}

void play(Communicator& world, std::string_view name, char** numbers) {
  const auto number = [&](int index) { return std::stoi(numbers[index]); };
  if (name == "shrink") return shrink(world, number(0) * 1ms);
  if (name == "pair") return sum_beside_a_pair(world);
  if (name == "abandon") return abandon_sums(world, 3, 1 << 21, 100ms);
  if (name == "abandon-many") return abandon_sums(world, number(0), 1 << 17, 5ms);
  warm_up(world, number(0));
  sum(world, number(0), number(1), number(2) * 1ms);
}

}  // namespace

int main(int /*argc*/, char** argv) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Communicator world = Communicator::init();
  try {
    play(world, argv[1], argv + 2);
    fmt::print("END {} ok\n", world.rank());
  } catch (const WrongSum&) {
    fmt::print("END {} wrong\n", world.rank());
  } catch (const latecomer::Failed& failed) {
    fmt::print("END {} blames {}: {}\n", world.rank(), fmt::join(failed.failure().ranks, ","),
               failed.what());
  }
  if (argv[1] == std::string_view("pair")) ::pause();
}
