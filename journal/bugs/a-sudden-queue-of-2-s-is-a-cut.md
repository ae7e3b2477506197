# A sudden queue of 2 s cannot be told from a cut

**Found by** several independent testers (models): congestion may only slow a job, yet a node is evicted when [its own bytes fill a queue of 2 s at once](own-bytes-keep-a-queue-full.md).

## No detector can keep both promises
Take two runs. In both, node X's link slows down at 0 s, and what is already in its first-in, first-out queue needs 2 s or more to leave. In the second run, X also crashes at 0 s.
Until 2 s, the other nodes get the same packets in both, since all were sent before the crash. In the second run they owe an error by then. So they give it in the first too.

Nor can the library keep such a queue from forming. Other programs' bytes make it too, and any bound on our own bytes in flight is 2 s of some link that is slow enough.

Between 1.35 and 2 s the argument does not hold. That time goes to the verdict, and to the call's return.

## A node behind a queue fails a call that others complete
Let a call commit just before some rank crashes, while X is behind a queue. If the commit needs over 2 s to reach X, then X cannot tell that from a cut, and owes its error first. The others cannot wait for X to confirm, since the last word of any such exchange can meet the same fate.
So that error is marked `in_doubt`. For shorter queues this proves nothing: there the verdict [crosses the queue too late](verdict-given-up-in-a-queue.md), and waiting for it made errors late.

## What helps: a queue that knows priorities
Priorities had not been tried. The watchdog's socket now has Linux's interactive priority, which needs no privilege and is no mark in the IP header. Four nodes of two ranks summed 4 MiB, and one's own card fell to 2 Mbit/s, with room for 2 s:

| Jobs that evicted the node | ordinary priority | interactive |
|---|--:|--:|
| `pfifo_fast`, the kernel's built-in default | 4 of 12 | 0 of 12 |
| a plain queue | not run | 3 of 4 |

So a queue in a switch, or in a plain shaper, still evicts.

**Tests.** `faults.heartbeats_overtake_a_sudden_queue_of_3_s_in_their_own_kernel`. `faults.a_queue_of_the_jobs_own_bytes_evicts_nobody` is still expected to fail.

**Cost.** On a site that maps socket priorities to traffic classes, heartbeats take the class of priority 6.
