# The verdicts of many communicators

**Showed.** With 8 communicators and Linux's usual socket buffer, a resumed rank got an error that blamed nobody, where the survivors had agreed. With 3,000,
the survivors themselves had no verdict.

**Cause.** Each communicator gossiped and probed by itself, one datagram a message. That filled the paused rank's buffer before the verdict came, and with
thousands it kept the watchdogs from finishing in time.

**Fix.** All of it now goes through one `Courier` a process (`protocol/recovery/courier.hpp`).

- Messages to one peer share datagrams, each written as its difference from the one before.
- A silent peer gets only what one communicator would send. The rest is withheld until it answers, except for [short alarms](alarms-withheld-by-a-deaf-node.md).
- Its verdicts come first from its two neighbours, and from the others at their last try.
- Results are left out for a rank that has shown that it holds them, or if they are over 2 s old. One that lacks them after all takes only the alarm, and its
  own gossip then fetches them. The last try has them all.

**Test.** `faults.a_resumed_rank_with_many_communicators_gets_the_same_error`, `faults.thousands_of_communicators_get_a_verdict_in_time` and `recovery.Courier.*`.

**Cost.** With several communicators, some of the first messages to a peer that has had nothing to say can wait for a round trip. Each communicator still has its own
ballot, so the work grows with their number: 28 nodes with 60 communicators, on four busy cores, sometimes missed the verdict.

**What failed.** Dropping what a silent peer is spared, since it would be repeated. Indirect probes go to another relay each time, so most communicators were
never vouched for, and a dead link raised a false alarm (`recovery.Courier.AllCommunicatorsAreVouchedForRoundADeadLink`).

With [the longer silence](sudden-queue-evicts.md), the test of 3,000 then failed once. Their verdicts take about 0.5 s of a core, and ended 1.61 to 1.95 s after the fault. The silence is now shorter by 0.2 ms for each communicator beyond a thousand
(`Courier.ThousandsOfCommunicatorsBeginTheirVerdictsSooner`). At first it counted all of them, and an independent tester showed that 700 then no longer outlasted a sudden queue of 1.18 s. Thousands still do not
(`faults.a_sudden_queue_evicts_nobody_among_thousands_of_communicators`, expected to fail).

## The communicator in use goes first

**Showed.** Once the rules for stalls had landed, the test of 3,000 took 2.0 to 2.4 s in most runs.

**Cause.** The alarm came after 0.75 s, as before. But a pass over 3,000 recoveries took 100 ms, and once 300, for the first touch of their boards. Each of a verdict's dozen exchanges waited for such a pass.
That is longer than a ballot may stall, so ballots also displaced each other. Our first guess, that the longer roll call was to blame, was wrong.

**Fix.** The 63 communicators that began a call last take their step in every pass. The others take turns, 256 in a pass. The errors now come after 1.02 to 1.24 s, in three runs on eight cores.

**What failed.** Ranking them by `RecentUse::includes`. Where thousands have never been used, they tie for the 64th place, and all count as recent.

## Hundreds of fresh results

**Showed.** With 400 communicators that summed 1 KiB in turn, a rank that resumed after the others had exited had no verdict on about 300. Their results had filled its socket.

**Fix.** A paused rank lacks only results that were on their way. So only the 64 communicators that a process used last send theirs unasked, and any whose calls were in flight beside theirs (`RecentUse`).

**Test.** `recovery.RecentUse.*`, `faults.a_resumed_rank_gets_its_verdicts_though_it_lacks_dozens_of_results`.

**Cost.** Three stores and one reading of the clock in each call, and the first case under "Still open".

**What failed.** Sending the results of the first 16 verdicts, whichever those were, left one communicator without a verdict in 5 runs of 8.
Then we counted only when calls began. An independent tester showed that with 65 to 130 in flight, all but 64 had no verdict, though all had fitted before. The last try has their results, but did not help.

## Still open

- **400 communicators used in turn** (`faults.a_resumed_rank_gets_the_same_error_among_hundreds_of_fresh_results`) still fail in one run of 4 to 12 on a busy machine. The paused rank or a survivor lacks a verdict.
  We infer that its socket is nearly full even so, and that the survivor meets the case of overloaded cores below. With 120, one run of 60 failed, on cores shared by five jobs.
- **A paused rank that posted over 64 calls which the others waited for in turn** (`faults.a_resumed_rank_gets_dozens_of_results_that_the_others_took_in_turn`). They cannot know that it is so far ahead.
  This is the price of the fix above. We keep that, since the bug that it ended needed only that all ranks use a hundred communicators alike.
- **A paused rank that really lacks hundreds of results,** because all those calls were in flight (`faults.a_resumed_rank_gets_its_verdicts_though_it_lacks_hundreds_of_results`). It must complete them before it can fail the next call. On busy cores, 80 are too many in one run of five, with or without `RecentUse`.
  After the survivors have exited they can only be in its socket, and 400 KB of results do not fit in the usual one.
- **A sudden queue among thousands.** We tried the full silence again. The queue of 1.15 s then evicted nobody, but with 3,000 communicators one loss in three took 2.02 s, and a survivor had no verdict.
- **Overloaded cores.** We ran every watchdog under `SCHED_FIFO`, which is the most that a priority can give. With 28 nodes of 60 communicators on four busy cores, the verdict was still missed in 3 runs of 3.

The last two would need one ballot for all of a process's communicators, which have different members and so different quorums.

We later tried the nearest small thing: all of a process's recoveries took their steps together, every 30 ms, so as to share datagrams. With 28 nodes of 60 communicators on four busy cores, 3 runs of 3 still missed the verdict, as did 3 of 3 with [the backlog](gossip-fills-a-shared-queue.md) alone.
A profile of the watchdogs there is flat: the costliest function has 5% of their time. So we see no cheap saving either. One ballot for all was not built.
