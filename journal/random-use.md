# Trying to break the new paths as a user

**Outcome.** Every fault found was in [direct reads](direct-reads.md), which became opt-in because of them. The default paths gave no wrong answer, hang, crash or unequal error.

## Method

Somebody who wrote none of the code played 110 random jobs, of about 110,000 calls, on builds from 2e9f52a2 to b608b28f. Each call had new data, an odd size, and one of eight types.
Data was narrow, wide, sparse, cancelling or infinite. Each rank checked its share of an allreduce against integer arithmetic, and all compared a hash of the whole.
Buffers were overwritten or unmapped as soon as a success, `LC_READY` or an error gave them back.

In 449 failed communicators, the ranks' logs were compared: agreed errors are equal, a rank with fewer successes is in doubt, and all who shrink have the same successes and the same new communicator.
69 of those shrinks, counted by rank, came after an error without a verdict.

| What | How |
|---|---|
| Teams and domains | Nodes of up to 131 ranks, uneven and interleaved. Random halo graphs, also with one block that does not match. A synthetic topology for hwloc, none, and a malformed one. |
| Overtime | Splits into two to four sides, also one way, that changed or healed around the deadline, among kills and pauses. |
| The butterfly, datagrams and naps | 2 to 30 nodes. MTUs of 1,500 and 9,000, mixed, and wrong, with 2% loss and resets. |
| libfabric | Two and three engines, short rows, several late nodes, and threads on different communicators. |
| Rails and switches | A card went down, or lost TCP, UDP, long packets or 30% of all. Random switches, where blame named only the killed or paused. |
| PyTorch | 400 calls with several tensors a rank, in ten types and strided, and refusals that differed by rank. |
| Direct reads | Reads held up for 40 ms among aborts, deadlines and cuts. Forks, separate process and user namespaces, files, huge, untouched and unaligned pages. |

## Found

| Fault, with direct reads | Now |
|---|---|
| One rank's `setuid` or seccomp filter, or a page that only its owner can read, failed the job. | Fixed: the inputs are staged after all. |
| An exit handler that completed a request gave the others a wrong sum. | [Fixed](bugs/direct-reads-at-exit.md). |
| A child that another thread had forked hung in `exit`. | Fixed there too. |
| A `thread_local` input that `exit` frees in flight gives the others a wrong sum. | A stated limit of the setting. |

All four came from reading the code and then writing a program for the case. The random jobs found nothing.

## Not shown

All ran on four cores of a loaded machine. A preloaded library claimed more cores, so that the paths for a core a rank were taken, but few ranks ever ran at once.
Times were only checked against 2.4 s from the start of the failing call, and not after pauses. No link had a delay. The shim and Fortran were read, and not run.
