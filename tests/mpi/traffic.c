/* A program whose traffic is known. In each step a rank passes 1,000 bytes to every kind of call
 * below, and rank 0 is late for the first. Every hundredth step also sums as many doubles as the
 * argument says. */
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>

enum { kBytes = 1000, kSteps = 401, kStepsForASum = 100 };

static char out[kBytes], in[kBytes];

static void send_in_three_ways(int to, int from, MPI_Request persistent) {
  MPI_Request requests[2];
  MPI_Status statuses[2];
  MPI_Sendrecv(out, kBytes, MPI_CHAR, to, 0, in, kBytes, MPI_CHAR, from, 0, MPI_COMM_WORLD,
               statuses);
  MPI_Irecv(in, kBytes, MPI_CHAR, from, 0, MPI_COMM_WORLD, &requests[0]);
  MPI_Isend(out, kBytes, MPI_CHAR, to, 0, MPI_COMM_WORLD, &requests[1]);
  MPI_Waitall(2, requests, statuses);
  MPI_Start(&persistent);
  MPI_Recv(in, kBytes, MPI_CHAR, from, 0, MPI_COMM_WORLD, statuses);
  MPI_Wait(&persistent, statuses);
  MPI_Send(out, kBytes, MPI_CHAR, MPI_PROC_NULL, 0, MPI_COMM_WORLD);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  /* Blocking calls are then made of nonblocking ones, which must not count again. */
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank, size;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const int count = atoi(argv[1]), to = (rank + 1) % size;
  double* energies = calloc(count, sizeof(double));
  MPI_Request persistent;
  MPI_Send_init(out, kBytes, MPI_CHAR, to, 0, MPI_COMM_WORLD, &persistent);
  for (int step = 0; step < kSteps; ++step) {
    if (rank == 0) usleep(2000);
    send_in_three_ways(to, (rank + size - 1) % size, persistent);
    MPI_Alltoall(out, kBytes / size, MPI_CHAR, in, kBytes / size, MPI_CHAR, MPI_COMM_WORLD);
    MPI_Bcast(in, kBytes, MPI_CHAR, 0, MPI_COMM_WORLD);
    if (step % kStepsForASum == 0)
      MPI_Allreduce(MPI_IN_PLACE, energies, count, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  }
  MPI_Request_free(&persistent);
  free(energies);
  return MPI_Finalize();
}
