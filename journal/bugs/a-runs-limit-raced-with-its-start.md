# A benchmark's limit raced with its start-up timeout

**Found by** CI: `bench.Rehearsal` failed once on a busy machine.

**Showed.** A run with a limit of 0.1 s was recorded as a failed start, and not as out of time.

**Cause.** `benchmarks/machines.py` also made that limit the start-up timeout. And the record took the first machine's complaint, even if another's kill had caused it.

**Fix.** The limit only lengthens the start-up timeout, and a kill comes before any complaint.

**Test.** `bench.Rehearsal`, unchanged.

**Cost.** None is known. Nothing was timed.
