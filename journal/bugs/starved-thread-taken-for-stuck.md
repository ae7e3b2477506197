# A thread that waited for its core was taken for stuck in MPI

**Found by** `test_one_sided_calls_return_it_in_time_without_a_quorum`, which failed once on three cores that a dozen processes shared.

**Showed.** A loop over `MPI_Fetch_and_op` should have returned a loss to the program's handler. The shim ended the job: "MPI is stuck in a call that cannot be interrupted".

**Cause.** The alarm ends the job once a call on a window with a lost member has lasted 40 ms. A thread that loses its core in a call of a microsecond looked the same.

**Fix.** A call counts as stuck only if its thread has run since the alarm first saw it, or is asleep.

**Test.** `test_one_that_only_waits_for_its_core_is_not_taken_for_stuck` in `tests/mpi/whole_step_test.py`.

**Cost.** A job whose thread is really stuck, and starved too, ends only once that thread has had its core again.

**Left.** The fix's tester (a model) had 8 survivors on 3 busy cores poll their own parts of a window. 7 of 31 jobs were still ended, and 17 of 31 before the fix. That was not traced, and has no test.
