# Going around a path that stalls

**Decision, since overturned.** When a path fell silent, copies of its messages went through a third node.

This design was replaced by [relaying whole connections](reconnecting.md), which needs no copies. The rules for when a path is silent, and for choosing relays, come from here.

## The problem

On tunnelled machines the path between two healthy ones stops now and then, both ways, for TCP and UDP alike, while
their other paths work. Among 32 machines a step met a stall of 0.3 to 1 s about every ten seconds. One lasted over 1.45 s and
ended a benchmark with "lost rank 16": a false alarm, in the first minute of a comparison. A job on 1,000 machines has thirty
times as many paths.

## Options

1. **Wait longer.** The 2 s leave no room: the limit had just been raised from 1.3 to 1.45 s.
2. **Let any node that has a result supply it.** Results can be repeated freely, but contributions, reports and halos cannot.
3. **Send everything twice.** Doubles the load where load is the limit.
4. **Number the parcels, and relay the missing ones when a path falls silent** (kept). It lies below the schedules, so it
   serves them all, and nothing above it can tell which way a parcel came.

We first meant to relay at once. But a peer that is frozen or congested is silent to all its senders, who would then double its
load together. So the sender asks through the relay first, and copies follow only an answer.

## What it had to be kept from breaking

- An operation can now end while an original is still on its way. So a payload with copies is never a view of the
  caller's memory, and never lands in the result's place.
- The detector is told nothing of a stalled path only while answers come (at first, also only while no parcel was older than 400 ms). A peer that nobody
  reaches gives no answers, so its error is no later than before.
- Copies cost time, so they are kept only where the link is slow or the round trip is over 250 us.

## Result

32 one-core virtual machines, nobody late, 300 steps a run, alternated; ms:

| | median step | mean step | the three longest steps |
|---|---|---|---|
| without | 97.5, 98.0, 96.5 | 103.1, 103.4, 97.8 | 493, 442, 399; 1,009, 376, 336; 402, 298, 173 |
| with | 100.8, 100.3, 99.4 | 102.1, 101.9, 100.7 | 178, 172, 170; 242, 179, 177; 371, 228, 186 |

It costs 3% of the median, which we have not traced, and at this size the mean is a tie. On shaped links a pair that is cut for
2.5 s now costs no error (`tests/bench/commands_test.py`); without the bypass that test ends in one.

## Since then

A relay used to open a connection to the target if it had none, and a failure of that connection failed the job ([many-machines](many-machines.md)). It now
passes on only to nodes that it has lately heard from. Paths outside the grid's rows and columns may therefore have no relay.

**The limit of 400 ms was a mistake.** On 8 machines with an MTU of 1,500, 1% loss, a round trip of 10 ms and one link capped at 50 Mbit/s, a step took 4.5 s, and a
run without faults failed after 24 s: "heard nothing for 1450 ms". We suspected a long queue at the cap, but datagrams between all pairs never waited there for over 0.12 s. What was
left was an ordinary stall, during which the copies could not arrive within 400 ms. Cutting one of the capped machine's paths for 3 s gave the same error 7 times of 7. Now answers
through a relay are enough, and the same cuts gave none. An answer shows that the copies are on reliable connections that work, and the direct one is still given up after 20 s.

That let a second flaw show. The oldest missing parcel was copied again every 200 ms, though its first copy was only queued. On jammed links of 20 Mbit/s with one cut for good, a sum of
1 MiB then took up to 150 s. The gap between repeats now doubles, and counts from the last progress; that job ends in 78 s instead of 350, without an error.

## A collapse behind long queues

At f3eee27, no call of one fault test returned for over a minute (`jammed_loss_alone`, 950027: three communicators, 20 Mbit/s, a round trip of 150 to 250 ms). Nothing was
deadlocked on the wire, but each connection had carried far more than its sums needed. A path counted as silent after 75 ms without an acknowledgement, whatever its round trip. We
counted the bytes: **with no fault at all, about 90% of the payload was also relayed**, so the links carried it nearly three times. The half-hour runs on saturated links had hinted at this, with 20% fewer calls, and
we had blamed the repeats.

Jammed links of 20 Mbit/s between namespaces, without a fault, two runs each, side by side. Seconds for the same calls, and in brackets the MB that were relayed:

| Silent after 75 ms and | one communicator, 20 MB | three, 92 MB |
|---|---|---|
| nothing more | 56, 61 (18, 19) | 136, 137 (81, 89) |
| **the mean round trip and four deviations** | 24, 29 (0, 1) | 71, 72 (0, 0) |
| two round trips | 29, 32 (0, 1) | 63, 67 (1, 3) |
| three round trips | 29, 34 (1, 1) | 51, 71 (0, 0) |
| never, but for a connection being made | 30, 31 (1, 0) | 54, 78 (1, 2) |

The three that follow the round trip cannot be told from each other, nor from no bypass. We took TCP's own bound, which the kernel already keeps for each connection, and capped it at a quarter of the timeout
so that one stall cannot hide the next. The variants were one expression in `TcpChannel::is_silent`, and were not committed.

Alternated on a quiet machine, the job with one communicator took 55, 47 and 53 s before (2f5c35c) and 27, 30 and 31 after (2a49962). The step over loopback did not change:
7.2 to 9.0 ms exposed before and 7.0 to 8.3 after, in five runs each.

On 32 one-core virtual machines, nobody late, alternated; exposed ms ([raw](../benchmarks/results/machines/speed-silence.jsonl)):

| | before (2f5c35c) | after (4529599) |
|---|---|---|
| as they are, 300 steps | 103.1, 101.7, 111.2 | 102.9, 98.2, 102.9 |
| a round trip of 100 ms, 20 steps | 481, 473, 465 | 401, 389, 405 |

With one path cut for good (five jobs, twice each), the cut path's data still goes round: 1 to 6 MB were relayed, against 3 to 118. Four of ten runs ended in the error that such a cut is due, both before and after.

The same test showed a second fault, a real hang: see [a survivor that never comes](recovery.md#a-survivor-that-never-comes).

## A relay that is lost

The independent check cut a link, and then its relay (`slow_loss_during_a_stall`, 1140042). Communicators without that node stood still until the link healed, with no error. What the relay had swallowed was
repeated a parcel at a time, at gaps that double, while answers through other relays held the error off. We had thought of a relay's loss only as the loss of *one* parcel.

| Replays that failed, of 24 | |
|---|--:|
| As it was | 17 |
| Repeat every kept parcel, not only the first, at the same gaps | 2 |
| **Note each copy's relay, and send again all that went through one that has brought no answer for 600 ms** | 0 |

The second would also copy a whole backlog that is merely queued, which is what [the gaps](#since-then) were made to stop.
A second reviewer's 24 replays had no standstill, but two failed by 0.03 and 0.11 s: the checker counts the lost node's own error from the earlier cut ([see there](independent-check.md)).

**Left alone:** an original whose copy has arrived is still sent once its path heals, ahead of new data. The transport cannot take a frame back.
