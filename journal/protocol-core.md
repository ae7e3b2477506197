# One core, and one kind of operation

**Decision.** All seven collectives are one kind of operation, with one commit. The core never touches a vector, a socket or a clock, so the simulator runs the same code.

## The problem

The simulator has to run the code that real ranks run, at a million ranks, with a few sampled values
in place of 4 MiB vectors. And the library needs seven collectives, each of which must keep the same
promises under faults. Seven state machines with a commit each would not stay right.

## Decisions

**The core never touches a vector.** `Participant` passes opaque `Payload`s around and hands sums to
its driver as `Job`s. The runtime's payloads are addresses in shared memory, the simulator's are a
sample and a size. Only values of up to 256 bytes are added inside the core, because the witnesses
must hold them.

**Everything but the halo is the reduction of one vector.** Each piece has a range of source nodes
and a range of sink nodes. A broadcast or an allgather is a bitwise or whose sources are the nodes
that hold that piece; a reduce or a reduce-scatter has few sinks. One schedule then serves all five.
Treating them as plain allreduces would have been simpler still and would have doubled their
traffic. The price: ranges are wider than they need be when ranks are dealt round-robin over nodes,
and a broadcast's root node receives its own data back.

**A long vector is several operations, each with its own commit.** That bounds memory with no second
mechanism, and "a streamed vector is acknowledged once every local rank holds all of it" follows from
the rule for reusing slots. The commits overlap with the next operation's data.

**Every message carries the whole operation** (40 bytes), not a hash. A node that was called
differently can then never use it, and a leader can combine reports for an operation that its own
ranks have not entered.

**Mismatches are found by a slow path.** Nodes in different collectives may never send each other
anything: one waits for pieces, the other for reports. Sending an extra wave for every operation
would find that at once and tax every step. Instead a node that has been stuck for 250 ms asks its
successor in a ring. If any two nodes differ, two neighbours do. The complaint waits until all earlier
operations have committed, so that they succeed. It names both nodes' ranks, because a pair cannot
tell which of them is the odd one; within a node the minority is named.

**A refused call takes its place in the order.** If one rank passes a null buffer and simply gets an
error, the others hang, or worse, pair their call with its next one. Failing the communicator would
punish a program that checks for errors on all ranks alike. So the call posts a placeholder: if all
ranks were refused nothing is lost, and otherwise it is a mismatch like any other.

**One error code.** A mismatch and a crash can strike at once, and ranks without a quorum may know
only one of them. With two codes they would return different errors for one collective. The cause is
a detail of `LC_ERR_FAILED`.

**Only an allreduce reads a library buffer in place.** Found by reasoning about the in-doubt corner:
in a reduce, a node that is not the root acknowledges before its input has left. If it is then cut
off, returns its error and overwrites the buffer while the transport still sends from it, the others
would commit a wrong sum. In an allreduce a node that has acknowledged holds the result, so its input
has been consumed. The other collectives copy their input.

**Shrinking reuses the parent's file** at another offset. Survivors have no working collective with
which to share a new one, and whoever made it might die before the others had opened it. The failed
communicator's pages stay allocated until its last descendant is freed, because a paused rank may
still need a committed result from them.

## Memory

`tests/runtime/resources_test.cpp` holds a rank to three vectors and 8 MiB on `wide` data. One run of a million
steps (three ranks as two nodes, halo, 8 bytes and 4 KiB; 119 s) grew by less than 128 KiB a rank, which is that test's limit.

## Not as the design had it

- `/dev/shm` is not used, so a full one is no error: anonymous files are private to the user, need no
  name and vanish after `kill -9`. `tests/runtime` runs a job on a full `/dev/shm`.
- Operations in flight share a *wave* (one write to each peer, one round trip), but each has its own
  report. Cumulative reports would save about 0.25 us of modelled time for each extra operation and
  hop, off the critical path in the main job.
