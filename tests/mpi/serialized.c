/* A half-ported program under MPI_THREAD_SERIALIZED, for open_bugs_test.py. Rank 1 is in a send
 * that only rank 0's MPI can complete, while rank 0 is in Latecomer. */
#include <latecomer/latecomer.h>
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  int provided, rank, value = 0, done = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  lc_comm* comm;
  if (lc_init(NULL, &comm) != LC_OK) return 1;
  MPI_Request receive = MPI_REQUEST_NULL;
  if (rank == 0) MPI_Irecv(&value, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, &receive);
  if (lc_barrier(comm) != LC_OK) return 1;
  if (rank == 1) MPI_Ssend(&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
  lc_request* barrier;
  if (lc_ibarrier(comm, &barrier) != LC_OK || lc_wait_for(&barrier, 3, &done) != LC_OK) return 1;
  if (rank == 0) puts(done ? "moved" : "stuck");
  MPI_Wait(&receive, MPI_STATUS_IGNORE);
  if (lc_wait(&barrier) != LC_OK || lc_comm_free(comm) != LC_OK) return 1;
  return MPI_Finalize();
}
