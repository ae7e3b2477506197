# A child that was forked beside a waiting thread hung in `dlopen`

**Found by** an independent tester (a model) of the promises under faults.

**Showed.** One thread made sums while another forked helpers. About one child in 180 never returned from its first `dlopen`. 0bf2be43 has it too.

**Cause.** A wait looks for a newly loaded MPI with `dl_iterate_phdr`. That holds a lock of the dynamic linker, which glibc does not reset in a child.

**Fix.** All our walks of the loaded objects hold one mutex, which a fork takes first. A wait only tries it.

**Test.** `Fork.AChildMayLoadALibraryThoughAnotherThreadWasTesting`, in `runtime.fork`.

**Cost.** One more free lock at each turn of a wait, in a process without an MPI. It was not timed.
