// A rank that has closed its standard streams. It fails if it can still write to one after lc_init.

#include <latecomer/latecomer.h>
#include <unistd.h>

int main() {
  for (int stream = 0; stream <= STDERR_FILENO; ++stream) ::close(stream);
  lc_comm* world = nullptr;
  if (lc_init(nullptr, &world) != LC_OK) return 2;
  for (int stream = 0; stream <= STDERR_FILENO; ++stream) {
    if (::write(stream, "text", 4) >= 0) ::_exit(3);
  }
  return lc_comm_free(world);
}
