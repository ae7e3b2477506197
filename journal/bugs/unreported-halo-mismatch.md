# A halo mismatch within a node could go unreported

**Showed.** A rank waited for ever for a halo exchange whose sizes did not match, while the others computed.

**Cause.** Only the thread that had compared the lists knew. It reports only the oldest operation, and could leave the library before this
one was the oldest.

**Fix.** A fold that fails marks its slot, and any thread of the node then finds the complaint. That also covers an input that changed while
in use.

**Test.** `SharedWork.AHaloMismatchIsReportedThoughItsFinderHasLeft`.

**Cost.** A slot has two more fields, and a rank that waits idly reads one more of its cache lines.
