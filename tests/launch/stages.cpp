// `stages WORD...` makes one world for each word that is a number, and prints its sum over the
// ranks. In the world of the number in $CRASH, rank 1 dies once rank 0 has it too, and the others
// rejoin. With $ORPHAN set, it kills its parent instead, and stays.

#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <string>

#include "latecomer/latecomer.hpp"

namespace {

// NOLINTBEGIN(concurrency-mt-unsafe)
void crash_if_asked(int number) {
  const char* crash = std::getenv("CRASH");
  if (crash == nullptr || std::atoi(crash) != number) return;
  while (!std::ifstream("began-" + std::to_string(number))) ::usleep(1000);
  ::kill(std::getenv("ORPHAN") != nullptr ? ::getppid() : ::getpid(), SIGKILL);
  ::pause();
}
// NOLINTEND(concurrency-mt-unsafe)

void play(int number) {
  auto world = latecomer::Communicator::init();
  if (world.rank() == 0) std::ofstream("began-" + std::to_string(number));
  if (world.rank() == 1) crash_if_asked(number);
  double sum = 0;
  try {
    sum = world.allreduce(1.0 * number);
  } catch (const latecomer::Failed&) {
    world = world.rejoin();
    sum = world.allreduce(1.0 * number);
  }
  if (world.rank() == 0) std::printf("%g\n", sum);
}

}  // namespace

int main(int argc, char** argv) {
  try {
    for (int i = 1; i < argc; ++i) {
      if (const int number = std::atoi(argv[i])) play(number);
    }
  } catch (const latecomer::Error& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
