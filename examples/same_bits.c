/* The same numbers, summed five times with other ranks late. Beside Latecomer's sum stands the one
 * that plain additions give if they take the numbers in the order in which the ranks came.
 * latecomer run -n 8 -- build/bin/example-same-bits */
#include <latecomer/latecomer.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { kRounds = 5, kGapUs = 5000, kMostRanks = 64 };

#define CHECK(call) \
  ((call) == LC_OK ? (void)0 : (fprintf(stderr, "%s\n", lc_last_error()), exit(1)))

/* Like forces, these nearly cancel. */
static double value_of(int rank) { return (rank % 2 == 0 ? 1000 : -1000) + 1.0 / (rank + 3); }

/* Every rank draws the same order, since all start from the same seed. */
static void shuffle(int* order, int size, unsigned* seed) {
  for (int i = 0; i < size; ++i) {
    const int other = rand_r(seed) % (i + 1);
    order[i] = order[other];
    order[other] = i;
  }
}

static void print_row(const int* order, int size, double exact) {
  double plain = 0;
  for (int i = 0; i < size; ++i) plain += value_of(order[i]);
  printf("%.17f  %.17f ", plain, exact);
  for (int i = 0; i < size; ++i) printf(" %d", order[i]);
  printf("\n");
}

int main(void) {
  lc_comm* comm;
  CHECK(lc_init(NULL, &comm));
  const int rank = lc_comm_rank(comm), size = lc_comm_size(comm);
  if (size > kMostRanks) return fprintf(stderr, "at most %d ranks\n", kMostRanks), 1;
  if (rank == 0) printf("%-19s  %-19s  %s\n", "plain additions", "Latecomer", "order of arrival");

  unsigned seed = 1;
  int order[kMostRanks] = {0};
  for (int round = 0; round < kRounds; ++round) {
    shuffle(order, size, &seed);
    for (int i = 0; order[i] != rank; ++i) usleep(kGapUs);
    double sum = value_of(rank);
    CHECK(lc_allreduce(comm, &sum, &sum, 1, LC_FLOAT64, LC_SUM));
    if (rank == 0) print_row(order, size, sum);
  }
  return lc_comm_free(comm);
}
