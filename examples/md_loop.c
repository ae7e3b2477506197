/* The end of an MD step on the library's own calls, four ways. docs/md-loop.md walks through them.
 * latecomer run -n 4 -- build/bin/example-md-loop */
#include <latecomer/latecomer.h>
#include <stdio.h>
#include <stdlib.h>

enum {
  kSteps = 5,
  kGhosts = 256,
  kGrid = 65536,
  kParts = 4,
  kPart = kGrid / kParts,
  kLeftwards = 0,
  kRightwards = 1
};

#define CHECK(call) \
  ((call) == LC_OK ? (void)0 : (fprintf(stderr, "%s\n", lc_last_error()), exit(1)))

/* Ranks form a ring. Index 0 is the left side, and 1 the right. */
static double border[2][kGhosts], ghosts[2][kGhosts];
static lc_tagged_send sends[2];
static lc_tagged_receive receives[2];
static double state; /* Stands in for the atoms. */

/* Fills the borders, and returns this rank's energy. */
static double compute_forces(void) {
  for (int i = 0; i < kGhosts; ++i) border[0][i] = state + i, border[1][i] = state - i;
  return state * state;
}

/* Fills this rank's share of one part of the grid. */
static void spread(double* grid, int part) {
  for (int i = part * kPart; i < (part + 1) * kPart; ++i) grid[i] = state / (i + 1);
}

static double compute(double* grid) {
  for (int part = 0; part < kParts; ++part) spread(grid, part);
  return compute_forces();
}

/* These three stand in for the use of the sums. */
static double first_of_grid, last_of_grid;

static void interpolate(const double* total, int part) {
  if (part == 0) first_of_grid = total[0];
  if (part == kParts - 1) last_of_grid = total[kPart - 1];
}

static void move_atoms(double energy) {
  state = (ghosts[0][1] + 2 * ghosts[1][1] + first_of_grid + last_of_grid) / (1 + energy);
}

static void integrate(double energy, const double* grid) {
  for (int part = 0; part < kParts; ++part) interpolate(grid + part * kPart, part);
  move_atoms(energy);
}

static lc_status overlapped(lc_comm* comm) {
  static double grid[kGrid];
  for (int step = 0; step < kSteps; ++step) {
    double energy = compute(grid);
    lc_request* requests[3];
    CHECK(lc_ihalo_tagged(comm, sends, 2, receives, 2, &requests[0]));
    CHECK(lc_iallreduce(comm, &energy, &energy, 1, LC_FLOAT64, LC_SUM, &requests[1]));
    CHECK(lc_iallreduce(comm, grid, grid, kGrid, LC_FLOAT64, LC_SUM, &requests[2]));
    CHECK(lc_wait_all(3, requests));
    integrate(energy, grid);
  }
  return LC_OK;
}

static lc_status without_copies(lc_comm* comm) {
  void* grid;
  CHECK(lc_alloc(comm, kGrid * sizeof(double), &grid));
  for (int step = 0; step < kSteps; ++step) {
    double energy = compute(grid);
    const void* total;
    lc_request* requests[3];
    CHECK(lc_ihalo_tagged(comm, sends, 2, receives, 2, &requests[0]));
    CHECK(lc_iallreduce(comm, &energy, &energy, 1, LC_FLOAT64, LC_SUM, &requests[1]));
    CHECK(lc_iallreduce_shared(comm, grid, &total, kGrid, LC_FLOAT64, LC_SUM, &requests[2]));
    CHECK(lc_wait_all(3, requests));
    integrate(energy, total);
    CHECK(lc_release(comm, total));
  }
  return lc_free(comm, grid);
}

static lc_status in_parts(lc_comm* comm) {
  double* grid;
  CHECK(lc_alloc(comm, kGrid * sizeof(double), (void**)&grid));
  for (int step = 0; step < kSteps; ++step) {
    double energy = compute_forces();
    lc_request *small[2], *parts[kParts];
    const void* totals[kParts];
    CHECK(lc_ihalo_tagged(comm, sends, 2, receives, 2, &small[0]));
    CHECK(lc_iallreduce(comm, &energy, &energy, 1, LC_FLOAT64, LC_SUM, &small[1]));
    for (int part = 0; part < kParts; ++part) {
      spread(grid, part);
      CHECK(lc_iallreduce_shared(comm, grid + part * kPart, &totals[part], kPart, LC_FLOAT64,
                                 LC_SUM, &parts[part]));
    }
    for (int part = 0; part < kParts; ++part) {
      CHECK(lc_wait(&parts[part]));
      interpolate(totals[part], part);
      CHECK(lc_release(comm, totals[part]));
    }
    CHECK(lc_wait_all(2, small));
    move_atoms(energy);
  }
  return lc_free(comm, grid);
}

/* A real program would then recover the communicator and agree on a state, as md/ does. */
static lc_status roll_back(double confirmed_state, lc_request** requests) {
  lc_wait_all(3, requests); /* Only this frees them, and gives their buffers back. */
  state = confirmed_state;
  return LC_ERR_FAILED;
}

static lc_status completing_locally(lc_comm* comm) {
  static double grid[kGrid];
  lc_request* requests[3] = {NULL};
  double confirmed_state = state;
  for (int step = 0; step < kSteps; ++step) {
    double energy = compute(grid);
    if (lc_wait_all(3, requests) != LC_OK) return roll_back(confirmed_state, requests);
    confirmed_state = state;
    CHECK(lc_ihalo_tagged(comm, sends, 2, receives, 2, &requests[0]));
    CHECK(lc_iallreduce(comm, &energy, &energy, 1, LC_FLOAT64, LC_SUM, &requests[1]));
    CHECK(lc_iallreduce(comm, grid, grid, kGrid, LC_FLOAT64, LC_SUM, &requests[2]));
    if (lc_wait_local(requests[2]) != LC_READY) return roll_back(confirmed_state, requests);
    integrate(energy, grid);
  }
  if (lc_wait_all(3, requests) != LC_OK) return roll_back(confirmed_state, requests);
  return LC_OK;
}

int main(void) {
  lc_comm* comm;
  CHECK(lc_init(NULL, &comm));
  const int rank = lc_comm_rank(comm), size = lc_comm_size(comm);
  const int left = (rank + size - 1) % size, right = (rank + 1) % size;
  sends[0] = (lc_tagged_send){left, kLeftwards, border[0], sizeof border[0]};
  sends[1] = (lc_tagged_send){right, kRightwards, border[1], sizeof border[1]};
  receives[0] = (lc_tagged_receive){left, kRightwards, ghosts[0], sizeof ghosts[0]};
  receives[1] = (lc_tagged_receive){right, kLeftwards, ghosts[1], sizeof ghosts[1]};

  lc_status (*const loops[])(lc_comm*) = {overlapped, without_copies, in_parts, completing_locally};
  for (int i = 0; i < 4; ++i) {
    state = 1.0 / (rank + 3);
    CHECK(loops[i](comm));
    if (rank == 0) printf("final state %a\n", state);
  }
  return lc_comm_free(comm);
}
