# Under the shim, other work hid a loss

**Showed.** An independent tester of the bindings found two hangs with an error handler. `MPI_Waitall` had a halo from the lost rank, and a sum among survivors that one of
them never started. And one thread was stuck in a barrier while another went on with collectives of its own.

**Cause.** The wait slept in the sum before it looked at the halo. And stuck calls were found by two counts for the whole process, which the other thread kept moving.

**Fix.** Once there is a loss, the wait takes MPI's own requests first. Each watched call has its own time, as those on files and windows had.

**Test.** `test_a_sum_among_survivors_does_not_keep_a_wait_from_the_error` and `test_even_while_another_threads_calls_do_return` in `tests/mpi/whole_step_test.py`.

**Cost.** With a handler, a watched call takes two short locks in place of two atomic counts, and such a wait wakes every 10 ms. Neither was timed.
