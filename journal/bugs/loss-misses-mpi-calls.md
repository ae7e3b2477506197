# With an error handler, some of MPI's calls never heard of a loss

**Showed.** A loop over `MPI_Testall` of a halo and a sum went on for ever, and so did any test after the first error. So did
`MPI_Intercomm_create`, `MPI_Intercomm_merge`, one-sided calls, MPI-IO and loops over `MPI_Iprobe`.

**Cause.** A test raised the loss only once, and only if none of its requests was the shim's. The other calls were not seen.

**Fix.** A test raises it unless all its requests are the shim's, and again once the same requests have been tested in vain for as long as a
wait may take. Nonblocking probes raise it once. The other calls are watched, and end the job if they are stuck. A second
reading found that this [ended jobs that were writing a checkpoint](checkpoint-of-survivors-ended.md), and that calls which spawn or connect,
and loops over one-sided calls, still heard nothing. The former are now watched. A one-sided call on a window with a lost member raises the
loss if nothing else has in 300 ms.

**Test.** In `tests/mpi/whole_step_test.py`: `test_loops_over_a_probe_or_a_test_beside_a_sum_return_the_error`,
`test_a_loop_over_a_test_hears_of_the_loss_again`, `test_other_calls_that_cannot_return_end_the_job`,
`test_a_loop_over_one_sided_calls_returns_the_error` and `test_a_meeting_with_another_job_that_cannot_return_ends_the_job`.
[Further losses](second-loss-under-the-shim.md) were mended later.

**Cost.** Two atomic counts for each watched call, if a handler is set. On a window or file with a lost member, a call that takes over 40 ms,
or 1.5 s once the rank has had the error, ends the job, even if it waits only for survivors.

**What failed.** Letting the error reach the collectives that ROMIO makes through the shim. It ignores their codes and goes on with what
they left: `MPI_File_set_size` reported an invalid argument. An error there now ends the job.
