/* A program, and with -DOPENER its library that opens $PLUG_IN, as LAMMPS opens PLUMED. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#ifdef OPENER
static void* open_plug_in(void) {
  void* plug_in =
      dlopen(getenv("PLUG_IN"), RTLD_DEEPBIND | (getenv("LAZY") ? RTLD_LAZY : RTLD_NOW));
  if (!plug_in) exit(fprintf(stderr, "%s\n", dlerror()) > 0);
  return plug_in;
}

const char* whose_symbol(void) { return "host's"; }

void run_plug_in(void) { ((void (*)(void))dlsym(open_plug_in(), "run"))(); }

/* Stands for a security policy that keeps read-only data so. */
int mprotect(void* pages, size_t bytes, int access) {
  if (getenv("FORBID_WRITES") && access == (PROT_READ | PROT_WRITE)) return errno = EACCES, -1;
  return syscall(SYS_mprotect, pages, bytes, access);
}

__attribute__((constructor)) static void when_loaded(void) {
  if (getenv("OPEN_EARLY")) open_plug_in();
}
#else
#include <mpi.h>

void run_plug_in(void);

int main(void) {
  if (!getenv("PLUG_IN_STARTS_MPI")) MPI_Init(NULL, NULL);
  run_plug_in();
  return MPI_Finalize();
}
#endif
