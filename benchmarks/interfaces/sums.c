/* For run.py: sums through the C interface or, with WITH_MPI, through MPI. */
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static int rank, ranks;

#ifdef WITH_MPI
#include <mpi.h>

static void start(void) {
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
}
static void sum(const double* in, double* out, int count) {
  MPI_Allreduce(in, out, count, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
}
static void keep_latest(double times[2]) {
  MPI_Allreduce(MPI_IN_PLACE, times, 2, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
}
static void end(void) { MPI_Finalize(); }
#else
#include <latecomer/latecomer.h>

static lc_comm* world;

static void check(lc_status status) {
  if (status == LC_OK) return;
  fprintf(stderr, "%s\n", lc_last_error());
  exit(1);
}
static void start(void) {
  check(lc_init(NULL, &world));
  rank = lc_comm_rank(world);
  ranks = lc_comm_size(world);
}
static void sum(const double* in, double* out, int count) {
  check(lc_allreduce(world, in, out, count, LC_FLOAT64, LC_SUM));
}
static void keep_latest(double times[2]) {
  check(lc_allreduce(world, times, times, 2, LC_FLOAT64, LC_MAX));
}
static void end(void) { check(lc_comm_free(world)); }
#endif

static double now_us(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static void play(int count, int calls, int pause_us, int spread_us, int seed) {
  double* in = malloc(count * sizeof(double));
  double* out = malloc(count * sizeof(double));
  double times[2] = {0, 0}; /* The last arrival, and the last return. */
  for (int call = seed; call < seed + calls; ++call) {
    for (int i = 0; i < count; ++i) in[i] = i + call + rank;
    const double due = times[1] + pause_us + (rank + 1L) * call * 7919 % spread_us;
    while ((times[0] = now_us()) < due) continue;
    sum(in, out, count);
    times[1] = now_us();
    keep_latest(times);
    for (int i = 0; i < count; ++i) {
      if (out[i] != ranks * (i + call + (ranks - 1) / 2.0)) abort();
    }
    if (rank == 0) printf("%d %.2f\n", count, times[1] - times[0]);
  }
  free(in);
  free(out);
}

int main(int argc, char** argv) {
  start();
  for (char** word = argv + 1; word + 5 <= argv + argc; word += 5) {
    play(atoi(word[0]), atoi(word[1]), atoi(word[2]), atoi(word[3]), atoi(word[4]));
  }
  end();
}
