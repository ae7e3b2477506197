/* A plug-in, and with -DDEPENDENCY the library that it needs. Three ranks add values whose exact
 * sum is 1, and of which any order of additions loses one. */
#include <mpi.h>

static int sum_is_exact(__typeof__(MPI_Allreduce)* allreduce) {
  const double values[] = {1e100, 1, -1e100, 1e100, 1};
  double sums[3];
  int started, rank;
  MPI_Initialized(&started);
  if (!started) return -1;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (allreduce) {
    allreduce(values + rank, sums, 3, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  } else { /* These are only called, so that they can be bound lazily. */
    MPI_Request request;
    MPI_Iallreduce(values + rank, sums, 3, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  return sums[0] == 1 && sums[1] == 1 && sums[2] == 1;
}

#ifdef DEPENDENCY
int dependency_is_exact(void) { return sum_is_exact(PMPI_Allreduce); }
#else
#include <stdio.h>
#include <stdlib.h>

int dependency_is_exact(void);

__typeof__(MPI_Allreduce)* stored_allreduce = MPI_Allreduce;

/* The host defines this too. */
const char* whose_symbol(void) { return "own"; }

__attribute__((constructor)) static void when_loaded(void) {
  if (getenv("PLUG_IN_STARTS_MPI")) MPI_Init(NULL, NULL);
  dprintf(1, "constructor %d\n", sum_is_exact(NULL));
}

void run(void) {
  const int called = sum_is_exact(NULL), stored = sum_is_exact(stored_allreduce);
  dprintf(1, "exact %d %d %d, %s symbol\n", called, stored, dependency_is_exact(), whose_symbol());
}
#endif
