# Why a late remote write cannot give a wrong answer

Only slots are written to now, and they are copied out: [windows and places could not be made safe](bugs/strangers-write-believed.md) from strangers.

**Decision.** Nothing is ever revoked. Memory that a peer may write to stays registered, mapped and unused for anything else until the write has
landed, the peer has given the grant back, or our endpoint is closed. No timeout, failure, shrink or loss of the peer ends a grant.

## The problem
A sender can be paused between choosing a target and posting its write, for any time. Meanwhile the collective fails, and the others
shrink or rejoin and go on. Closing the registration does not stop it: with the provider's cache on, a write still landed afterwards on
Soft-RoCE. And where closing does work, the refused write breaks the connection, perhaps between two survivors.

## What we take from libfabric's manual (1.17)
| | Page |
|---|---|
| A write with remote data makes a completion at the target. | `fi_rma(3)` |
| Such a completion means that the write's bytes can be read there. | `fi_cq(3)`, target completion semantics |
| After a completion at the sender, its buffers are not read again. | `fi_cq(3)`, `FI_INJECT_COMPLETE` |
| If a write has completed with `FI_DELIVERY_COMPLETE`, the arrival of a later packet shows that it is visible. Only `rxm` over TCP needs this. | `fi_cq(3)` |
| Closing an endpoint discards its operations. | `fi_endpoint(3)` |

We ask for no ordering of messages, of completions, or of the bytes within a write, and never look at a target before its completion.
`fi_mr(3)` says that access after a registration has closed "is not guaranteed", which we do not read as forbidden. The tests' own
fabric (`tests/net/unkind_fabric.hpp`) shuffles everything, writes the back of each body first, and never revokes a key.

## The argument
1. **A slot or a place** is granted to one peer for one write. It is released only by that write's completion, or by the peer saying
   that it has dropped the grant. A lost peer's are kept. A late write therefore lands in memory that waits for it, and its message is
   dropped like any other for a failed communicator.
2. **A window** is an allreduce's result, granted to every peer that we talk to, and named by communicator and operation, which never
   repeat. It is released at the commit, by when every piece has arrived. So this needs a property of the schedules: *each piece is
   sent to a node at most once, and never to the node that finished it.* The sums already rest on its twin, that an addend is in one
   place at a time. A piece exists only if every node made the same call, so its size and place are the receiver's too.
3. **The window of an operation that fails** is abandoned: it keeps its registration and its communicator's memory, and its numbers
   are never given out again. A shrunk communicator takes new space in the file. No rank is shown the result of a failed operation,
   except by local completion, and then all its pieces had arrived.
4. **A rejoin** makes new shared memory and a new endpoint. The old memory is let go only after the old endpoint has closed. A card
   may give out the same key again, so a process never listens at the same address twice. A restarted process would have to match
   the dead one's port, key and virtual address by chance.
5. **A source** is kept until the card has read it. A rank may overwrite its own buffer after an error, so such a buffer is
   [never a source](bugs/buffer-reused-after-an-error.md).
6. **A registration never outlives its pages.** Ours end with their mapping. `lc_free` no longer gives pages back to the system.
   It used to, and the provider's cache then sent the old pages: 4f2490f gave a wrong sum on Soft-RoCE.
7. **A slot outlives its communicator's engine** if a local rank has yet to copy a halo block out of it. We missed this at first, and
   found it by writing this list: slots belong to the process, so a rank that came late for a halo that had succeeded could read the
   next communicator's block. `Errors.AHaloThatSucceededIsIntactForARankThatComesForItLate` did. Such slots are now given up for good.

## Options that were not built
| | Why not |
|---|---|
| Revoke by closing the registration | It does not revoke. |
| Grant each piece of a result to one peer | The receiver does not know who will send it: a late owner passes its results to a substitute. |
| Keep a window until every peer has given it back | That would not need the property in 2. But each result would stay out of use for two more steps, and for 50 ms when a peer that seldom writes holds it. |

## The tests
- Every simulation of the protocol, with and without faults, stops at a second copy of a piece or at one after the commit. A planted
  bug, a substitute that sends a result back to its owner, was caught at seed 31. The library itself fails the operation if it sees one.
- `tests/net/push_test.cpp` lets writes come after their window was abandoned, their sender was lost, and their receiver closed.
- `tests/runtime/late_write_test.cpp` pauses a real job's engine inside `fi_writemsg`, for each kind of write. It lets the write go, with
  rubbish for its bytes, while the others sum after the failure, the shrink or the rejoin. It passes on `net` and on Soft-RoCE.

## The price
A communicator that fails with an allreduce open keeps its shared memory until the process leaves the job or rejoins. Each lost peer
keeps up to 64 slots, and a dead local rank those of its last halos; without slots, bodies are offered. A stranger who can reach the fabric and guess a key can write: see [SECURITY.md](../SECURITY.md).

## A second reading
A reviewer who had not written it traced the argument through the code, and **found no way for a late write to give a wrong answer or a crash.** The reading covered senders that resume after a
failure, a shrink or a rejoin; stale grants and reused numbers; sources that the card has yet to read; second copies under substitutes, refetching, the straggler and the baselines; and the order of
packets, writes and completions. Nothing was run on a card. The argument leans on two things that it did not state.

- **Point 2 is needed without a window too.** An offered piece of any long result is granted a place in that result (`CommDriver::place`), whose memory is reused after the commit. So a node must
  be sent only pieces that it needs or passes on. A late node's substitute would break that in a reduce or a reduce-scatter, where the late node may be the only one to need a piece. Those calls are safe
  only because they take the fixed grid (`algorithm_for`). No test said so. `ALateNode.SendsAPieceOfAResultOnlyToThoseWhoNeedItOrPassItOn` now fails if they are given the adaptive one.
- **A rank that is paused in a task may read a slot that has been reused,** once its communicator has failed and gone. That is harmless: the kernels stay inside their buffers when an operand changes,
  and only the engine, which is no longer there, could mark the output as stored.

Three lesser things were found by reading, and left. The first two are older than pushing.

- Over a software provider, a rank may overwrite a library buffer after its error while a write from it is still queued. The receiver then sees a wrong checksum and gives the sender up for good,
  which can fail the shrunk communicator. Our TCP transport withdraws such a frame instead.
- Point 5 does not hold for the baselines without an agreement, whose commit is local. On verbs, a node that has not yet heard of the failure could sum such an overwritten buffer.
- A packet's notes are acted on before its number is checked, so a replayed packet could grant a slot twice. A reliable endpoint repeats nothing, so that takes an attacker. SECURITY.md now says so.
