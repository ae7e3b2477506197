# A program's own fork handler deadlocked with ours

**Found by** an independent tester (a model) of the promises under faults.

**Showed.** A program held a lock during its step, and took it in a `pthread_atfork` handler. When another thread forked, the job hung without an error. 0bf2be43 has it too.

**Cause.** Our handlers were registered in `lc_init`, after the program's, and so prepared first. They then held the heap's lock, which the step needed in order to end.

**Fix.** They are registered as the library is loaded. A handler from before a `dlopen` of the library still comes after ours, and POSIX has no way to get ahead of it.

**Test.** `test_a_programs_fork_handler_may_wait_for_a_sum` in `tests/open/odd_programs_test.py`.

**Cost.** Two free locks in each `fork` of a process that has loaded the library and is no rank.
