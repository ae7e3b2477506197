# A queue evicted a healthy node

**Showed.** A queue of 1 s ended the job if it appeared at once on a node's way out, or between racks. So did one that grew slowly to 1.8 s. A node with 0.5 s of queue on its way out was blamed for another's pause.

**Cause.** A peer had 0.75 s, unless the watcher could see the queue on its own link. It was also suspected when its heartbeats were 1.35 s old, however regularly they came. And a queued heartbeat could not answer the roll call.

**Fix.** Silence counts from the last arrival, and may last 1.35 s less what a verdict needs at the measured round trip, but at least 0.65 s. Heartbeats echo each other to measure that (`PathDelay`).
Any heartbeat that says all is well answers the roll call, however old.

**Test.** `faults.a_sudden_queue_out_of_a_node_evicts_nobody`, `faults.a_sudden_queue_between_racks_evicts_nobody`, `faults.a_slowly_growing_queue_evicts_nobody`,
`faults.a_queued_sender_is_not_blamed_for_anothers_pause`, `Silence.*` and `RollCall.ANodeWithAQueueOnItsWayOutIsNotBlamed`.

**Cost.** A node that is cut off, paused whole or without power is suspected after 1.35 s, not 0.75 s. In `fault_sim` the median from a single kill or pause to the last error rose from 0.78 s to 1.1 s. Kills that the kernel reports, and
a pause that the rank's own node sees, take no longer. Heartbeats are 8 bytes longer. A rank that is lost behind a queue at the same time as another may be left for the next communicator to find.

**What failed.** The first heartbeat through a new queue showed a long round trip, and so cut short the wait for the others. The limit no longer falls while a peer is overdue.

**Still open.** A queue of 2 s that the job's own bytes fill at once still evicts (`faults.a_queue_of_the_jobs_own_bytes_evicts_nobody`).
[The page on the job's own bytes](own-bytes-keep-a-queue-full.md) has the attempts, and the fix for a shorter queue that dropped all heartbeats.

A queue of 1 s between two halves of 16 nodes on two cores evicts too (`faults.a_sudden_queue_between_halves_on_too_few_cores_evicts_nobody`). The watchdogs are not starved: under `SCHED_FIFO` it failed in 3 runs of 3.
The alarm comes from a pair whose data has stalled, and whose probes go unanswered for 1.45 s. Over a hundred pairs probe, the queue is full, and only the first five probes of each could be answered in time, so we infer that some pair loses all five.
Probing twice as often still failed in 3 runs of 6, and loads that queue further, so we did not keep it.

Later we let a stall wait for [the longest round trip in the job](new-watch-behind-a-standing-queue.md) from 0.65 s on, and not from 1.2 s. Then 3 runs of 4 failed, against 4 of 4.
The alarm only moved to heartbeat partners, whose patience is 0.65 s behind such a queue. It would also have made cuts late beside shorter queues, so we did not keep it.
