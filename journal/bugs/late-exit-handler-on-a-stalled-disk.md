# A stalled disk evicts a rank whose last call is in a library's `on_exit` handler

**Showed.** An independent tester of the operator's tools put a solver's last `MPI_Allreduce` into a handler that its library registered with `on_exit` as it was loaded. With the recording's disk stalled for 3 s, that rank was evicted.

**Cause.** [`exit` waits for the disk](recording-on-a-stalled-disk.md) with a silent watchdog, in a handler that runs after all destructors. Handlers that a library gives to `on_exit` as the program is loaded come later still. Those of `atexit` do not.

**Fix.** None: this is open. Use `atexit` or a destructor, or record to a local disk.

**Test.** `faults.a_stalled_disk_evicts_no_rank_whose_last_call_is_in_a_librarys_on_exit_handler`, expected to fail.

**Cost.** None.

**What failed.** Only the flush of stdio follows every handler. So we moved the wait into the write function of an `fopencookie` stream with one byte in its buffer. Both versions passed the tester's case, and both turned it into a hang elsewhere:

- If the stream is opened in advance, the program's newer streams are flushed before it. A rank that called `exit(1)` with a stalled log of its own never fell silent, and the others had no error.
- If it is opened during `exit`, it comes first, but needs `malloc`. An `exit` in a signal handler that had interrupted a loop of allocations hung in 5 runs of 10, against none before.
