# While one thread forked, another's sum stood still, and its error was late

**Found by** an independent tester (a model) of the promises under faults.

**Showed.** With 6 GiB of library buffers, a rank heard of a kill after 5 to 8 s.

**Cause.** The fork held the heap's lock while it copied them, and every long sum asks the heap where its input lies.

**Fix.** The copy keeps out only allocations and frees. The copies of shared results, and of a second `lc_init`'s buffers, can still hold up a call.

**Test.** `faults.a_fork_that_copies_library_buffers_holds_up_no_other_threads_sums`.

**Cost.** One more lock in `lc_alloc` and `lc_free`.
