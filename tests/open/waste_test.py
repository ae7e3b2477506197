"""Open bugs that cost only time, and that a count can show."""

import re
import shutil
import unittest
from pathlib import Path

from open_bugs import expected_to_fail, promise
from programs import BIN, LATECOMER, run
from scenes import Scene

LIB = BIN.parent / "lib"
COUNTS_ALLOCATIONS = """#include <latecomer/latecomer.h>
#include <stdio.h>
static _Thread_local long allocations;
void* __libc_malloc(size_t);
void* malloc(size_t bytes) { return ++allocations, __libc_malloc(bytes); }
int main(void) {
  lc_comm* world;
  double terms[8] = {1}, sum;
  if (lc_init(NULL, &world) != LC_OK) return 1;
  for (int step = -100; step < 100; ++step) {
    if (step == 0) allocations = 0;
    if (lc_sum_terms(world, terms, 8, &sum, 1, LC_FLOAT64) != LC_OK) return 1;
  }
  printf("counted %ld\\n", allocations);
  return lc_comm_free(world);
}
"""
# Rank 0 waits in MPI's own call, and then in one that the shim takes.
COUNTS_FETCHES = """#include <mpi.h>
#include <stdio.h>
int main(void) {
  int rank;
  long counter[2] = {0}, one = 1, fetched;
  MPI_Win window;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_create(counter, sizeof counter, sizeof one, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_lock_all(0, window);
  for (int is_taken = 0; is_taken < 2; ++is_taken) {
    long count = 0;
    for (const double start = MPI_Wtime(); rank == 1 && MPI_Wtime() - start < 0.3; ++count) {
      MPI_Fetch_and_op(&one, &fetched, MPI_LONG, 0, 0, MPI_SUM, window);
      MPI_Win_flush(0, window);
    }
    if (rank == 1) printf("counted %ld\\n", count);
    if (is_taken) MPI_Barrier(MPI_COMM_WORLD);
    else MPI_Sendrecv(NULL, 0, MPI_INT, !rank, 0, NULL, 0, MPI_INT, !rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  return MPI_Finalize();
}
"""


class Waste(Scene):
    def counts_of(self, source, compiler, *flags, settings=()):
        (self.scratch / "main.c").write_text(source)
        self.output_of(run(compiler, self.scratch / "main.c", "-o", self.scratch / "main", *flags))
        self.play_well(LATECOMER, "run", "-n", 2, "--", "env", *settings, "./main")
        return list(map(int, re.findall(r"counted (\d+)", self.output())))

    @expected_to_fail
    def test_a_steady_sum_of_terms_allocates_nothing(self):
        counts = self.counts_of(COUNTS_ALLOCATIONS, "cc", f"-I{Path(__file__).parents[2]}/include", f"-L{LIB}",
                                f"-Wl,-rpath,{LIB}", "-llatecomer")
        promise(min(counts) == 0, f"100 calls made {counts} allocations")

    @expected_to_fail
    def test_a_rank_that_waits_in_the_shim_serves_one_sided_calls_as_mpi_does(self):
        shim = LIB / "liblatecomer-mpich.so"
        if not shim.exists() or not shutil.which("mpicc.mpich"):
            self.skipTest("needs MPICH")
        in_mpi, in_the_shim = self.counts_of(COUNTS_FETCHES, "mpicc.mpich", settings=[f"LD_PRELOAD={shim}"])
        promise(10 * in_the_shim > in_mpi, f"it served {in_the_shim}, and {in_mpi} from within MPI")


if __name__ == "__main__":
    unittest.main()
