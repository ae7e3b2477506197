/* The end of an MD step, four ways. docs/md-loop.md walks through them.
 * latecomer run -n 4 -- build/bin/example-md-loop */
#include <latecomer/latecomer.h>
#include <stdio.h>
#include <stdlib.h>

enum { kSteps = 5, kGhosts = 256, kGrid = 65536 };

#define CHECK(call) \
  ((call) == LC_OK ? (void)0 : (fprintf(stderr, "%s\n", lc_last_error()), exit(1)))

/* Ranks form a ring, and each sends its border to the right. */
static double border[kGhosts], ghosts[kGhosts];
static lc_halo_send send;
static lc_halo_receive receive;
static double state; /* Stands in for the atoms. */

/* Fills `border` and this rank's share of the grid, and returns its energy. */
static double compute(double* grid) {
  for (int i = 0; i < kGhosts; ++i) border[i] = state + i;
  for (int i = 0; i < kGrid; ++i) grid[i] = state / (i + 1);
  return state * state;
}

static void integrate(double energy, const double* grid) {
  state = (ghosts[0] + grid[0] + grid[kGrid - 1]) / (1 + energy);
}

static void blocking(lc_comm* comm) {
  static double grid[kGrid];
  for (int step = 0; step < kSteps; ++step) {
    double energy = compute(grid);
    CHECK(lc_halo(comm, &send, 1, &receive, 1));
    CHECK(lc_allreduce(comm, &energy, &energy, 1, LC_FLOAT64, LC_SUM));
    CHECK(lc_allreduce(comm, grid, grid, kGrid, LC_FLOAT64, LC_SUM));
    integrate(energy, grid);
  }
}

static void overlapped(lc_comm* comm) {
  static double grid[kGrid];
  for (int step = 0; step < kSteps; ++step) {
    double energy = compute(grid);
    lc_request* requests[3];
    CHECK(lc_ihalo(comm, &send, 1, &receive, 1, &requests[0]));
    CHECK(lc_iallreduce(comm, &energy, &energy, 1, LC_FLOAT64, LC_SUM, &requests[1]));
    CHECK(lc_iallreduce(comm, grid, grid, kGrid, LC_FLOAT64, LC_SUM, &requests[2]));
    CHECK(lc_wait_all(3, requests));
    integrate(energy, grid);
  }
}

static void without_copies(lc_comm* comm) {
  void* grid;
  CHECK(lc_alloc(comm, kGrid * sizeof(double), &grid));
  for (int step = 0; step < kSteps; ++step) {
    double energy = compute(grid);
    const void* total;
    lc_request* requests[3];
    CHECK(lc_ihalo(comm, &send, 1, &receive, 1, &requests[0]));
    CHECK(lc_iallreduce(comm, &energy, &energy, 1, LC_FLOAT64, LC_SUM, &requests[1]));
    CHECK(lc_iallreduce_shared(comm, grid, &total, kGrid, LC_FLOAT64, LC_SUM, &requests[2]));
    CHECK(lc_wait_all(3, requests));
    integrate(energy, total);
    CHECK(lc_release(comm, total));
  }
  CHECK(lc_free(comm, grid));
}

/* A real program would save this state, or shrink the communicator and go on, as md/ does. */
static void roll_back(double confirmed_state) {
  state = confirmed_state;
  fprintf(stderr, "%s\nthe last confirmed state is %a\n", lc_last_error(), state);
  exit(1);
}

static void completing_locally(lc_comm* comm) {
  static double grid[kGrid];
  lc_request* requests[3] = {NULL};
  double confirmed_state = state;
  for (int step = 0; step < kSteps; ++step) {
    double energy = compute(grid);
    if (lc_wait_all(3, requests) != LC_OK) roll_back(confirmed_state);
    confirmed_state = state;
    CHECK(lc_ihalo(comm, &send, 1, &receive, 1, &requests[0]));
    CHECK(lc_iallreduce(comm, &energy, &energy, 1, LC_FLOAT64, LC_SUM, &requests[1]));
    CHECK(lc_iallreduce(comm, grid, grid, kGrid, LC_FLOAT64, LC_SUM, &requests[2]));
    if (lc_wait_local(requests[2]) != LC_READY) roll_back(confirmed_state);
    integrate(energy, grid);
  }
  if (lc_wait_all(3, requests) != LC_OK) roll_back(confirmed_state);
}

int main(void) {
  lc_comm* comm;
  CHECK(lc_init(NULL, &comm));
  const int rank = lc_comm_rank(comm), size = lc_comm_size(comm);
  send = (lc_halo_send){(rank + 1) % size, border, sizeof border};
  receive = (lc_halo_receive){(rank + size - 1) % size, ghosts, sizeof ghosts};

  void (*const loops[])(lc_comm*) = {blocking, overlapped, without_copies, completing_locally};
  for (int i = 0; i < 4; ++i) {
    state = 1.0 / (rank + 3);
    loops[i](comm);
    if (rank == 0) printf("final state %a\n", state);
  }
  return lc_comm_free(comm);
}
