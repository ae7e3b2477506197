# When a link slows down behind a long queue

**Decision.** Data that keeps arriving counts as a sign of life for a link, and senders limit their rate so that the queue drains. Evictions in our scenario fell from 7 jobs in 8 to none.

**Later:** the limit of 1.35 s and the roll call have since [been changed](telling-faults-from-congestion.md).

## The problem
One node's incoming link falls to 5 to 20 Mbit/s for 4 s, with a queue of 1 s, and the only traffic is the job's own. That evicted healthy ranks in 7 of 8 jobs,
both in the outside check and in our scenario for it, `narrowed_link`.

TCP's windows had grown to over a megabyte on the fast link, so the queue is full within milliseconds. Every heartbeat to that node then takes a second longer than the one before, and at 750 ms it
accuses its neighbours. Their answers wait in the same queue, so it misses the roll call, and is blamed itself. The other nodes hear it all along, and were never the problem.

All figures are from real processes in network namespaces, on a busy 32-core virtual machine.

## Detection: data is a sign of life, but whose?
- *Of the node that sent it.* This was the first idea, and we dropped it on paper. The first second of the queue may hold one sender's burst and nothing of the others,
  and ring neighbours need not send each other any data.
- **Of the link** (kept; `detection/ingress_monitor`). Data that keeps arriving while the node hears *none* of its partners looks like no loss: a cut stops the data too, and a dead peer
  leaves the other partners. The node then suspects nobody. A node that hears any partner behaves as before, so ordinary losses are found as soon as ever: median 0.79 s, worst 1.75 s (*simulated*).
  Bytes count, not frames, since one frame can take a second there.

**The wait must end.** A paused process's kernel goes on sending, for seconds on such a link. And a node behind a queue of 2 s cannot tell that from being cut off upstream, where promise 3 wants an error. So a peer is
suspected 1.35 s after its last heartbeat whatever arrives, and the extra wait comes off the time for recovery. That is why a queue of over 1.2 s counts as a cut.

**A wrong guess.** We counted that 1.35 s from the heartbeat's arrival. A scenario in which all other nodes stop just as the queue builds (`narrowed_link_as_the_rest_stop`) then failed 6 of 12 jobs,
with errors after 2.36 to 2.57 s: the last heartbeat had itself spent most of a second in the queue. It now counts from the sending. The serial number became the sender's clock, so a heartbeat is no larger, and
the least lag seen stands for the offset between the clocks. The same 12 jobs then had their errors within 1.84 s. (The test's shell hung up on one of them while it was paused; its survivors were on time.)

**Another.** At first the patience ended 375 ms after the last data. That raised a false alarm in 1 of about 110 jobs, we infer because TCP delivers nothing behind a lost packet. A silence during which a queue
was seen now gets the whole 1.35 s, which is also less code.

This is one more mechanism and one more timer, where we wanted fewer. Detours, probing beside and the inquiry could be one indirect probe, but none of them helps here, since all their answers wait in the queue.

## Pace: the queue must not stay
Without this the job survives, but a real loss meanwhile reaches that node a second late, and it is blamed too.

- *Hold frames back in the pacer.* Too late: we saw 1.4 MB in flight and up to 3 MB unsent in one socket, which is 7 s of that link.
- *Always keep little in the kernel* (`TCP_NOTSENT_LOWAT`). It leaves what is in flight, and makes a healthy link wait for a busy engine. Not built.
- *Shrink the receiver's window.* TCP does not take back what it has advertised. Not built.
- **A rate limit in the sender's kernel** (kept; `net/send_throttle`), which also holds what is there already. It starts only when round trips jump or stay over 300 ms, so a healthy connection pays one more
  system call every 50 ms and nothing else. If the queue does not shrink in 4 s it is somebody else's, and the limit is lifted for 30 s.

The queue in ms, every two thirds of a second from 0.33 s after the link narrows:

| Nodes, Mbit/s | Steered by cumulative acknowledgements | By packets delivered |
|---|---|---|
| 4, 5 | 1046, 994, 967, 1019, 941, 894 | 1043, 847, 444, 219, 385, 51 |
| 3, 5 | 1045, 1048, 1038, 1037, 1039, 1020 | 1049, 798, 274, 58, 105, 41 |
| 5, 20 | 1012, 860, 445, 151, 0, 0 | 963, 685, 116, 0, 16, 81 |
| 4, 10 | 1025, 935, 570, 304, 0, 0 | 729, 84, 13, 0, 322, **934** |

The first version stood still during loss recovery, when the cumulative acknowledgement does not move for seconds, and failed 1 of 4 jobs with a loss. The second passed 24 of 24 such jobs, and 24 of 24 without a loss.

**It was still too slow to start.** With reconnection in the transport, 2 of 36 jobs failed, one with a false alarm after 1,350 ms. We infer that a queue that TCP keeps full has no room even for small packets, so the half second that the
limit took to start was added to the silence. It now starts within 0.2 s when a quick path suddenly holds far more than it delivers. A cut also goes by the rate that the link carries, since halving a limit far above that did nothing.

| Scenario, seeds from 6039 | Jobs | False alarms | Other failures |
|---|---|---|---|
| `narrowed_link` | 30 | 0 | none |
| `narrowed_link_as_the_rest_stop` | 30 | 0 | none |
| `narrowed_link_and_a_loss` | 30 | 0 | **1** (6047): the node behind the queue was blamed along with the paused rank |

The slowest error came after 1.88 s.

**What is poor.** The queue can come back, as in the first table's last row: a connection that was idle has no limit yet, and sends its whole window. And the kernel sends 64 KiB at a time whatever the limit, so six senders at
5 Mbit/s can make 0.6 s of queue, which is our reading of seed 6047. A node that hears of a loss over 0.35 s late misses the roll call. Keeping the roll open for it would make its own error late, and the 2 s come first.
The link is only 40 to 95% busy meanwhile. Over libfabric there is no limit at all.

**A second look left it as it is.** `narrowed_link_and_a_loss` failed 1 of 60 jobs from seed 6039 (6073, and not 6047), on an overloaded machine. The roll could stay open 0.2 s longer for an absent node that a present
neighbour does not accuse, which needs no new message. By our arithmetic that clears a node behind 0.35 to 0.55 s of queue, but makes the error of one behind 0.7 to 0.9 s late, and takes 0.2 s from the verdict
after any second fault. It was not built.
