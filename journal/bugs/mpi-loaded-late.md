# A program that loaded its MPI after `lc_init` deadlocked

**Showed.** In Python, with mpi4py imported after `latecomer.init()`, a send waited for ever for a rank that was in our barrier. With the import first, it did not.

**Cause.** `lc_init` looks for an MPI to keep moving, and nothing looks again.

**Fix.** None yet. A wait would have to look again whenever a library has been loaded.

**Test.** `test_a_half_ported_program_keeps_an_mpi_moving_that_it_loads_late` in `mpi.OpenBugs` is expected to fail.
