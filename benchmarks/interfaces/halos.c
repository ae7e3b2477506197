/* Times a halo through MPI, through lc_halo_tagged, and with local completion, in turn in one job.
 * Prints the microseconds that a call adds to a step, as the median of the rounds. Each block
 * carries its step and sender at both ends, which are checked in every step, and the rest after
 * every round.
 *
 *     mpicc -O2 halos.c $(pkg-config --cflags --libs latecomer) -o halos
 *     latecomer run -n 8 --emulate-nodes 4 -- ./halos NEIGHBOURS COMPUTE_US BYTES...
 *
 * Two neighbours make a ring, and six a periodic box. */

#include <latecomer/latecomer.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { kMostNeighbours = 6, kRounds = 7, kSteps = 200, kUnconfirmed = 4 };
enum Way { kMpi, kAgreed, kLocal, kWays };

static lc_comm* comm;
static int rank;
static int neighbours;
static lc_tagged_send sends[kMostNeighbours];
static lc_tagged_receive receives[kMostNeighbours];

static void require(int holds, const char* what) {
  if (holds) return;
  fprintf(stderr, "rank %d: %s %s\n", rank, what, lc_last_error());
  exit(1);
}

static void make_lists(size_t bytes) {
  int size, extents[3] = {0}, periodic[3] = {1, 1, 1};
  MPI_Comm box;
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Dims_create(size, neighbours / 2, extents);
  MPI_Cart_create(MPI_COMM_WORLD, neighbours / 2, extents, periodic, 0, &box);
  for (int tag = 0; tag < neighbours; ++tag) {
    int from, to;
    MPI_Cart_shift(box, tag / 2, tag % 2 ? 1 : -1, &from, &to);
    long* block = realloc((void*)sends[tag].data, bytes);
    for (size_t i = 0; i < bytes / sizeof(long); ++i) block[i] = (i * size + rank) * 8 + tag;
    sends[tag] = (lc_tagged_send){to, tag, block, bytes};
    receives[tag] = (lc_tagged_receive){from, tag, realloc(receives[tag].data, bytes), bytes};
  }
  MPI_Comm_free(&box);
}

static void through_mpi(void) {
  MPI_Request requests[2 * kMostNeighbours];
  for (int i = 0; i < neighbours; ++i) {
    MPI_Irecv(receives[i].data, receives[i].bytes, MPI_BYTE, receives[i].rank, i, MPI_COMM_WORLD,
              &requests[i]);
  }
  for (int i = 0; i < neighbours; ++i) {
    MPI_Isend(sends[i].data, sends[i].bytes, MPI_BYTE, sends[i].rank, i, MPI_COMM_WORLD,
              &requests[neighbours + i]);
  }
  MPI_Waitall(2 * neighbours, requests, MPI_STATUSES_IGNORE);
}

/* Confirms the request that was in `place`. */
static void locally(lc_request** place) {
  require(*place == NULL || lc_wait(place) == LC_OK, "lc_wait");
  require(lc_ihalo_tagged(comm, sends, neighbours, receives, neighbours, place) == LC_OK, "start");
  require(lc_wait_local(*place) == LC_READY, "lc_wait_local");
}

static void step(enum Way way, long number, lc_request** open) {
  const size_t last = sends[0].bytes / sizeof(long) - 1;
  for (int i = 0; i < neighbours; ++i)
    ((long*)sends[i].data)[0] = ((long*)sends[i].data)[last] = number << 24 | rank;
  if (way == kMpi) through_mpi();
  if (way == kLocal) locally(&open[number % kUnconfirmed]);
  if (way == kAgreed)
    require(lc_halo_tagged(comm, sends, neighbours, receives, neighbours) == LC_OK, "halo");
  for (int i = 0; i < neighbours; ++i) {
    const long* block = receives[i].data;
    require(block[0] == (number << 24 | receives[i].rank) && block[last] == block[0], "wrong ends");
  }
}

static double time_round(enum Way way, double compute_us) {
  static long steps;
  lc_request* open[kUnconfirmed] = {NULL};
  require(lc_barrier(comm) == LC_OK, "lc_barrier");
  const double start = MPI_Wtime();
  for (int i = 0; i < kSteps; ++i) {
    for (const double end = MPI_Wtime() + compute_us * 1e-6; MPI_Wtime() < end;) continue;
    step(way, ++steps, open);
  }
  require(lc_wait_all(kUnconfirmed, open) == LC_OK, "lc_wait_all");
  const double us = 1e6 * (MPI_Wtime() - start) / kSteps - compute_us;

  for (int tag = 0; tag < neighbours; ++tag) {
    long* block = receives[tag].data;
    for (size_t i = 1; i + 1 < receives[tag].bytes / sizeof(long); block[i++] = -1)
      require(block[i] == (long)(i * lc_comm_size(comm) + receives[tag].rank) * 8 + tag, "wrong");
  }
  return us;
}

static int ascending(const void* a, const void* b) {
  return (*(const double*)a > *(const double*)b) - (*(const double*)a < *(const double*)b);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  require(lc_init(NULL, &comm) == LC_OK, "lc_init");
  rank = lc_comm_rank(comm);
  neighbours = argc > 3 ? atoi(argv[1]) : 0;
  require(neighbours == 2 || neighbours == 6, "usage: halos 2|6 COMPUTE_US BYTES...");
  for (int arg = 3; arg < argc; ++arg) {
    double us[kWays][kRounds];
    require(atol(argv[arg]) >= 8, "a block has 8 bytes at least");
    make_lists(atol(argv[arg]));
    for (int round = 0; round < kRounds; ++round) {
      for (int way = 0; way < kWays; ++way) us[way][round] = time_round(way, atof(argv[2]));
    }
    for (int way = 0; way < kWays; ++way) qsort(us[way], kRounds, sizeof(double), ascending);
    if (rank == 0) {
      printf("%s B: MPI %.1f agreed %.1f local %.1f\n", argv[arg], us[kMpi][kRounds / 2],
             us[kAgreed][kRounds / 2], us[kLocal][kRounds / 2]);
    }
  }
  lc_comm_free(comm);
  return MPI_Finalize();
}
