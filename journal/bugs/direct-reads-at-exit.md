# Direct reads gave a wrong sum at a rank's exit, and a child that hung

**Showed.** A rank called `exit` with a request in flight. Its static vector was freed, and an older handler then freed the communicator. The others got `LC_OK` and a wrong first element.
And with a thread that forked during long sums, one child of 1,423 hung in `exit`.

**Cause.** The [rescue](../direct-reads.md) redirected only other ranks' reads. The owner completed the request, and folded its own input where it had been.
The rescue's handler is renewed with each input, under the C library's lock on exit handlers, and a child inherits that lock as it is.

**Fix.** The owner asks before and after each fold whether the input has been rescued, and if so reads the copy. A fork waits for a renewal, but only for 0.2 s: we believe that before glibc 2.36 the renewal can be waiting for the fork. Only 2.36 was tried.

**Left.** No handler runs before the destructor of a `thread_local`, which was seen to give the same wrong sum, nor before that of a local in `main`. So [direct reads were deleted](direct-reads-deleted.md), and these tests with them.

**Tests.** `runtime.direct_reads.owner_folds_at_exit` and `runtime.direct_reads.owner_forks`.
