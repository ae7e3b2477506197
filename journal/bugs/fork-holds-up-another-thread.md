# While one thread forked, another's sum stood still, and its error was late

**Found by** an independent tester (a model) of the promises under faults.

**Showed.** With 6 GiB of library buffers, a rank heard of a kill after 5 to 8 s.

**Cause.** The fork held the heap's lock while it copied them, and every long sum asks the heap where its input lies.

**Fix.** The copy keeps out only allocations and frees. An independent tester (a model) of that fix then showed the same with 4 GiB of shared results: an error after 4.6 s.
So all long copies now come first, before any lock that a collective needs is taken. Only a result that arrives during them is copied under its lock.

**Left.** The next tester (a model) showed that a communicator cannot be made or freed during the copy. The list of what is copied is locked, since a free would unmap it. That has a marked test.

**Tests.** `faults.a_fork_that_copies_library_buffers_holds_up_no_other_threads_sums`, and its like for shared results.

**Cost.** One more lock in `lc_alloc` and `lc_free`. Held results are in a tree, and not a hash table, which was not timed.
