# A node that is cut off before it hears of an earlier fault

**Showed.** Node Y is cut off, and a second later node X, which does not watch Y. X has its error 2 s after its own cut at most, but 2.7 s after Y's.
An independent tester found it late after shorter gaps too: 2.15 s for 0.5 s, and 2.36 s for 0.7 s.

**No fix is possible for gaps of 0.8 s or more,** while a sudden queue of 1.2 s must be harmless, which ranks above the deadline. Take two runs.

- In the first, Y is cut off at 0 s and X at 1 s. X owes an error by 2 s.
- In the second, a queue of 1.2 s appears on Y's way out at 0 s, and one on X's way in at 1 s. No error is allowed.

Until 1 s nobody hears Y in either run, so whatever the others tell X is the same in both, even if they pass on every suspicion at once. From then until 2.2 s, X hears nothing in either.
So it cannot tell them apart at 2 s. After a shorter gap, X would hear again in time, so this proves nothing there. Up to about 0.35 s, the error is in time.

**What failed,** for the gaps between. A node that had heard from no majority gave up after 1.35 s of silence, and not 1.7 s.
Among 16 nodes, the error then came after 1.76 s for a gap of 0.5 s, and 1.96 s for 0.7 s (*simulated*). But between nodes the alarm itself comes at about 1.35 s, so those who raise it had no time to hear an answer.
Single faults then broke promises, such as by doubt with a quorum in reach: `fault_sim` failed 11 of 386 runs, and 10 of 75 with `--stalls`. That is far commoner than two cuts.

**What worked, and was not kept.** In a prototype, a node told its partners of any silence of 0.25 s, and they passed that on at once and in every round while it lasted. A node that then heard nobody dated its trouble from that silence.

| Gap, among 16 nodes, one job each | 0.4 s | 0.5 s | 0.6 s | 0.7 s | 1 s |
|---|--:|--:|--:|--:|--:|
| X's error after, today | 2.07 | 2.15 | 2.21 | 2.33 | 2.61 |
| with the prototype | 1.80 | 1.75 | 1.86 | 1.96 | 2.29 |

It cures what can be cured, but by our reading at the price of commoner cases. Any one silence doubles the whole job's heartbeats, just when [a queue may be filling](gossip-fills-a-shared-queue.md).
And after a harmless silence elsewhere, a node that turns deaf would give up with its very first word, which keeps the others' verdict from binding. We measured neither.

**Test.** `faults.nor_does_one_that_cuts_a_survivor_off_before_the_alarm`, expected to fail. It has 16 nodes, since among 6, X noticed Y's loss itself.
