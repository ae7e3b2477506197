#include <cstdio>
#include <latecomer/latecomer.hpp>

int main() {
  auto world = latecomer::Communicator::init();
  std::printf("has the sum %g\n", world.allreduce(0.5));
}
