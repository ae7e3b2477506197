/* A library whose constructor keeps MPI's address all over the heap, between free blocks. At the
 * exit it prints how many of those the shim has missed. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { kTables = 200, kWords = 600 };
static void** tables[kTables];

static void* look_up(void) {
  Dl_info mpi;
  dladdr(PMPI_Get_library_version, &mpi);
  return dlsym(dlopen(mpi.dli_fname, RTLD_LAZY), "MPI_Allreduce");
}

__attribute__((constructor)) static void hoard(void) {
  void* const sum = look_up();
  for (int table = 0; table < kTables; ++table) {
    tables[table] = malloc(kWords * sizeof sum);
    for (int word = 0; word < kWords; ++word) tables[table][word] = sum;
  }
  for (int table = 1; table < kTables; table += 2) free(tables[table]);
}

__attribute__((destructor)) static void count(void) {
  void* const sum = look_up();
  int missed = 0;
  for (int table = 0; table < kTables; table += 2) {
    for (int word = 0; word < kWords; ++word) missed += tables[table][word] != sum;
  }
  dprintf(1, "missed %d\n", missed);
}
