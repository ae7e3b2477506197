// Sums only in the first of its two worlds.

#include "latecomer/latecomer.hpp"

int main() {
  if (latecomer::Communicator::init().allreduce(1.0) != 2) return 1;
  const latecomer::Communicator second = latecomer::Communicator::init();
}
