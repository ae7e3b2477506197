// For ThreadSanitizer, which must see that a fold of a buffer precedes the copy of its result into
// it. Six ranks, on two nodes with stripes. The first node's ranks sleep, so that their main engine
// folds. The second node's main engine is stopped, so that pieces come but no commit.

#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "latecomer/latecomer.hpp"

int main() {
  using namespace std::chrono_literals;
  using std::this_thread::sleep_for;
  latecomer::Communicator world = latecomer::Communicator::init();
  const int rank = world.rank();
  const pid_t main_engine = world.allreduce(rank == 3 ? getpid() : 0);
  auto buffer = world.allocate<double>(1 << 17);
  const std::span<double> data = buffer;
  std::ranges::fill(data, rank + 1);
  world.barrier();

  if (rank < 3) sleep_for(300ms);
  lc_request* request = nullptr;
  lc_iallreduce(world.get(), data.data(), data.data(), data.size(), LC_FLOAT64, LC_SUM, &request);
  if (rank == 4) {
    sleep_for(150ms);
    kill(main_engine, SIGSTOP);
    sleep_for(1450ms);
    kill(main_engine, SIGCONT);
  }
  if (int done = 0; rank == 0) {
    sleep_for(900ms);
    lc_test(&request, &done);
  }
  if (rank < 3) sleep_for(1s);
  if (request && lc_wait(&request) != LC_OK) return 1;
  return std::ranges::count(data, 21) == std::ssize(data) ? 0 : 1;
}
