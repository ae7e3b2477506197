/* For run.py: sums through the C interface, or that of C++ if so compiled, or MPI with WITH_MPI.
 * With WHOLE_STEP in the environment, a halo and a scalar's sum are in flight beside each. */
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static int rank, ranks;
enum { kGhosts = 500 };
static double border[kGhosts], ghosts[kGhosts], energy;

static int left(void) { return (rank + ranks - 1) % ranks; }
static int right(void) { return (rank + 1) % ranks; }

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
static void step(const double* in, double* out, int count) {
  MPI_Request requests[4];
  MPI_Irecv(ghosts, kGhosts, MPI_DOUBLE, left(), 0, MPI_COMM_WORLD, &requests[0]);
  MPI_Isend(border, kGhosts, MPI_DOUBLE, right(), 0, MPI_COMM_WORLD, &requests[1]);
  MPI_Iallreduce(MPI_IN_PLACE, &energy, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD, &requests[2]);
  MPI_Iallreduce(in, out, count, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD, &requests[3]);
  MPI_Waitall(4, requests, MPI_STATUSES_IGNORE);
}
static void keep_latest(double times[2]) {
  MPI_Allreduce(MPI_IN_PLACE, times, 2, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
}
static void end(void) { MPI_Finalize(); }
#elif defined(__cplusplus)
#include <array>
#include <latecomer/latecomer.hpp>

static std::optional<latecomer::Communicator> world;

static void start() {
  world = latecomer::Communicator::init();
  rank = world->rank();
  ranks = world->size();
}
static void sum(const double* in, double* out, int count) {
  world->allreduce(std::span(in, count), std::span(out, count));
}
static void step(const double* in, double* out, int count) {
  std::array requests{world->ihalo(std::array{latecomer::send_to(right(), border)},
                                   std::array{latecomer::receive_from(left(), ghosts)}),
                      world->iallreduce(std::span(&energy, 1), std::span(&energy, 1)),
                      world->iallreduce(std::span(in, count), std::span(out, count))};
  for (int i = 2; i >= 0; --i) requests[i].wait();
}
static void keep_latest(double times[2]) {
  world->allreduce(std::span(times, 2), std::span(times, 2), LC_MAX);
}
static void end() { world->free(); }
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
static void step(const double* in, double* out, int count) {
  const lc_halo_send send = {right(), border, sizeof border};
  const lc_halo_receive receive = {left(), ghosts, sizeof ghosts};
  lc_request* requests[3];
  check(lc_ihalo(world, &send, 1, &receive, 1, &requests[0]));
  check(lc_iallreduce(world, &energy, &energy, 1, LC_FLOAT64, LC_SUM, &requests[1]));
  check(lc_iallreduce(world, in, out, count, LC_FLOAT64, LC_SUM, &requests[2]));
  check(lc_wait_all(3, requests));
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
  double* in = (double*)malloc(count * sizeof(double));
  double* out = (double*)malloc(count * sizeof(double));
  const int is_step = getenv("WHOLE_STEP") != NULL;
  double times[2] = {0, 0}; /* The last arrival, and the last return. */
  for (int call = seed; call < seed + calls; ++call) {
    for (int i = 0; i < count; ++i) in[i] = i + call + rank;
    for (int i = 0; i < kGhosts; ++i) border[i] = call + rank;
    energy = call;
    const double due = times[1] + pause_us + (rank + 1L) * call * 7919 % spread_us;
    while ((times[0] = now_us()) < due) continue;
    (is_step ? step : sum)(in, out, count);
    times[1] = now_us();
    keep_latest(times);
    for (int i = 0; i < count; ++i) {
      if (out[i] != ranks * (i + call + (ranks - 1) / 2.0)) abort();
    }
    for (int i = 0; is_step && i < kGhosts; ++i) {
      if (ghosts[i] != call + left() || energy != ranks * call) abort();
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
