# The scripts, checked from outside

Whoever played [the check](independent-check-4.md) had written none of the code. **No result was wrong, and none of 703 jobs broke a promise.** The soak passed.
[The whole check on the final code](#the-whole-check-at-d1c60efa) had no wrong result either, and one late error in 1,479 jobs.
Six of 254 cases of earlier bugs fail: one eviction that was known, and five of speed or waiting. One of those five is a step back from 90f3ae10.

| | Commit | Seed | Jobs | Faults | Results | Flagged | Lies caught |
|---|---|--:|--:|--:|--:|--:|--:|
| a trial of the added jobs | dd2af8ce | 32000000 | 4 | 6 | 161,636 | 0 | 2 of 2 |
| quick | dd2af8ce | 32100000 | 230 | 453 | 2,299,123 | 0 | 15 of 15 |
| mostly the new calls | 61ee0712 | 32201000 | 34 | 119 | 3,034,879 | 0 | |
| a trial of the time limit | 6fa9e183 | 32300000 | 5 | 2 | 3,084 | 0 | |
| 28% of full, with all of its 204 kinds | 6fa9e183 | 32400000 | 430 | 797 | 5,630,060 | 0 | 15 of 15 |

Each had eight cores, or four in the third row, of a machine with 32 whose load was 70 to 220. In 34 of 1,093 failed communicators, a success stood beside an error in doubt.
The trial of the time limit cut one more job short, as it was meant to, and that was not judged.

## What was changed in the check

No limit was loosened, and no kind of job was dropped. Short calls, the agreement and halos have no other way than scripts, so the old jobs play them as they stand.
The engine still sums long vectors, and every old special path was seen in use. The counter of halo bundles now counts crates.

| Added | What it does | Jobs in the last row | Evidence |
|---|---|--:|---|
| Short calls alone | Sums of 8 bytes to 4 KiB, and halos, on 3 to 9 nodes. Half of the jobs have an MTU of 9,000 | 11 | none: there is no counter |
| The new calls | All-to-alls, gathers and scatters with equal and unequal blocks of up to 150 kB, a quarter of them in place; bounded halos, whose spare room must stay as it was; sums of terms; integers of 8 and 16 bits | 14 | crates, before 29 of 29 rounds of faults |
| Checkpoints in memory | A save of up to 1 MiB after every step or every fifth, and a restore on each new communicator | 9 | 6,419 saves and 28 restores |
| `LATECOMER_SCRIPTS=long` | Old jobs with that setting, over TCP and libfabric | 21 | none |
| `LATECOMER_SCRIPTS=late` | One node is always 30 ms late | 3 | its counter, 7 of 7 |

A sum of terms takes a hard column whose sum is known from fractions. It is dealt out unevenly, beside random terms that a neighbour cancels.
A restore must give all ranks one checkpoint, byte for byte, that is no older than any save that succeeded anywhere, and each part to one rank. Only two faults in a row may lose it, and none did.
Two new planted lies show that the judge sees a changed byte of an all-to-all, and a forgotten checkpoint.

The copy also has the two mends that [earlier](independent-check-11.md#the-two-jobs) [checks](independent-check-12.md#the-lie-that-was-never-told) made to the driver and to a lie.
A new dealer plays the full check on several shards for a given time: first one job of each kind, then all in proportion. A job has as many cores as before.

## The soak

30 minutes at dd2af8ce had no error in 14,912 successes, with links at least 97% full. It had 64 ranks on only two cores, and got two thirds of their time.

## The cases of earlier bugs

They were played at dd2af8ce, four at a time on six cores, with a limit of 300 s each. 245 pass, among them all that show a wrong value or a loss.

| Case | What happened | Reading |
|---|---|---|
| A queue of the job's own bytes | At 2 Mbit/s a healthy node was evicted after 1.31 s | An open bug that was listed |
| The watchdog interrupts every rank | 11 wake-ups a second | It failed before too, but was not listed |
| Two lost hosts wait for their spares | 16.7 s, with a rejoin's limit of 20 s | [Mended](machines-that-stall.md) only for a job with a checkpoint in memory, which the case lacks. The manual says so |
| A halo is slower than MPI's | 2.2 times at 16 KiB, where the case allows under 2, and 3.4 to 4.5 times for unknown sizes of 1 to 16 KiB | A missed goal |
| Containers that share cores | 10.7 ms against 0.67 | Not mended. It passed beside other cases, but only because MPI then used more processor time. By itself it failed |
| Idle communicators slow every call | 423 us beside 500, and 13.5 beside 5 | **New, and not the communicators' fault:** see below |

The times are rough. All six now have their line among [the open bugs](../tests/open-bugs.md). Only the first has a marked test, since the others would judge speed or need a long wait.

**Unbound ranks flip between two speeds.** Four ranks on two nodes and four cores, with `--bind none`, took either 12 to 25 us for an 8-byte sum or mostly about 220, for whole rounds or jobs.
That happened beside 5 idle communicators as well as beside 500. Bound ranks took 13 to 42 us in all of 80 rounds. In four turns, 90f3ae10 took 23 to 73 us, and 6fa9e183 took 15 to 27 in three jobs and 221 in one.
We guess that the kernel puts two ranks on one core, where each spins while the other should run. That was not traced.

Two of the passes took a second try, for reasons of our own. PyTorch's features outlasted our limit, and passed by themselves: 82 are right, and 7 work on neither back end. The manual's recording of LAMMPS lacked its data file at first.
Three cases gave no verdict. The rare eviction behind a queue of 1 s had not shown when our limit ended it. The replay of real machines' stalls needs 16 cores, and another case a build of 0.1.0.

## What the documents promise

[The list of promises](../tests/promises.md) had the new calls' results already. It gained five promises, of checkpoints, bounded halos and local completion, and four cases in which all must hold.
No scenario of `tests/faults` plays long calls from scripts, or a node that steps out. Nothing tests how long a late reader of crates may delay its neighbours.

## The whole check at d1c60efa

That is the last change to the library. Seed 33000000 played all of the full check in four shards, on an otherwise idle machine of 32 cores: 1,479 jobs, 2,836 faults and 19 million results. **None was wrong,** and all 15 lies were caught.

**One job broke a promise, and did so again in five replays of five:** `chaos+small-33001001`. A rank is killed on node 0, and 1.16 s later node 1 is cut off. Node 1's errors come 2.8 s after the kill.
That is the open bug of a node that is cut off before it has heard of the first fault. But here nobody had noticed the death, which took 1.42 s of silence. Of 22 other kills that we looked at, three were also noticed only so.
We did not trace why the end of a process is sometimes missed. A lone silence was reported after 0.75 s at 90f3ae10, so the window for this bug has probably doubled.

**The replay of real machines' stalls** passed twice on 32 cores, with 1,024 ranks. **On 16 cores it failed four runs of four,** and one at dd2af8ce: one node was lost whose stalls were all under 1.3 s. No sum was wrong.
There each node has twice as many stalls, and one has 1.2 s just after the first shrink. So [the stall's inherited age](bugs/stalled-node-blamed-for-a-rack.md#what-is-left) is our suspect. It was not traced.

## Not covered

Checkpoints on splits or with replaced machines, parts of over 1 MiB, and mismatches in the new calls.
The 128 jobs that [an earlier check](independent-check-11.md) added, for rails, splices and other mechanisms. Verbs, several machines, and jobs of over 28 ranks. The MPI shim, PyTorch and `--hosts` were played only by the cases. We did not review the changed tests.
