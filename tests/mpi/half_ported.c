/* Rank 1 is in a long send that only rank 0's MPI can complete, while rank 0 is in Latecomer. */
#include <latecomer/latecomer.h>
#include <mpi.h>

enum { kLong = 1 << 18 };
static double message[kLong];

/* MPI may have registered a buffer's pages with a card, so its address must keep them. */
static int loses_freed_pages(lc_comm* comm) {
  void *first, *second;
  if (lc_alloc(comm, kLong, &first) != LC_OK) return 1;
  *(int*)first = 7;
  if (lc_free(comm, first) != LC_OK || lc_alloc(comm, kLong, &second) != LC_OK) return 1;
  return second != first || *(int*)second != 7;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  lc_comm* comm;
  if (lc_init(NULL, &comm) != LC_OK) return 1;
  const int rank = lc_comm_rank(comm);
  int wrong = loses_freed_pages(comm);
  for (int testing = 0; testing < 2; ++testing) {
    MPI_Request receive = MPI_REQUEST_NULL;
    if (rank == 0) MPI_Irecv(message, kLong, MPI_DOUBLE, 1, 0, MPI_COMM_WORLD, &receive);
    /* A message that nobody has asked for must not satisfy the library's probe. */
    MPI_Request unasked = MPI_REQUEST_NULL;
    if (rank == 1) MPI_Isend(NULL, 0, MPI_INT, 0, 1, MPI_COMM_WORLD, &unasked);
    wrong |= lc_barrier(comm);
    if (rank == 1) MPI_Ssend(message, kLong, MPI_DOUBLE, 0, 0, MPI_COMM_WORLD);

    double one = 1;
    lc_request* sum;
    wrong |= lc_iallreduce(comm, &one, &one, 1, LC_FLOAT64, LC_SUM, &sum);
    for (int done = 0; testing && !done;) wrong |= lc_test(&sum, &done);
    wrong |= lc_wait(&sum) || one != lc_comm_size(comm);
    MPI_Wait(&receive, MPI_STATUS_IGNORE);
    if (rank == 0) MPI_Recv(NULL, 0, MPI_INT, 1, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Wait(&unasked, MPI_STATUS_IGNORE);
  }
  MPI_Finalize();
  /* MPI may no longer be called. */
  return wrong | lc_barrier(comm) | lc_comm_free(comm);
}
