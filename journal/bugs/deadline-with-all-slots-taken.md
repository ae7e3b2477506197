# With 16 requests open at the late rank, the deadline never passed or blamed punctual ranks

**Showed.** Found by an independent tester of the core. Four ranks with a deadline of 1 s start 16 requests, one then computes for 6 s, and all
make a blocking call. On one node nobody had an error until the late rank came, and the verdict then blamed ranks that had been waiting. On two
nodes it came in time, but also blamed the late rank's neighbour.

**Cause.** Operation 17 cannot be posted until every rank of the node has completed operation 1, and a rank that computes completes nothing.
The deadline looked only at posted operations, and took a rank that had not posted for absent.

**Fix.** A rank that waits for a slot says so in its `RankState`, and is not absent. The deadline also holds for an operation that waits for
its slot. No engine may know of that operation, so the waiting rank names the absent ranks of its node itself. It does not once the ledger is
frozen, since nobody can post then.

**Test.** `Deadline.NamesOnlyTheLateRankThatHoldsEverySlot` and `Deadline.PassesThoughNoNodeHasAFreeSlot`, in `runtime.deadline_*`.

**Cost.** One store for each operation that has to wait for a slot. If ranks on several nodes are late in this way at once, the verdict may name
only those of one node. On one node the deadline can now pass while no rank waits or tests, as a tester of the fix observed: the thread that posts a
17th request looks at it too. Before, such a job succeeded if the late rank came before anybody waited. Between nodes it always failed.

**What failed.** At first a rank marked only its next operation. A tester of the fix stopped a rank that had 17 requests open, and its neighbour was
blamed for not entering the 18th, which was queued behind the 17th. The mark now covers one operation for each queued request. That is a lower bound,
since a long vector is several, so it never excuses a call that was not made. The test is `runtime.deadline_stopped`.
