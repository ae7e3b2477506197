// Under `latecomer run --max-restarts 1`: rank 1 dies, and the job rejoins. The survivor then frees
// a communicator of the old world, whose loss no call has told it of.

#include <csignal>
#include <cstdlib>
#include <string_view>

#include "latecomer/latecomer.h"

int main() {
  lc_comm* world = nullptr;
  if (lc_init(nullptr, &world) != LC_OK) return 2;
  // NOLINTNEXTLINE(concurrency-mt-unsafe)
  if (std::string_view(std::getenv("LATECOMER_RESTART_COUNT")) == "0") {
    lc_comm* copy = nullptr;
    lc_comm* old = world;
    if (lc_comm_dup(old, &copy) != LC_OK) return 3;
    if (lc_comm_rank(old) == 1) std::raise(SIGKILL);
    if (lc_barrier(old) == LC_OK || lc_comm_rejoin(old, 60, &world) != LC_OK) return 4;
    if (lc_comm_free(copy) != LC_ERR_FAILED) return 5;
    lc_comm_free(old);
  }
  return lc_barrier(world) == LC_OK && lc_comm_free(world) == LC_OK ? 0 : 6;
}
