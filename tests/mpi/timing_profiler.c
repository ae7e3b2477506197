/* A profiler that is preloaded before the shim, and sees the calls of MPI's Fortran library. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>

double profiled_s;

int PMPI_Ireduce_scatter(const void* in, void* out, const int counts[], MPI_Datatype type,
                         MPI_Op op, MPI_Comm comm, MPI_Request* request) {
  __typeof__(&PMPI_Ireduce_scatter) next = dlsym(RTLD_NEXT, __func__);
  profiled_s -= MPI_Wtime();
  const int code = next(in, out, counts, type, op, comm, request);
  profiled_s += MPI_Wtime();
  return code;
}

/* This request is the profiler's own, though the Fortran library is on the stack. */
int PMPI_Finalize(void) {
  const double ones[] = {1, 1};
  const int counts[] = {1, 1};
  double sum = 0;
  MPI_Request request;
  PMPI_Ireduce_scatter(ones, &sum, counts, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (sum != 2) MPI_Abort(MPI_COMM_WORLD, 1);
  return ((int (*)(void))dlsym(RTLD_NEXT, __func__))();
}
