/* Records 1,000 steps, and prints what its two frees return. With `limit`, rank 1's file cannot
 * hold them. With `leak`, the ranks exit without the last free. */

#include <latecomer/latecomer.h>
#include <stdio.h>
#include <string.h>
#include <sys/resource.h>

static const char* word_for(lc_status status) {
  return status == LC_OK ? "ok" : status == LC_ERR_RESOURCE ? "cut" : lc_last_error();
}

int main(int argc, char** argv) {
  static lc_comm *world, *copy; /* So that a sanitizer finds one that is left open. */
  if (argc != 2 || lc_init(NULL, &world) != LC_OK || lc_comm_dup(world, &copy) != LC_OK) return 2;
  const int rank = lc_comm_rank(world);
  const struct rlimit small = {8192, 8192};
  for (int step = 0; step < 1000; ++step) {
    double sum = 1;
    if (lc_allreduce(world, &sum, &sum, 1, LC_FLOAT64, LC_SUM) != LC_OK) return 2;
    if (step == 0 && rank == 1 && strcmp(argv[1], "limit") == 0) setrlimit(RLIMIT_FSIZE, &small);
  }
  const char* first = word_for(lc_comm_free(world));
  if (strcmp(argv[1], "leak") == 0) return 0;
  printf("rank %d: %s, %s\n", rank, first, word_for(lc_comm_free(copy)));
  return 0;
}
