/* The last rank is killed. The others are told which rank it was, and go on without it.
 * latecomer run -n 4 -- build/bin/example-lost-rank */
#include <latecomer/latecomer.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { kSteps = 100, kFatalStep = 50 };

#define CHECK(call) \
  ((call) == LC_OK ? (void)0 : (fprintf(stderr, "%s\n", lc_last_error()), exit(1)))

static double now_s(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec + 1e-9 * (double)now.tv_nsec;
}

static lc_comm* without_lost_ranks(lc_comm* failed) {
  lc_comm* survivors;
  CHECK(lc_comm_await_verdict(failed)); /* On a slow network it can come after the error. */
  CHECK(lc_comm_shrink(failed, &survivors));
  lc_comm_free(failed);
  return survivors;
}

int main(void) {
  lc_comm* comm;
  CHECK(lc_init(NULL, &comm));
  const int doomed = lc_comm_rank(comm) == lc_comm_size(comm) - 1;

  const double one = 1;
  double ranks = 0;
  for (int step = 0; step < kSteps; ++step) {
    if (doomed && step == kFatalStep) raise(SIGKILL);
    const double start_s = now_s();
    while (lc_allreduce(comm, &one, &ranks, 1, LC_FLOAT64, LC_SUM) != LC_OK) {
      printf("after %.2f s: %s\n", now_s() - start_s, lc_last_error());
      comm = without_lost_ranks(comm);
    }
  }
  if (lc_comm_rank(comm) == 0) printf("%g ranks went on, and finished\n", ranks);
  return lc_comm_free(comm);
}
