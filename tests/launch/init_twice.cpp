// Sums only in the first of its two worlds.

#include <cstdlib>

#include "latecomer/latecomer.hpp"

int main() {
  if (latecomer::Communicator::init().allreduce(1.0) != 2) return 1;
  // NOLINTNEXTLINE(concurrency-mt-unsafe)
  if (const char* folder = std::getenv("SECOND_TRACE")) ::setenv("LATECOMER_TRACE", folder, 1);
  const latecomer::Communicator second = latecomer::Communicator::init();
}
