/* Preloaded into the MD example. Each of its calls that write a checkpoint is logged to stderr, and
 * at the one numbered FAULT_AT the process raises FAULT_SIGNAL or, without that, finds the disk
 * full. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#define REAL(function) ((__typeof__(function)*)dlsym(RTLD_NEXT, #function))

static int fails(const char* call) {
  static int calls;
  fprintf(stderr, "disk: %s\n", call);
  if (!getenv("FAULT_AT") || calls++ != atoi(getenv("FAULT_AT"))) return 0;
  if (getenv("FAULT_SIGNAL")) return raise(atoi(getenv("FAULT_SIGNAL")));
  errno = ENOSPC;
  return 1;
}

static int is(mode_t kind, int fd) {
  struct stat status;
  return fstat(fd, &status) == 0 && (status.st_mode & S_IFMT) == kind;
}

ssize_t write(int fd, const void* data, size_t bytes) {
  return is(S_IFREG, fd) && fails("write") ? -1 : REAL(write)(fd, data, bytes);
}

ssize_t writev(int fd, const struct iovec* parts, int count) {
  return is(S_IFREG, fd) && fails("write") ? -1 : REAL(writev)(fd, parts, count);
}

int fsync(int fd) { return fails(is(S_IFDIR, fd) ? "sync folder" : "sync file") ? -1 : 0; }

int rename(const char* from, const char* to) {
  return fails("rename") ? -1 : REAL(rename)(from, to);
}
