# Recovery: one verdict after a fault

**Decision.** After a fault a committee decides one verdict: the last success, and whom to blame. Nodes gossip one growing value instead of exchanging six kinds of message.

The contract is in [guarantees](../docs/guarantees.md), detection in [failure-detector](failure-detector.md).
Times marked *simulated* come from `fault_sim`, which runs the real protocol on a modelled network.

## The problem
A witness may vote and then be paused, while another node returns success on that vote. So survivors
cannot simply give up: they must find a last success *c* that no commit, past or future, exceeds, and
that every node has acknowledged. The vote of any frozen witness is such a number. They must also
agree on whom to blame, or two sides of a split would both shrink and go on.

The starting design was Paxos Commit with a fixed fast quorum: flood a freeze, flood facts, then run
classic Paxos between a coordinator and 31 nodes, each keeping its acceptor state in one shared word.
It left open how the blamed set is found, what shutdown does, and how results reach a verdict.

## One growing value in place of six messages
Freeze, facts, roll call, promise, accept and verdict are fields of one value, `RecoveryState`, whose merge
is commutative, associative and idempotent. Nodes only ever send all they know. This removed
retransmission logic for each phase, and lets any node relay for any other, so a ballot survives cuts
between committee members. Three things fell out.

- A promise need not report what was accepted: travelling with *any* proposal at least that high is
  as safe. So there is no acceptor word, and no compare-and-swap. A rank posts to its own slot, reads
  the others, and signs if nothing is newer.
- Small results need not be part of the decided value. The run that ends at the highest vote covers
  whatever any node lacks, for every possible verdict, so a datagram holds one run and not three.
- If the highest known commit equals the lowest frozen acknowledgement, *c* is settled without a
  witness. An idle job can lose all three and still shrink.

The price is size: a datagram carries the roll as well. At 8,192 ranks the largest was 1,167 bytes
with 8-byte results (*simulated*); a full window of large "small" results would make it two packets.

The committee has 27 seats and not 31, because even spacing then seats the three witnesses.

## Whom to blame
The suspects are not enough: only the neighbours of a dead rack notice it. Having every node report to
the coordinator would send 1,000 datagrams at one socket, over paths that have been idle. So presence
is a set that spreads over the same links as everything else, and the verdict blames its complement.

- A rank marks itself present only after hearing from a majority. Otherwise a node that can send but
  not hear stays unblamed, never learns the verdict, and hangs the shrink.
- The roll closes early when only suspects are missing, so one killed rank costs no wait, or only
  [nodes that both neighbours accuse](#a-lost-node-is-not-waited-for). Otherwise it stays open 350 ms beyond the detection of silence.
- A process that has not joined the communicator yet answers with a shrug, and counts as present.
  Survivors may call shrink minutes apart.
- If a quorum returns only after some ranks have given up, blaming them would accuse healthy ranks, and
  not blaming them would hang the shrink. The verdict then settles *c*, but is not `agreed`.

When everyone answers, the verdict used to blame one end of one cut link, which could be the healthy one. It now blames
[a least cover of the broken links](bugs/healthy-nodes-evicted-for-broken-links.md).

## Leaving
LAMMPS made and freed 4,620 communicators in half a second, so a goodbye for each was out. Leaving
sends nothing. It keeps a last word (the latest 4,096), which is given to anyone whose heartbeat names
that communicator, and pushed only at exit. Watch and leave together take 1.7 us, at 16 ranks or 8,192.

A broken connection freezes at once, with no wait for a goodbye. If the peer had merely finished, the
last operation has committed, recovery finds that out, and no call fails.

Verdicts do not also travel on a reliable stream, as first planned. Instead, what goes to a silent
peer is rationed, so that its buffer has room left, and retries go to every rank of its node.

## What the checks found
The simulation and the tests with real processes found these, in a protocol that Spin had passed. None
was a wrong value, or a success beside a certain error; all were about time, doubt or blame.

| What happened | Wrong guess | Fix |
|---|---|---|
| Nodes that could send but not hear kept raising ballots, and the quorum ended in doubt | Backoff would do. It slowed the healthy side just as much | Raise a ballot only on seeing the last one's promises go unused, which the deaf never see |
| A resumed rank stayed in doubt beside a live quorum | Any answer proves a contact. One came from a rank that had left, and hid its neighbour that had not | Archived news is marked, and the node's other ranks are asked |
| A healthy node with only dead links was blamed (2 in a million seeds) | One answer from the committee ends isolation. The node then never reported itself | Keep talking to a seat that answered; keep the roll open until such a node can have noticed |
| A paused committee lost the last word to a full buffer | Only links needed rationing | Ration the direct appeals too |
| A rank gave up while a quorum, back from a pause, still held the roll open | Each rank can time the roll by itself | Whoever has waited longest makes it urgent for all, which also removed two timers |
| A rank paused just before joining never got the verdict | News of an unknown communicator can be dropped | Keep the latest 64 last words until the join |
| `lc_comm_free` returned its error after up to 2.65 s | Lingering 1 s is free | Linger 0.2 s after a failure, and never beyond the time for recovery |

## Evidence
| Command | Result |
|---|---|
| `models/check` | Three Spin models hold in 11 exhaustive searches, of up to 1.1 million states; all 14 broken variants fail |
| `build/tests/fault_sim --first 2000000 --seeds 1000000` | No failure, in 20 core-minutes. 432,465 runs had errors, 379,611 a verdict, 69,951 a rank in doubt, 32,557 doubt beside a success; 190,728 stopped a rank inside a step |
| `build/tests/fault_sim --nodes 1024 --seeds 60` | No failure, with 8,192 ranks, 2% loss and 40 us of a node's one core for each datagram. The last error came after 1.16 s (median), 1.69 s at worst (*simulated*) |
| `tests/recovery/plant_bugs.py` | All 16 planted bugs are caught, most of them within 400 seeds |

It took three goes. The first million seeds failed 14 times, and once more after the fixes. The second
million, unseen until then, failed 4 times; the third is the one above. So expect a rare lapse of
timing or blame to remain, at about one in a million of these hostile runs.

Sixteen of those 19 were faults of the protocol. The checker was wrong in two ways. It demanded an
error after a long pause that no rank had been running to see; it now asks that some rank ran for 2 s
of it, and that a pause of the whole job cause no error at all. And it demanded the verdict of a rank
whose wait ended just as a quorum came back; it now asks that of ranks that waited after the verdict.

**A review of those two changes,** by someone who had not made them, found both old rules wrong and both
new ones looser than the promises.

- No rank can report a pause that it slept through, and promise 4 lets the paused rank complete. But an
  unseen pause, like any fault shorter than 2 s, also lifted the deadline from an error that did come.
  Now every error must be on time. And pausing the whole job had to be harmless only as a run's one
  fault; now it must be so between other harmless faults too.
- A verdict cannot reach a rank in the instant before it gives up. But the new rule excused any rank
  whose wait of 900 ms began before the verdict, so nearly all of them. The allowance is now 400 ms,
  the longest cut that may change nothing. The old rule was never committed; we judged it by the above.

The protocol passed 100,000 seeds of the stricter rules unchanged.

One model of everything was too large: with shared memory and three ballots it passed 70 million
states at two seats. It is split where the argument splits: any possible proposal is safe (`commit`),
one is chosen (`ballot`), posts are whole (`board`). Time, the detector and the roll call are left to the
simulation. That stops ranks at every message they send and around each change of the ledger, but not
inside the board, which only Spin and a threaded test cover. It runs allreduces on one communicator.

**A limit on the deadline.** A second fault can remove those who were about to detect the first. The
2 s then count from the second. Judged from the first, 10 of 200,000 seeds were late; the four that we
read had their second fault 0.7 to 0.8 s after the first. Closing that gap needs suspicion to spread
before it is acted on, and a third fault would open it again.

## A paused quorum
When the paused nodes are themselves the quorum, the others give up with an error that is in doubt. Promise 4 then wants the same error
for the resumed. We got that wrong in two ways, in 100 jobs of two nodes:

- **The resumed node acknowledged before it had read the alarms** in its socket: 16 to 24 jobs, found by the independent check. The engine now
  waits while its control thread's last reading is older than a quarter of the timeout.
- **The verdict took the highest vote that it knew of:** 46 jobs. The running witness had voted and the paused one had not, so nothing had committed,
  yet the verdict made a success of it. The checker allows that, since the error was in doubt, and we saw it only in a count. Any frozen vote is safe,
  and our own notes said the lowest. With that it was 0 of 60.

A witness that is paused between its vote and sending it still left a gap, which is [closed since](the-same-error.md).

**The same with the alarms lost.** A suspended machine buffers nothing, so it has no alarm to read. One job in 193 showed it (`frozen_machine`, 1013175), and a scenario aimed at it, `frozen_quorum`, broke
promise 4 in **19 of 40 jobs**: the resumed completed, with the right result, a collective that they had not started and that the rest had failed. We had believed the gap to be only the instant of the vote.

- *Wait for each partner's answer* costs one round trip. But a witness whose partners were paused too would go on, while the node beside a peer that has since exited needs 750 ms to notice.
- **Wait 950 ms, whatever is heard** (kept), after a pause long enough for anybody to have given up. That costs a second after a job has been suspended as a whole, and ends early if all communicators have frozen. The same 40 jobs passed.

## A survivor that never comes
In one fault test two shrunk communicators waited 59 s in their opening barrier. That history was too thin to say why, but reading the code gave a way, and a new test hung on it. A rank can answer the roll
call, and so not be blamed, and yet give up before the verdict reaches it. Its `lc_comm_shrink` is refused, while the others' waits for it. We had counted on its process exiting. With a second
communicator it need not, and two such ranks can wait for each other for ever.

- *A time limit on the shrink* would break the rule that lateness is no error.
- *A last word for the new communicator,* left in the archive, needs no new message. But its sender does not know its own new rank, so cannot be named; and if that communicator fails first for another
  reason, the rank is carried into a third one that it has never heard of.
- **A withdrawal** (kept). A shrink's id is now its parent's plus one, so any descendant can be recognised. Asked about one, the process says that it is not coming, and is blamed like a rank whose connection broke. Freeing a failed
  communicator without shrinking it does the same.

The first version still hung on a single node. Ranks there watch each other's pulses, and a pulse in *any* communicator counted, so nobody ever asked. Our next version asked those without a pulse, and hung in
about half the runs, since a stand-in may lend one. Now a neighbour gets heartbeats whenever its pulse in that communicator is old.

**Nor did a survivor that was merely late help.** The independent check had one node shrink at once, one rank quit, and the rest shrink 4 s later, and 8 of 8 jobs failed. The late ones shrugged, but had no vote and watched nobody. So
the early node either noticed nothing until they came, or gave up for want of a quorum, which then denied everyone the verdict.

- *Not giving up while a quorum shrugs* would have saved the verdict, but not the 2 s.
- *Watching the successor as soon as there is a verdict* would cost every failing job a second recovery as it exits.
- **Watching it when first asked about it** (kept; `runtime/failure_monitor.hpp`). The control thread maps the new memory and takes part, and the shrink takes that over. The same 8 jobs passed, with errors within 0.76 s.

In 2 of 176 jobs with several quitters, one was blamed only a shrink later: its answer had made it look starved, and so excused. A rank that has said it withdraws is no longer excused. One that has yet to get a core still can be.

## Behind full queues
With up to 200 ms of queue one way, survivors got their error but no verdict in 6 of 12 jobs (`jammed_loss_alone`, seeds from 782001).

**Where the time goes.** Giving up comes 900 ms after the first suspicion. Into that must fit one or two hops to hear of a majority, the roll call
(350 ms if a node of several ranks is lost), and four hops of ballot, promise, proposal and acceptance. So a hop may take about 90 to 110 ms.

**Part of it was our own doing.** A rank replaced a ballot 80 to 120 ms after seeing its promises. But the proposal may then be two hops away, so from 60 ms
a hop healthy coordinators spoiled each other's ballots. A speaker now times how long its own seat takes to come back in another node's news, which needs no new
field, and waits one and a half times that, between 80 and 350 ms. On a fast network nothing changes. It is only a timer, and the Spin model has none.

Runs of 1,000 that broke a guarantee, in `fault_sim --queued MS --seeds 1000` (3 to 32 nodes, one loss; *simulated*):

| Longest delay, ms | 50 | 60 | 70 | 80 | 90 | 100 | 120 | 140 | 160 | 200 |
|---|---|---|---|---|---|---|---|---|---|---|
| Before | 0 | 5 | 125 | 258 | 268 | 342 | 832 | 987 | 1,000 | 1,000 |
| Wait one round trip | | 0 | 0 | 1 | 13 | 13 | 195 | 342 | 576 | 764 |
| **One and a half** | 0 | 0 | 0 | 0 | 0 | 3 | 171 | 320 | 562 | 754 |
| One, and collect promises during the roll call | | 0 | 0 | 0 | 0 | 0 | 4 | 20 | 248 | 553 |
| of which blamed a healthy rank | | 0 | 0 | 0 | 0 | 0 | **3** | **18** | **54** | **11** |

With real processes, the same 12 seeds then all passed, as did `jammed_for_good` 780006, but 3 of 36 fresh ones (from 793001) had no verdict. With
`LATECOMER_TIMEOUT=5`, the 12 passed too, which says little since they also pass without; the advice to raise it rests on every timer scaling with it.

**Not taken.**
- *Promises during the roll call* save two hops. But their round trip is also what lets slow answers reach the roll, and a wrong verdict is worse than none.
  A first ballot without promises would lose the same.
- *Giving up later.* The last heartbeat and the alarm each take a hop, so from 160 ms the last error is late already (2.04 s, and 2.14 s at 200 ms, before
  and after; *simulated*). The slowest in these real jobs came after 1.79 s.
- *A higher priority for datagrams* was not tried. These queues are plain FIFOs that would ignore it, and half of the delay is in the switch.

**Wrong guesses.** We expected the trouble to begin at 80 ms a hop, and one round trip of patience to be enough: the one measured is the quickest of all. We also
suspected the crawl of unanswered links, but it ends with the first answer.

After the change, `fault_sim` passed 600,000 seeds, 50,000 each of `--stalls`, `--starved` and `--path-setup`, and 20 of 1,000 nodes. All 18 planted bugs were
caught, and `drive.py --faults 200 --seed 794001` found no violation in 194 jobs.

## A lost node is not waited for
Those 3 of 48 jobs remained. A lost node of several ranks always cost the 350 ms, and then four hops. Three changes make it about five hops in all.

**Evidence against a whole node.** While a neighbour on the ring is silent, its node's other ranks are probed too. If none answers, the node is *accused*.
The roll is complete when each absent node is accused by both its neighbours, and those are present. A node that can send but not hear misses every heartbeat,
while its neighbours miss none; so a rank that is accused, and was not paused, returns the accusation. Only the lowest 16 are kept, which adds at most 65 bytes
to a datagram and nothing to the board.

**Promises during the roll call, but only for a complete roll.** If its time runs out instead, the owner starts a second round, whose promises bring in slow
answers as before. The Spin model already lets any ballot start at any time, so it is unchanged.

**Patience follows the round trip to the ballot's owner.** We traced 16 real jobs with the first two changes. A hop took over 100 ms to some nodes and under
10 ms between others. The verdict had reached everyone 0.33 to 0.51 s after the alarm, but in two jobs 0.74 and 0.86 s. There, and in a third, a rank with a short
queue had replaced the ballot of one with a long queue, just as that one proposed. Even queues cannot show this, so `fault_sim` now has `--uneven`.

Runs of 1,000 that broke a guarantee, in `fault_sim --queued MS --seeds 1000` (*simulated*). **None blamed a healthy rank,** nor under `--cut` one outside the node.

| Longest delay, ms | | 90 | 100 | 110 | 120 | 140 | 160 | 180 | 200 |
|---|---|---|---|---|---|---|---|---|---|
| A node or a rank stops | before | 0 | 3 | 81 | 171 | 320 | 562 | 689 | 754 |
| | **after** | 0 | 0 | 1 | 4 | 53 | 78 | 81 | 169 |
| | of which under 32 nodes | | | | 0 | 0 | 0 | 4 | 82 |
| `--cut`: a node is cut off, either way or both | before | 0 | 7 | 126 | 226 | 431 | 618 | 758 | 794 |
| | **after** | 0 | 0 | 0 | 7 | 56 | 91 | 119 | 184 |
| `--uneven`: only some queues are that long | before | 0 | 1 | 2 | 11 | 32 | 80 | 134 | 186 |
| | patience by the quickest round trip | | 0 | | 0 | 0 | 0 | 1 | 6 |
| | **after** | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 1 |
| `--pair`: two neighbours stop | before | 0 | 9 | 224 | 320 | 542 | 766 | 820 | 863 |
| | **after** | 0 | 4 | 223 | 322 | 520 | 661 | 683 | 690 |

So **the loss of neighbouring nodes gains nothing**: no survivor has evidence against both sides of either. (Its gain on the right is from jobs of under five nodes,
which lose only one.) Nor does that of several ranks of a node. And beyond 27 nodes, those without a seat add hops.

**Blame,** on the same ordinary seeds before and after (*simulated*). With 40% loss, where the checker allows it, 42 and 36 of about 9,950 verdicts blamed a healthy rank.
After a cut of links that all end at one node, 393 and 306 of about 3,965 blamed the other end. But 1.6% more ranks were blamed in all. We put that down to nodes that
return between 0.75 and 1.1 s: such a node is now blamed whole, where one rank was.

**Not taken.**
- *A set of suspected ranks, entered by those who are present.* Not built. The lanes see three ranks of a node at most, a deaf node is suspected by nobody, and a node that returns from a cut
  would at once accuse all its partners.
- *Keeping the roll open for two round trips,* so that it does not run out just before it is complete: 14 failures for 53 at 140 ms, but 461 for 322 with `--pair` at 120 ms.
- *Crawling only after 16 unanswered datagrams:* 12 for 53 at 140 ms, but 11 for 4 at 120 ms. With 8, and the longer roll, there were none at either. But that takes room in a
  paused rank's buffer. So the crawl does cost time, contrary to what we concluded above.

**Wrong guess.** We had put the rest down to the count of hops alone, since the simulation's queues were all alike.

`jammed_loss_alone` then passed the four seeds that had failed (793002, 793026, 793035, 950019) and 60 of 60 from 1010001; the slowest error came after 1.69 s.
So did 12 jobs of the other `jammed_loss_` scenarios, and 194 of `drive.py --faults 200 --seed 1011001`. All 20 planted bugs were caught.
`fault_sim` passed 600,000 seeds from 11000000, 50,000 each of `--stalls`, `--starved` and `--path-setup`, and 36 of 1,000 nodes. There the largest datagram grew
from 1,143 to 1,195 bytes, the most datagrams to one node from 3,468 to 3,496, and the median time to the last error fell from 1.16 to 0.87 s (*simulated*).

With the checker that also demands exact blame, 16 more `jammed_loss_alone` jobs passed, and 192 of 193 from seed 1013001. **`frozen_machine` 1013175 failed** on `deadline`.
Of two nodes, node 0 was paused and cut off for 2.8 s, so no alarm lay in its socket. Once resumed it completed, with the right result, a collective that one of its ranks
had not started before the pause, and on which node 1 had given up in doubt. No rank of node 0 had a silence to report, so by our reading none of the above took part: it is
[the paused quorum](#a-paused-quorum) with its alarms lost, and has been fixed.

**A fresh million seeds** (from 12000000, at b5752ac) failed twice.

- 12323621: of two nodes, one was paused until the other had given up and exited. All three tries of that last word were lost, so the resumed blamed ranks that had been healthy. Where
  only one or two nodes are told, there are now seven tries.
- 12056526 is **left as it is, and fails on older code too.** A link was cut for 4.5 s, for nearly all of which the whole job was paused. Afterwards every path worked and nobody had an error, but three ranks
  had 2.07 s of computing still to do, and the others' call waited for them. That is lateness; our first guess, a stream still backing off, is something that the simulation does not even model. The checker holds it to the deadline of a lasting cut, which nobody was running to see; we thought it wrong, and [have since replaced it](the-same-error.md#three-seeds-that-failed-a-deadline).
