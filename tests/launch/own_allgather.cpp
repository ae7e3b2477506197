// Makes a world of one rank, without its launcher's help.

#include <cstring>

#include "latecomer/latecomer.h"

int main() {
  lc_config config = LC_CONFIG_INIT;
  config.size = 1;
  config.allgather = [](const void* mine, void* all, size_t bytes, void*) {
    std::memcpy(all, mine, bytes);
    return 0;
  };
  lc_comm* world = nullptr;
  return lc_init(&config, &world);
}
