/* stuck_ring FILE TURNS: rank 2 keeps out of a ring of four until the file exists. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank = 0;
  double own = 1;
  double other = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Allreduce(&own, &other, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 2) {
    puts("held");
    fflush(stdout);
    while (access(argv[1], F_OK) != 0) usleep(10000);
  }
  for (int turn = atoi(argv[2]); turn > 0; --turn) {
    MPI_Sendrecv(&own, 1, MPI_DOUBLE, (rank + 1) % 4, 0, &other, 1, MPI_DOUBLE, (rank + 3) % 4, 0,
                 MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  MPI_Allreduce(&own, &other, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  return MPI_Finalize();
}
