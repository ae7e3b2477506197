# A child that was forked beside a waiting thread hung in `dlopen`

**Found by** an independent tester (a model) of the promises under faults.

**Showed.** One thread made sums while another forked helpers. About one child in 180 never returned from its first `dlopen`. 0bf2be43 has it too.

**Cause.** A wait looks for a newly loaded MPI with `dl_iterate_phdr`. That holds a lock of the dynamic linker, which glibc does not reset in a child.

**Fix.** All our walks of the loaded objects hold one mutex, which a fork takes first. A wait skips its look meanwhile.

**What that broke.** The fix's tester (a model) found two deadlocks: with a program's own walk that waits for the forking thread, and with a fork handler that waits for a step under the shim. When walks did not wait at all, the hang was back under the shim. Now all wait for at most 0.5 s in each fork. Only after that is the old risk left.

**Of its kind.** That tester also crashed a child that was forked while `lc_init` tried to open each MPI by name. It now does so only if the walk has seen one.

**Tests.** `test_a_start_without_mpi_searches_for_none`, `Fork.AChildMayLoadALibraryThoughAnotherThreadWasTesting`, in `runtime.fork`, and `LoaderWalks.*`.

**Cost.** One more free lock at each turn of a wait, in a process without an MPI. It was not timed.
