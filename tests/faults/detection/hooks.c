// Preloaded into the tests. It does nothing until a rank sets one of these variables.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

// Taken off the monotonic clock, as if that had stood still with a paused virtual machine.
volatile int64_t* hook_lost_ns;
int hook_stop_at_next_thread;      // Not counting the one that answers the probes of addresses.
int hook_stop_at_port_other_than;  // Once, as it connects there.
volatile int hook_disk_stalls;  // Writes to files that have a name wait for as long as it is set.
int hook_keep_cores;            // As if the control group had no others.
int hook_refuse_least_ttl;      // As a kernel without IP_MINTTL does.
void (*hook_after_destructors)(void);

enum { kNsPerS = 1000000000 };

static void run_exit_hook(int status, void* context) {
  (void)status;
  (void)context;
  if (hook_after_destructors) hook_after_destructors();
}

__attribute__((constructor)) static void register_exit_hook(void) { on_exit(run_exit_hook, NULL); }

int clock_gettime(clockid_t clock, struct timespec* time) {
  static __typeof__(clock_gettime)* real;
  if (!real) *(void**)&real = dlsym(RTLD_NEXT, "clock_gettime");
  const int status = real(clock, time);
  if (!hook_lost_ns || clock != CLOCK_MONOTONIC) return status;
  const int64_t ns = (int64_t)time->tv_sec * kNsPerS + time->tv_nsec - *hook_lost_ns;
  *time = (struct timespec){ns / kNsPerS, ns % kNsPerS};
  return status;
}

static int has_shared_file;  // The library makes its first once it has an address.

int memfd_create(const char* name, unsigned flags) {
  __typeof__(memfd_create)* real = NULL;
  *(void**)&real = dlsym(RTLD_NEXT, "memfd_create");
  has_shared_file = 1;
  return real(name, flags);
}

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*start)(void*),
                   void* argument) {
  __typeof__(pthread_create)* real = NULL;
  *(void**)&real = dlsym(RTLD_NEXT, "pthread_create");
  if (hook_stop_at_next_thread && has_shared_file) {
    hook_stop_at_next_thread = 0;
    raise(SIGSTOP);
  }
  return real(thread, attributes, start, argument);
}

int connect(int socket, __CONST_SOCKADDR_ARG address, socklen_t bytes) {
  static __typeof__(connect)* real;  // A look-up in each call would wait for any library's load.
  if (!real) *(void**)&real = dlsym(RTLD_NEXT, "connect");
  const struct sockaddr_in* to = address.__sockaddr_in__;
  if (hook_stop_at_port_other_than && to->sin_family == AF_INET &&
      ntohs(to->sin_port) != hook_stop_at_port_other_than) {
    hook_stop_at_port_other_than = 0;
    raise(SIGSTOP);
  }
  return real(socket, address, bytes);
}

int setsockopt(int socket, int level, int name, const void* value, socklen_t bytes) {
  static __typeof__(setsockopt)* real;
  if (!real) *(void**)&real = dlsym(RTLD_NEXT, "setsockopt");
  if (hook_refuse_least_ttl && level == IPPROTO_IP && name == IP_MINTTL) {
    errno = ENOPROTOOPT;
    return -1;
  }
  return real(socket, level, name, value, bytes);
}

ssize_t write(int fd, const void* data, size_t bytes) {
  static __typeof__(write)* real;
  if (!real) *(void**)&real = dlsym(RTLD_NEXT, "write");
  struct stat file;
  while (hook_disk_stalls && fstat(fd, &file) == 0 && S_ISREG(file.st_mode) && file.st_nlink > 0)
    usleep(10000);
  return real(fd, data, bytes);
}

int sched_setaffinity(pid_t thread, size_t bytes, const cpu_set_t* cores) {
  __typeof__(sched_setaffinity)* real = NULL;
  *(void**)&real = dlsym(RTLD_NEXT, "sched_setaffinity");
  return hook_keep_cores ? 0 : real(thread, bytes, cores);
}
