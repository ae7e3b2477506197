/* A profiler that wraps a call by its MPI_ name, or with -DWRAPS_PMPI by its PMPI_ name. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>

#ifdef WRAPS_PMPI
int PMPI_Allreduce(const void* in, void* out, int count, MPI_Datatype type, MPI_Op op,
                   MPI_Comm comm) {
  __typeof__(PMPI_Allreduce)* next = dlsym(RTLD_NEXT, "PMPI_Allreduce");
  return next(in, out, count, type, op, comm);
}
#elif defined(LOOKS_EARLY)
static __typeof__(MPI_Allreduce)* next;

__attribute__((constructor)) static void look(void) { next = dlsym(RTLD_NEXT, "MPI_Allreduce"); }

int MPI_Allreduce(const void* in, void* out, int count, MPI_Datatype type, MPI_Op op,
                  MPI_Comm comm) {
  return next(in, out, count, type, op, comm);
}
#else
int MPI_Allreduce(const void* in, void* out, int count, MPI_Datatype type, MPI_Op op,
                  MPI_Comm comm) {
  puts("wrapped");
  return PMPI_Allreduce(in, out, count, type, op, comm);
}
#endif
