# The agreement as a script

**Decision.** One builder writes the agreement for any layout, from two forests. Fewer witnesses for up to four nodes were tried, and undone. Timings travel in the
script's bodies, and the node's first rank learns from them. [The scripts' own page](scripts.md) has the table and its player.

**Nothing here was timed.** Times are those of a throwaway prototype, over loopback with 200 us of compute between calls. The rest is counted.

## The problem

The first script was flat: every node reported to each witness, which voted to every node. A witness of 1,024 nodes would read 1,023 reports and send as many votes.
In the prototype, eight nodes of one rank already took 55 us flat and 31 with the votes passed on, while on four nodes of two it made no difference (19 and 18).

## One builder

Reports climb one forest and votes descend another. A node serves *fan* others in the time of a hop: the plan's radix times the fewest ranks of any node, and 32 at most.

| Shape | Nodes | Example | Hops | Most sends in a row | Most reads of a node |
|---|---|---|--:|--:|--:|
| flat | up to fan + 1 | 8 of 4, radix 2 | 2 | 2 | 9 |
| thirds | up to 3 (fan + 1) | 8 of 1, radix 2 | 3 | 3 | 9 |
| tree | more | 1,024 of 8, radix 6 | 4 | 5 | 36 |

| Not chosen | Why |
|---|---|
| A script for two nodes, which swap reports | With one witness the flat script has two messages. Node 1 needs the vote in any case, and that can carry the result. |
| Today's lopsided tree, with the fan as its radix | It is best if reading is free. But one player sums all of a node's reports, and by arithmetic a witness of 1,024 nodes would have about 90 at a fan of 48, against 32. |
| The prototype's *swap*, in which the third witness goes by the first one's vote | It saves each node one report, and is a special case for nodes of one rank. Its 31 us are the figure to compare thirds with. |
| A report that sums its children before it acknowledges | It saves a row on inner nodes. But a node would then not acknowledge while a child is late, and the ledger would say less than it knows. |

## Fewer witnesses

**This is b1815cde, and it was undone.** `status.Lateness` then failed in two runs of four: a rank that was 2 ms late in each of 500 steps was charged 0.02 or 0.13 s in all. By reading, a sole witness that is always late reads all of its peer's messages late,
so the pacer takes that wait for the link's round trip, and a report never seems to have lain unread. Before, the peer's vote was read at once. Try again once messages carry the kernel's time of arrival, or the old pacer no longer times the agreement.
The rest of this section tells that version.

There are min(3, ⌈*n*/2⌉), the first of the three that the manual names. Node 0 is in every majority of two nodes, and node 0 or 1 in every majority of three or four. So the
quorums are the same sets as before. Recovery reads a vote only when it makes a proposal, which needs a majority, so a minority knows what it knew.
Four nodes send 12 messages for 18, and two send 2 for 4. The prototype's 8-byte sum on four nodes of two went from 47 to 38 us by this alone, while one rank sent everything, and gained nothing once both did.

The price: a small job now behaves as larger ones always did. The witnesses may succeed while a node that has reported is stopped or cut off, and that node has the result from the verdict, or fails in doubt.

- **A sole witness sees no round trip.** If it is last, it commits without sending anything first, and its sample of zero would have been the job's least. It now takes none. That was found on paper.
- **The seeded faults aimed at `Layout::witnesses`,** so every seed with two to four nodes would have become another scenario. They now aim at the manual's three, and the checker's quorum uses those too.

## Timings and learning

Each outcome that counts ranks carries an `Observation` after its value: 136 bytes more in a message. Whoever commits copies the first witness's into the ledger.

The selector, the threshold and the statistics are now one class, `Learner`. With scripts on, the node's first rank feeds it each operation as it completes that, scripted or not.
No local rank can enter the operation a window later before then, so the choices are recorded in time, and alike on all nodes. The old engine keeps a learner for its own threshold.

| Not chosen | Why |
|---|---|
| A learner for scripts beside the old engine's | An operation is planned from the record of the one a window earlier, which may be of the other kind. |
| A learner in shared memory, fed by whoever commits | It would be on the way to every rank's return, and its lines would move between cores. |
| A round trip that each process keeps for its next report | The last rank to arrive reports, and the reader of the last vote commits. If those always differ, no sample ever leaves. |

**A wrong guess:** that a report can be timed when it is admitted. It is admitted only once the reader's rank has entered, so a late rank on a witness would always have looked punctual.
Whoever keeps an early message now notes when it came.

## What checks it

- `find_fault` plays every shape on 2 to 70 ragged nodes, and on 1,024.
- [`models/rows.pml`](../models/rows.pml) has two or three players of one witness, with claims, reused boards, the ledger, freezes and verdicts. It holds in 2.4 and 1.8 million states, and fails with each of its 11 planted bugs.
- `fault_sim --scripts` gives the seeded jobs and faults real players, beside the old engine's halos and sums on one ledger. The other modes' seeds are unchanged.
  It catches eight planted bugs. Ignoring a refused acknowledgement is not among them: the player has just looked at the freeze, and the simulation cannot stop it in between. The model can.

**One seed failed, with a wrong sum:** 336 of `--scripts --shares`. The simulated rank had posted a 17th operation while the first was open, since a job that it had claimed was done twice.
That took the first one's board. The library cannot post so far, and the old engine had borne it unnoticed. The simulation now asserts the window for scripts.
**The player itself does not check that a board is free,** so every host must keep to the window.

## Still to do

- **The library builds its script for radix 2,** whatever the plan says. Nothing measures a send against a hop for scripts yet, and the planner's guesses of 16 and 6 would make eight lone ranks flat.
  `most_agreement_rows` sizes the boards for any radix.
- **A datagram that waits in its socket** needs the kernel's time of arrival in `Content::came`. Otherwise its reader's lateness is not seen.
- Scripts report no queue, damaged link, pace or `sends_in_hop`. The simulator feeds no `Learner` for them.
- The first rank learns before it returns. If that shows in a profile, it can learn while it waits for the next call.
- The seeded faults have buffers and a carrier of their own, so they run neither `ShortBuffers` nor the library's rules for waking and resending. Only the pause test and real processes can.
- The last node's report climbs the whole tree. The old engine sends it straight to the witnesses.
- Operations that are in flight together do not share messages.

The planted bug "a script's commit waits only for the first vote" at first also skipped the node's own rows. The simulation then crashed without naming a seed, which does not count as a catch.
It now skips only the other votes, and seed 5 shows a certain error beside a success.
