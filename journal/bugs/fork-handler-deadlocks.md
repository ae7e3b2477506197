# A program's own fork handler deadlocked with ours

**Found by** an independent tester (a model) of the promises under faults.

**Showed.** A program held a lock during its step, and took it in a `pthread_atfork` handler. When another thread forked, the job hung without an error. 0bf2be43 has it too.

**Cause.** Our handlers were registered in `lc_init`, after the program's, and so prepared first. They then held the heap's lock, which the step needed in order to end.

**Fix.** They are registered as the library is loaded. A handler from before a `dlopen` of the library still comes after ours, and POSIX has no way to get ahead of it.

**What that broke.** The fix's tester (a model) had a supervisor fork in a signal's handler during its own fork. With the shim preloaded it now took our mutex twice, though it was no rank. We blocked signals while a thread held that, and the same tester then failed a job by a Ctrl-Z during a long fork. So that was undone. Handlers that did nothing before the first `lc_init` left its sockets to a child that was forked just then. Now a thread counts its open forks, and outside a rank only the outermost prepares.

**Left.** In a rank the inner fork hangs, as it did before, and has a marked test. We tried to let it pass there too. Within the system call it then waited for glibc's own lock. Within our copy its child shared a library buffer, and the tester got a wrong sum. So that was undone. The first undoing left an inner fork that waited behind another thread's to prepare and not to clean up, with the same wrong sum. Each fork now remembers what it did. Only the tester's scripts show those two.

**Tests.** `test_a_programs_fork_handler_may_wait_for_a_sum` and `test_before_its_start_a_signals_handler_may_fork_during_a_fork` in `tests/open/odd_programs_test.py`.

**Cost.** Two free locks in each `fork` of a process that has loaded the library and is no rank.
