/* The end of an MD step in plain MPI, and the first two moves of docs/md-loop.md.
 * mpirun -n 4 -x LD_PRELOAD=liblatecomer-openmpi.so example-mpi-md-loop-openmpi MOVE [LATE_MS
 * [STEPS]] The last rank is LATE_MS late in every step. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { kGhosts = 4096, kGrid = 524288, kLeftwards = 0, kRightwards = 1 };
static const double kComputeS = 2e-3;

/* Ranks form a ring. Index 0 is the left side, and 1 the right. */
static double border[2][kGhosts], ghosts[2][kGhosts];
static int left, right;
static double state; /* Stands in for the atoms. */
static double late_s;

/* Fills the borders and this rank's share of the grid, and returns its energy. */
static double compute(double* grid) {
  const double end_s = MPI_Wtime() + kComputeS + late_s;
  for (int i = 0; i < kGhosts; ++i) border[0][i] = state + i, border[1][i] = state - i;
  for (int i = 0; i < kGrid; ++i) grid[i] = state * (1 + 1e-7 * i);
  while (MPI_Wtime() < end_s) continue;
  return state * state;
}

static void integrate(double energy, const double* grid) {
  state = (ghosts[0][1] + 2 * ghosts[1][1] + grid[kGrid - 1]) / (20 + energy) + 0.3 * state;
}

static void start_halo(MPI_Request* requests) {
  const MPI_Comm world = MPI_COMM_WORLD;
  MPI_Irecv(ghosts[0], kGhosts, MPI_DOUBLE, left, kRightwards, world, &requests[0]);
  MPI_Irecv(ghosts[1], kGhosts, MPI_DOUBLE, right, kLeftwards, world, &requests[1]);
  MPI_Isend(border[0], kGhosts, MPI_DOUBLE, left, kLeftwards, world, &requests[2]);
  MPI_Isend(border[1], kGhosts, MPI_DOUBLE, right, kRightwards, world, &requests[3]);
}

static void blocking_step(MPI_Comm comm, double* grid) {
  MPI_Request requests[6];
  double energy = compute(grid);
  start_halo(requests);
  MPI_Waitall(4, requests, MPI_STATUSES_IGNORE);
  MPI_Allreduce(MPI_IN_PLACE, &energy, 1, MPI_DOUBLE, MPI_SUM, comm);
  MPI_Allreduce(MPI_IN_PLACE, grid, kGrid, MPI_DOUBLE, MPI_SUM, comm);
  integrate(energy, grid);
}

static void overlapped_step(MPI_Comm comm, double* grid) {
  MPI_Request requests[6];
  double energy = compute(grid);
  start_halo(requests);
  MPI_Iallreduce(MPI_IN_PLACE, &energy, 1, MPI_DOUBLE, MPI_SUM, comm, &requests[4]);
  MPI_Iallreduce(MPI_IN_PLACE, grid, kGrid, MPI_DOUBLE, MPI_SUM, comm, &requests[5]);
  MPI_Waitall(6, requests, MPI_STATUSES_IGNORE);
  integrate(energy, grid);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int move = argc > 1 ? atoi(argv[1]) : 0;
  const double late_ms = argc > 2 ? atof(argv[2]) : 0;
  const int steps = argc > 3 ? atoi(argv[3]) : 200;
  int rank, size;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  left = (rank + size - 1) % size, right = (rank + 1) % size;
  late_s = rank == size - 1 ? late_ms / 1e3 : 0;
  state = 1.0 / (rank + 3);

  static double own_grid[kGrid];
  double* grid = own_grid;
  if (move == 2) MPI_Alloc_mem(kGrid * sizeof(double), MPI_INFO_NULL, &grid);
  double start_s = 0;
  for (int step = -steps / 5; step < steps; ++step) {
    if (step == 0) start_s = MPI_Wtime();
    (move == 0 ? blocking_step : overlapped_step)(MPI_COMM_WORLD, grid);
  }
  const double exposed_ms = 1e3 * ((MPI_Wtime() - start_s) / steps - kComputeS) - late_ms;
  if (rank == 0) printf("final state %a, exposed %.3f ms a step\n", state, exposed_ms);
  if (move == 2) MPI_Free_mem(grid);
  return MPI_Finalize();
}
