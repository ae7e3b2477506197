// A process may have no turn while the others play a whole sum, and until the sum's slot serves
// again. It must still read its pieces of later sums. Needs two nodes of two ranks, scripts, and no
// pacing, so that every rank reads pieces.

#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <thread>

#include "protocol/core/ledger.hpp"
#include "runtime/job.hpp"

namespace {

using namespace std::chrono_literals;

constexpr std::chrono::milliseconds kNap = 300ms;
std::atomic<int> engines_naps = 0;  // That it is yet to begin.

bool is_an_engine() {
  char name[16];
  ::prctl(PR_GET_NAME, name);
  return std::strcmp(name, "lc-engine") == 0;
}

}  // namespace

// In place of the C library's. An engine looks at the clock before each turn.
extern "C" [[gnu::visibility("default")]] int clock_gettime(clockid_t clock,
                                                            timespec* time) noexcept {
  if (engines_naps > 0 && is_an_engine())
    std::this_thread::sleep_for(engines_naps.exchange(0) * kNap);
  return static_cast<int>(::syscall(SYS_clock_gettime, clock, time));
}

namespace lc::test {
namespace {

using MissedScript = Job;

// On a busy machine a nap may be too short for the others. Then nothing is missed.
TEST_F(MissedScript, LeavesItsProcessAbleToPlayTheNext) {
  constexpr size_t kCount = 4096;
  std::vector vectors(protocol::kWindow + 1, input_of(rank, kCount));
  std::vector<latecomer::Request> requests;
  // Rank 1 frees the slot while its engine is away. Rank 3 catches up first, and so goes on to send
  // pieces to rank 1.
  if (rank % 2 == 1) {
    engines_naps = rank == 1 ? 3 : 1;
    while (engines_naps > 0) std::this_thread::sleep_for(1ms);
    requests.push_back(comm.iallreduce(vectors[0], vectors[0]));
    std::this_thread::sleep_for(kNap);
    if (rank == 1) requests[0].wait();
    std::this_thread::sleep_for(rank == 1 ? kNap : kNap / 10);
  }
  for (size_t i = requests.size(); i < vectors.size(); ++i)
    requests.push_back(comm.iallreduce(vectors[i], vectors[i]));
  for (latecomer::Request& request : requests) request.wait();
  for (const std::vector<double>& vector : vectors) EXPECT_TRUE(vector == total_of(size, kCount));

  for (int round = 0; round < 10; ++round) {
    std::vector<double> vector = input_of(rank, 100 * kCount);
    comm.allreduce(vector, vector);
    EXPECT_TRUE(vector == total_of(size, vector.size()));
  }
}

}  // namespace
}  // namespace lc::test
