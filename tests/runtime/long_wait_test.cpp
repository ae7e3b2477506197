#include <sys/resource.h>

#include <filesystem>
#include <fstream>

#include "runtime/job.hpp"

namespace lc::test {
namespace {

using LongWait = Job;

int64_t sleeps_so_far() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

// A look every 100 ms would make thirty.
TEST_F(LongWait, WakesARankRarelyUnlessItIsItsNodesFirst) {
  comm.barrier();
  if (rank == size - 1) std::this_thread::sleep_for(std::chrono::seconds(3));
  const int64_t before = sleeps_so_far();
  comm.barrier();
  EXPECT_TRUE(rank != 1 || sleeps_so_far() - before < 25) << sleeps_so_far() - before;
}

int64_t sleeps_of_engine() {
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    std::ifstream status(thread.path() / "status");
    bool is_engine = false;
    int64_t sleeps = 0;
    for (std::string word; status >> word;) {
      is_engine |= word == "lc-engine";
      if (is_engine && word == "voluntary_ctxt_switches:" && status >> sleeps) return sleeps;
    }
  }
  ADD_FAILURE() << "there is no engine's thread";
  return 0;
}

// These need ranks that share a core.
using CrowdedWait = Job;

// A look every 20 ms would make 150, and one every 100 ms thirty.
TEST_F(CrowdedWait, WakesAnEngineRarelyUnlessItIsItsNodesFirst) {
  const std::vector<double> own = input_of(rank, 2000);
  std::vector<double> ghost(own.size());
  const int peer = (rank + size / 2) % size;
  const auto start = [&] {
    return comm.ihalo(std::array{latecomer::send_to(peer, own)},
                      std::array{latecomer::receive_from(peer, ghost)});
  };
  start().wait();
  if (rank == size - 1) std::this_thread::sleep_for(4s);
  latecomer::Request halo = start();
  halo.wait_local();
  const int64_t before = sleeps_of_engine();
  if (rank == 1) std::this_thread::sleep_for(3s);
  const int64_t sleeps = sleeps_of_engine() - before;
  halo.wait();
  EXPECT_TRUE(ghost == input_of(peer, own.size()));
  EXPECT_TRUE(rank != 1 || sleeps < 25) << sleeps;
}

}  // namespace
}  // namespace lc::test
