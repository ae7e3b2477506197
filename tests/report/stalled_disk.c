/* Preloaded into ranks. From its 100th call on, a write to a file takes until STALL_ENDS exists. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

ssize_t write(int fd, const void* data, size_t bytes) {
  static int calls;
  struct stat status;
  if (fstat(fd, &status) == 0 && S_ISREG(status.st_mode) && ++calls >= 100) {
    if (calls == 100) fputs("the disk has stalled\n", stderr);
    while (access(getenv("STALL_ENDS"), F_OK) != 0) usleep(10000);
  }
  return ((__typeof__(write)*)dlsym(RTLD_NEXT, "write"))(fd, data, bytes);
}
