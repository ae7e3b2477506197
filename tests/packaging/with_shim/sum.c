/* On three ranks, this sum is exact only through the shim. Also valid as C++. */
#include <mpi.h>

int main(void) {
  const double inputs[] = {0x1p-53, 1, 0x1p-200};
  int rank = 0;
  double sum = 0;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Allreduce(&inputs[rank], &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  MPI_Finalize();
  return sum != 1 + 0x1p-52;
}
