# Can anything touch an operation's memory after its end?

**Outcome.** We found no way in the library, and changed none of its code. One was found in [the baselines](bugs/a-baselines-stripe-reuses-its-memory.md), where it gave an error.

## The suspicion

`CommDriver::place` lands a result in the operation's memory even on a node that is no sink of that piece. If a late sink of a reduce passed its
piece to a substitute, nobody would wait for that message. The operation could commit with the body half read, and the rest would overwrite the next result.

The second step cannot happen: only an allreduce has substitutes, and there every node is a sink. `make_schedule`, `Relief::is_eligible` and `straggler_class`
each see to that. A node that is no sink gets a result only as the one route to a sink. But no test gave a reduce a late sink, and no comment said that safety depends on this.

## The rule, and its test

Nothing calls off work at a commit, so **a commit must need every payload and every task.** `tests/protocol/withheld_work_test.cpp` plays a job once for each of
those, withholds that one for ever, and demands that no node commits. It checks that its jobs take the ways named in the first row below.
It passed with 25 times its usual seeds. With substitutes planted in every kind of operation, it fails at its first seed, in a reduce-scatter.

| Way | Why it is safe | Shown by |
|---|---|---|
| Substitutes, relays, sums ahead, stragglers, refetches, packed results, a node that is no sink | The commit needs each. | that test |
| Broadcast, allgather and halo | Likewise. | that test |
| What a baseline receives or sums | Its own node's end needs each. | that test |
| What a baseline sends | Its blocks are not lent until the peer has acknowledged it. | `runtime.baselines_reconnect*` |
| A frame that comes over the fabric and over the detour | Only one copy has a place. | `Detours.Keep*`, `Inbox.*` |
| A half-read body whose connection breaks | It has not been delivered, so nothing commits. A deferred read is awaited. | reading |
| A body that is sent again after the commit | It was delivered, and the receiver skips it. | reading |
| Stripes | Only an allreduce is divided, and the main engine reports after all stripes have their pieces. | reading |
| Folds | Each that writes a partial yields a contribution. On a node that is no source a fold touches only the slot, which waits for that rank. | reading |
| Anything after a failure | A frozen node posts nothing more, and a later generation never gets the same space of the file. | reading, `runtime.late_writes*`, `runtime.reused_buffers*` |

## The option that lost

`place` could use the result's memory only on a sink. That guards against nothing today. Nor would it be enough for a reduce with substitutes: the sender
would still read its own result's memory after the commit.
