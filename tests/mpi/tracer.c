/* A preloaded library that knows nothing of MPI, and wraps calls that its constructor looks up. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>

static __typeof__(&read) real_read;
static __typeof__(&pread) real_pread;

__attribute__((constructor)) static void look(void) {
  real_read = dlsym(RTLD_NEXT, "read");
  real_pread = dlsym(RTLD_NEXT, "pread");
}

ssize_t read(int file, void* data, size_t bytes) { return real_read(file, data, bytes); }

ssize_t pread(int file, void* data, size_t bytes, off_t offset) {
  return real_pread(file, data, bytes, offset);
}
