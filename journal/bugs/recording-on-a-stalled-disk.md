# A recording on a stalled disk holds up the error

**Showed.** An independent tester of the tools froze the file system of `LATECOMER_TRACE`, and killed a rank. The survivors had their error only at the thaw.

**Cause.** Rows were written by the thread that made the call. So were `LATECOMER_DUMP` and the transports' warnings, which a full pipe held up in the same way.

**Fix.** All go through a `Spool` (`base/spool.hpp`), whose thread does the writing. The caller still waits where it used to flush, so a crash loses no more than before, but only until that thread has been at work for 0.1 s.
`exit` waits for the rest. So does the last `lc_comm_free`, unless that communicator has failed: then it warns that the file is not yet written. A file that falls 32 MiB behind is cut short, with the message and exit code of a full disk.
The files after a rejoin are opened by that thread too. While `exit` waits, the watchdog is silent, so that peers take the process for lost. It does not poll: that left them without an error in 1 run of 12, presumably as a neighbour found it runnable and stood in for it.
A tester of that fix had a healthy rank evicted, because another library's destructor still made calls after ours. So the wait now comes after all destructors (`Spool.WaitsAtExitOnlyAfterAllDestructors`). [One kind of handler](late-exit-handler-on-a-stalled-disk.md) still comes later.

**Test.** `report.StalledDisk`, `faults.a_stalled_disk_holds_up_no_call_and_exit_waits_for_its_rows`, `faults.a_rank_whose_exit_waits_for_the_disk_is_reported_in_time`, `faults.a_dump_into_a_full_pipe_delays_no_error` and `base.Spool.*`.

**Cost.** A short-lived thread for each write, two changes of the signal mask for each row, and two buffers of up to 32 MiB a file. A stall costs each output 0.1 s. A rank that is killed during one loses the rows since it began.
`lc_init` still waits for the disk, since it must fail if it cannot record. If no thread can be started, the caller writes.

**What failed.** An independent tester broke the first version twice.

- `exit` in a signal handler deadlocked on the spool's lock in 27 jobs of 150, and the others had no error. Now the lock's holder takes no signal, and callers wait on a futex, where they do.
  `exit` starts no thread, and the spool uses neither stdio nor `free` to write, since the interrupted thread may hold those locks too (`base.Spool.LetsASignalHandlerExit`, `base.Spool.LetsAThreadExitThatHoldsStandardError`).
- After one failure, no later `lc_comm_free` waited, so a job that shrank, ended well and called `_exit` lost its last rows. Now the last communicator decides
  (`faults.a_job_that_ends_well_after_a_shrink_waits_for_its_recording`).
