// `rejoiner LIMIT_S` sums until it is killed, and rejoins after each failure. Rank 0 prints
// "failed" for each, and in each world "spares" and the ranks that have SPARE set. With
// SAVES set, each world first restores a checkpoint and saves one.

#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <string>

#include "latecomer/latecomer.hpp"

namespace {

void say(const latecomer::Communicator& world, const std::string& line) {
  if (world.rank() != 0) return;
  std::puts(line.c_str());
  std::fflush(stdout);
}

void play(latecomer::Communicator& world) {
  if (std::getenv("SAVES") != nullptr) {  // NOLINT(concurrency-mt-unsafe)
    say(world, "restored " + std::to_string(world.restore().ranks));
    world.save(std::string("state"));
  }
  const bool is_spare = std::getenv("SPARE") != nullptr;  // NOLINT(concurrency-mt-unsafe)
  const int spares = world.allreduce(is_spare ? 1 << world.rank() : 0);
  std::string line = "spares";
  for (int rank = 0; rank < world.size(); ++rank) {
    if ((spares >> rank & 1) != 0) line += " " + std::to_string(rank);
  }
  say(world, line);
  for (;; ::usleep(20'000)) world.barrier();
}

}  // namespace

int main(int /*argc*/, char** argv) {
  if (std::getenv("FAILS_AT_ONCE") != nullptr) return EXIT_FAILURE;
  try {
    const double limit_s = std::stod(argv[1]);
    for (auto world = latecomer::Communicator::init();; world = world.rejoin(limit_s)) {
      try {
        play(world);
      } catch (const latecomer::Failed&) {
        say(world, "failed");
      }
    }
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
