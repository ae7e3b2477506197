/* latecomer run -n 4 -- build/bin/example-allreduce */
#include <latecomer/latecomer.h>
#include <stdio.h>

int main(void) {
  lc_comm* world;
  if (lc_init(NULL, &world) != LC_OK) return puts(lc_last_error()), 1;
  int rank = lc_comm_rank(world);
  double x = rank == 0 ? 1e100 : rank == 2 ? -1e100 : 1; /* Plain additions would lose a 1. */
  if (lc_allreduce(world, &x, &x, 1, LC_FLOAT64, LC_SUM) != LC_OK) return puts(lc_last_error()), 1;
  printf("rank %d has the sum %g\n", rank, x);
  return lc_comm_free(world);
}
