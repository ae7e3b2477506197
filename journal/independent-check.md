# The independent check

**Decision.** The promises are checked from outside, through the public API, by a reviewer who has not written the code. The check is repeated after the last fixes before a release.

A reviewer who had not seen the implementation listed the promises from the requirements and our
documents, and tested them through the public API ([the list](../tests/promises.md)). The code
was opened only to explain a failure already in hand. Everything ran on one 32-core virtual machine
(AMD EPYC, AVX-512), which other work kept at a load of 20 to 250.

**In short:** in about 5,000 faults there was no wrong result, no certain error beside a success, and
no hang. Thirty minutes without a false alarm on starved cores [took a change of design](#starved-cores). A
[repeat](#the-repeat-by-a-second-reviewer) had one violation, which was the checker's.
[The last check](#the-last-check-by-a-third-reviewer) had one that was the library's. [After its fixes](#after-the-last-fixes-by-a-fourth-reviewer)
the checker found none, but **promise 4 keeps a narrow gap.**

## How, and why
- **Terms are a rank's weight times an element's factor,** both of 26 bits. The exact sum is then one
  integer product, so Python derives it for 8,192 ranks with none of our arithmetic, and plain
  addition still gets it wrong.
- **A ring of recent calls, each with a digest of all before it,** rather than a full log, which at
  8,192 ranks would pass 50 MB in 70 steps. 512 ranks with a shrink wrote 4.2 KB each, and were
  checked in 0.7 s. The price: order and timing are checked only on the calls still in the ring.
- **Ranks signal themselves** microseconds after entering a start-up, split, shrink or shutdown.
  Findings 2 and 3 showed only this way.
- **The deadline counts from the first lasting fault,** as the requirements have it. `docs/guarantees.md`
  lets a second fault restart it; no trial needed that.

## Findings
| | What | Fix |
|---|---|---|
| 1 | A shrunk communicator that failed before its first call gave `sequence` 0 | b7e59a0 |
| 2 | A node paused on entering `lc_comm_shrink` missed the verdict, blamed an innocent rank, and could be `in_doubt` | f1f12f7: keep a verdict that comes early |
| 3 | A failing `lc_comm_free` returned up to 2.65 s after the fault: it lingered after the error | f1f12f7 |
| 4 | False alarms on starved cores | c74f46c: ranks stand in for a starved neighbour |
| 5 | Once, freeing a failed communicator took 2.001 s (80 MiB vectors, load 228); the engine drains for 0.5 s before the linger | e523b05 shortened the linger. The drain remains |

Four trials also missed a limit, by up to 6.5 s, while the machine itself froze. In three, which ran
at the same moment, there was memory pressure and the test's own code stood still for 7 to 9 s. In
the fourth its `nft` command took 1.8 s. We blame the machine, but the checker excuses none of this:
it only reports the longest stall beside a failure.

Within the contract, but poor: when one node was cut from half of 48, successive verdicts blamed two
healthy neighbours before that node.

## A thousand faults
`tests/faults/drive.py --seed 10001 --faults 1000`: 983 jobs of 1 to 48 nodes and 1,135 faults, run
three times as the code changed. Times are from the fault, or the call's start if later, to the error
on each rank that was not itself paused. [The last run, by scenario](../benchmarks/results/faults-1000.jsonl).

| Commit | Violations | Successes | Errors | p50 | p90 | p99 | Max | `in_doubt` | beside a success |
|---|---|---|---|---|---|---|---|---|---|
| c373aa0 | 2, the checker's own (below) | 19.8 M | 9,677 | 0.71 s | 1.09 s | 1.61 s | 1.67 s | 304 | 87 |
| f59b53b | 1 (finding 5) | 18.6 M | 9,574 | 0.72 s | 1.09 s | 1.63 s | 1.75 s | 203 | 50 |
| 33acb74 | none | 16.5 M | 9,517 | 0.72 s | 1.10 s | 1.62 s | 1.69 s | 185 | 48 |

Counts are of ranks. Every rank in doubt lacked a quorum. Also clean: 115 faults under ASan with
UBSan, and 42 under TSan.

## Starved cores
`tests/faults/soak.py`: 32 ranks to a core, each with a thread that spins, and bulk TCP on 100 Mbit/s
links. We had no cores to ourselves, so the real crowding was worse. The first attempts, on two cores and
as root unless stated ([raw](../benchmarks/results/soak-attempts.jsonl), without the 42 s run):

| Code | Planned | Outcome |
|---|---|---|
| as first written | 2 min, 42 s, 72 s | alarm at 12 s; none; alarm at about 20 s |
| 183deee: fewer wake-ups | 4 min | alarm at about 75 s |
| c373aa0: heartbeats in lanes, nice -20 | 30 min | alarm at 397 s |
| 9505e4f (a) | 30 min | alarm at about 35 s |
| 9505e4f, one core (b) | 30 min | did not get through start-up in its 10 s |
| 9505e4f with the fix of 344a30f (a) | 30 min | **alarm at 1,288 s**; the job had 66% of its cores, links 85% full |
| e523b05, one core, 4 nodes, 50 Mbit/s, no `CAP_SYS_NICE` (c) | 15 min | **none**; 93% of the core, links 97% full |
| 92b74cd (b) | 30 min | alarm at about 605 s (collective 256), from another node; the job had 63% of its cores at a load of 150, and a thread of the test itself stalled for 2.05 s; freeing took up to 4.2 s |

(b) The cross traffic was given priority, because it had filled only half to two thirds of the links.
It then takes about half a core from the ranks. (c) The job's session had a larger scheduler weight
(autogroup nice -10), to keep other work off its cores. (a) Both.

Sampling `/proc` showed two causes. First, the control thread of a node's lowest rank used half its
fair share of the core, and waited in the run queue 55% of the time (see
[the detector](failure-detector.md)). Second, **priority inversion**: it slept for over 0.57 s on a
mutex, which the engine takes to report each stalled link. No priority helps there. Since 344a30f
those reports pass through a lock-free mailbox; `watch`, `leave` and `raise` still take the mutex.

The sampler saw nothing at 1,288 s, so that alarm's cause is unknown. It came from within a node, as did
two of the four earlier ones that name an accuser.
After three of the alarms,
freeing the failed communicator took over 2 s, and at worst 4.2 s.

**Then on two cores of their own,** two runs at a time, while the machine's other cores were at a load of 100 to
3,600. The workload and limits were the same; `--unprivileged` takes `CAP_SYS_NICE` from the job. These runs were
made by the author of the fix, which [the detector's journal](failure-detector.md#starved-cores) explains.

| Code | Privileged | Planned | Outcome |
|---|---|---|---|
| aa7f244 | yes | 3 min | none |
| aa7f244 | no | 3 min, 78 s | alarms at about 71 s and within 18 s |
| aa7f244, with short time slices set from outside | no | 1 min, twice | alarms at 11 s and 15 s |
| the first stand-ins | no | 30 min, twice | alarms at about 326 and 344 s |
| the same, with logging and short slices | no | 3 min, twice | none |
| cheap questions to the kernel, with logging | no | 30 min, twice | alarms at about 83 s and 45 s; the log's lock was blocking control threads |
| c74f46c | no | 30 min, twice | **none in either.** Control threads waited over 0.75 s for a core 581 and 460 times; the least busy link was 78 and 81% full, and queues dropped 15,600 packets |
| d3a6cce, with the bypass | one yes, one no | 30 min each | **none in either.** They completed a fifth fewer calls, and the least busy link was 73 and 55% full; we have not traced why |

The deputy (4687b43) and the patience on busy links came later, and have not had a whole soak.

## Where the test was wrong
Each was replaced by one meant to be as strict. No limit or seed was changed.
- The driver never told a job to stop if a rank had died just as `lc_init` returned elsewhere, and
  called the survivors' steady progress a hang.
- The checker took a rank to have given up on a quorum when it freed the communicator. The documents
  mean when its error returns (183deee).
- The check of mode 0600 caught a memfd between its creation and its `fchmod`, while it was still
  empty. It now judges every one that has a size (92e491a).
- Histories were timed by the wall clock. Two trials under ASan had calls 7 to 8 s late at the same
  instant, in a run that took 39 s by that clock and 30.8 s by the steady one: the virtual machine had
  been suspended. On one machine they now use the steady clock (1b7b0fe).

## The repeat, by a second reviewer
This reviewer wrote neither the library nor the tests. Each run was made once, on 16 cores of the
shared machine, six jobs at a time. After 92b74cd, one heuristic of the grid schedule changed
(9106ba9), so the second run has that, with other seeds.

| Library | `drive.py` | Jobs | Faults | Violations | Successes | Errors | p50 | p99 | Max | `in_doubt` | beside a success |
|---|---|---|---|---|---|---|---|---|---|---|---|
| [92b74cd](../benchmarks/results/faults-400.jsonl) | `--seed 20001 --faults 400` | 403 | 455 | **1** | 7.5 M | 3,100 | 0.85 s | 1.63 s | 1.75 s | 77 | 26 |
| 4300394 | `--seed 21001 --faults 150` | 149 | 170 | none | 5.3 M | 1,402 | 0.76 s | 1.61 s | 1.63 s | 22 | 3 |

There was no wrong result, late error, false alarm or hang. **The violation** is of `verdict_arrives`,
in `during_start_up` with seed 20128, and the machine had not stalled. Node 0 of two was paused for 4 s
in `lc_init`. Node 1, with no quorum, failed there, in doubt, and exited. Resumed, node 0 got through
`lc_init`, and had the same complaint as a certain error within 30 ms, but without `agreed`. The
guarantees allow that once others have given up. The checker seems to be at fault: it does not count
ranks that gave up inside `lc_init`. It was [replaced later](#changes-since-the-repeat).

| Changed test | Was the old one wrong? | Is the new one strict enough? |
|---|---|---|
| The driver's stop (80167b5) | Yes | Yes. Stopping takes a collective, so a real hang still shows |
| Giving up (183deee) | Yes | On one machine. **With `--allowance`, no:** a paused rank's own error counts as somebody's giving up, and excuses its missing verdict. A doctored history is rejected at 0 and passes at 0.05 |
| Mode 0600 (92e491a) | Yes | Yes. The mode is set before the size. That commit also skips the check of `cause` where there was no fault, but `no_false_alarm` fails there anyway |
| The steady clock (1b7b0fe) | Yes, by the figures above; nobody ran in the time that it leaves out | **It was not:** traps were still armed on the wall clock, and all fired at once, not inside the phase. Fixed in 4300394, with a test that failed before. The third reviewer read that fix |
| Simulator, stalled paths (a498ed4) | It lacked the new promise | Yes. It only forbids more errors |
| Simulator, three rules (6641240) | Yes, too loose | All three are stricter. One older gap remains: it times every cut from when it first holds up data, though the guarantees allow that only if all nodes stay in touch. `tests/faults` times it from the cut |
| The pacer's 200 ticks, now 500 (94ce5f8) | Not for its own code: the limit was raised after aaf2c2a changed the behaviour | Yes. 200 needed a resumed sender to burst past the window, which nothing promises. 100 pieces at 5 ticks each leave almost no slack, and the counts and the others' one wait are unchanged |

**The list of promises** lacked the stall of 1.3 s on one path, and the cut that holds up no data.
`tests/faults` accepts an error after any cut of 0.4 s, so only simulated tests enforce these, as the
list now says. As a spot check, 60 `single_link` jobs of 3 to 9 nodes (seeds from 30001, at 92b74cd)
had their cut set to 1.2 s, which took 1.23 to 1.39 s with the commands. None had an error.

## Changes since the repeat
Made by the author of the stand-ins, and read by the third reviewer (below).

| Test | What was wrong | Now |
|---|---|---|
| `verdict_arrives` in start-up (a2867cf) | It did not count ranks that gave up inside `lc_init` (seed 20128) | They count if they said that they reached no quorum, and did so first. A rank that gives up there without doubt never acknowledged the barrier, so nobody else gets through |
| The same with `--allowance` (a2867cf) | A paused rank's own error excused it | The allowance goes only to ranks that need no excuse themselves. At 0 the rule is unchanged |
| The simulator's deadline (ffaeda5) | It timed every cut from when it held up data | A cut that leaves no chain of two-way links counts from its start. The protocol passed unchanged |
| Planted bugs (c74f46c) | Three no longer matched the source | The same three in the new words, and two more for stand-ins |
| `ProcessState`, a new unit test (aab00c1) | It failed under ThreadSanitizer, whose extra thread could take the stop just after a resumption | Its child has one thread. The code says that such a stop shows only when the main or control thread next runs |

New scenarios, which CI plays apart so that the others keep their seeds: `during_create` and `over_libfabric` (40
faults, no violation, slowest error 1.66 s), and `bypassed_link` (36 faults, none, 1.72 s). Reading the bypass found one
fault: it watched parcels that it had not kept for 2 s, whatever the timeout (e2821c8).

## The last check, by a third reviewer
This reviewer wrote none of the library, but read its newest parts to aim at them: packing, the bypass and the stand-ins.
Each run was made once, at 2b30f06, on 14 cores of the shared machine, ten jobs at a time. Times are as above.

| `drive.py` | Jobs | Faults | Violations | Successes | Errors | p50 | p90 | p99 | Max | `in_doubt` | beside a success |
|---|---|---|---|---|---|---|---|---|---|---|---|
| [`--seed 410001 --faults 1000`](../benchmarks/results/faults-1000-again.jsonl) | 1,000 | 1,140 | **1** | 21.0 M | 7,552 | 0.75 s | 1.12 s | 1.63 s | 1.75 s | 148 | 59 |
| [`--seed 420001 --faults 350`](../benchmarks/results/faults-slow-links.jsonl), slow links, `during_create`, `over_libfabric` | 216 | 372 | none | 4.7 M | 1,227 | 0.72 s | 1.13 s | 1.68 s | **1.96 s** | 23 | 11 |

There was no wrong result, late error, false alarm or hang. `odd_values.py` also had 1,000 calls right to the bit, through 43 stalls.
The 1.96 s came from a one-way cut between two of three nodes, whose only relay was paused 0.34 s later.

**The violation was the library's, and ed9efb7 has since fixed it** (`resumed_after_the_rest_left`, seed 410984). Node 0 of two, a quorum by itself, was
paused for 6 s. Node 1 had contributed to call 115, got its error after 1.63 s, in doubt, and exited. Resumed, rank 1 only
then started 115, and node 0 completed it within 0.5 ms with the right sum. Call 116 failed. The invariant of agreement allows this, but
promise 4 does not: the survivors had been given an error. We infer that the node acknowledges before its control thread has
read the alarm. Aimed at, it showed in 16 of 100 jobs of two nodes and 24 of 100 of three, and in none of 200 where the running side had a
quorum. `drive.py --only paused_quorum --faults 50` plays it. A node that has been stopped now holds its acknowledgements until that
thread has caught up.

**Before the last fixes** (3ce5834 to 2e1b5b4):

| What | Faults | Violations | Slowest error |
|---|---|---|---|
| The new `slow_` scenarios, and faults during recovery | 219 | none | 1.76 s |
| Those on slow links, with the library under ASan and UBSan | 51 | none | 1.61 s |
| The usual scenarios, with packing and the bypass forced on | 375 | 4, in 3 jobs: the shell that started the run ended, and the ranks then paused got SIGHUP | 1.69 s |
| The same build, up to 30 nodes and 10 stalled paths | 413 | none | 1.65 s |
| 30 to 32 spinning ranks on one core, mostly unprivileged | 110 | none | **1.91 s,** after a cut |
| One path cut for 150 s, on slow links | 1 | none, and no error; two nodes used about 150 MiB more | |

**The list of promises,** read against the documents, had two with no test from outside. The client's vectors span 41 binades, so **no fault test had ever
packed one**; `--binades 3` does, and `bypassed_link` now uses it. And the checker now takes an error after one path's stall of under 1.3 s
for a false alarm. Both have had a second reader (below).

| Changed test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The traps' clock (4300394) | Yes, every trap fired at once | Stricter |
| Many machines' clocks (514fea3) | Yes. In that run, right *sums* returned on the same machine up to 46 ms before a contributor began, which only clocks can explain. Later runs measured them 160 to 290 ms apart | Stricter: 3 to 6 ms allowed, not 50. The old record still fails. A destroyed machine leaves no readings, so its end is timed by its own uncorrected clock |
| Giving up (a2867cf) | Yes | Stricter with an allowance. The new excuse in start-up is one that the guarantees make |
| The simulator's cuts (ffaeda5), planted bugs (c74f46c) | Too loose; out of date | Stricter. The old seeds deal the same faults |
| `ProcessState` (aab00c1) | **No.** It found a real delay, in a process with a third thread that is stopped just after resuming | Weaker in that case, which is now described and not tested. It can delay an error by one wait for a core |
| Seeds of `faults.on_request` (42a8752) | They moved as a scenario joined | Yes. The old ones still pass |
| The bypass's wait of 200 ms, raised to 210 | Yes: an answer can be 3 ms on its last hop. Of 300 seeds, 69 fail at 200 and none at 203 | It was 7 ms too loose, and is now 203 |
| Descriptors left by communicators (2b30f06) | Yes, it counted the watchdog's status files | Yes. Those have a bound of their own |

## After the last fixes, by a fourth reviewer
This reviewer wrote none of the library. Each run was made once, at 80099da, on 10 cores of the shared machine, about 13 jobs at a time.

| `drive.py` | Jobs | Faults | Violations | Errors | p50 | Max | `in_doubt` | beside a success |
|---|---|---|---|---|---|---|---|---|
| [`--seed 610001 --faults 550`](../benchmarks/results/faults-600-last.jsonl) | 542 | 625 | none | 4,530 | 0.77 s | 1.74 s | 137 | 23 |
| `--seed 620001 --faults 100`, `paused_quorum` | 100 | 100 | none | 400 | 1.60 s | 1.68 s | 200 | 0 |
| `--seed 630001 --faults 100`, the seven `slow_` scenarios | 51 | 100 | none | 239 | 0.58 s | 1.58 s | 0 | 0 |
| `--seed 640001 --faults 100`, `paused_quorum` altered to pause two nodes of three | 100 | 100 | none | 600 | 1.60 s | 1.72 s | 200 | **6** |

The 23 all followed cuts, and the successes came before the errors: that is the impossible corner.

**The first fix alone (ed9efb7) did not keep promise 4, although the checker passed it.** In 32 of 100 `paused_quorum` jobs (seeds from 520001), both
resumed ranks succeeded, with the right sum, at a call for which the survivors had already had an error in doubt. That was not the corner: nothing was
lost, and the resumed had read that the others gave up. The verdict took the highest vote. With the lowest, it was 0 of 42 on the same seeds, and
[80099da does that](recovery.md#a-paused-quorum). In one more job a rank had succeeded just before it stopped, which is the corner. Two other runs at
ed9efb7 were stopped when that fix came, after 220 and 39 jobs without a violation.

**What is left.** In 3 of the 100 jobs of three nodes (640008, 640052, 640084), the resumed ranks still succeeded after the survivors' error, which was in
doubt. The sums were right, but by the letter of promise 4 they were due the error. Each time the last rank had started under 1 ms before the pause. That fits
a witness stopped between voting and sending its vote, but the histories do not show votes. The checker objects only if a resumed rank succeeds
at a call that it began after the pause, so **it passes both this and the 32 above.** Only a unit test guards the lowest vote.

| Changed test | Is it as strict? |
|---|---|
| The bypass's wait of 203 ms | Stricter than 210, and exact: 200 ms of belief and a last hop of at most 3 |
| One path's stall of under 1.3 s | Stricter. It only takes away an excuse, and only where the stall is the communicator's one fault |
| `--binades 3` in `bypassed_link` | The checks are the same, but **it is a swap, not an addition.** CI's real processes now relay packed vectors instead of ones that cannot be packed. Those are left to a third of the `slow_` jobs, which CI does not play |

## Slow paths and full queues, by a fifth reviewer
This reviewer wrote none of the library. All runs were at 4da78cc, on 24 shared cores with a load average of 50 to 150. **No result was wrong or out of order,**
and every killed, paused or cut-off node was reported within 1.85 s.

| `drive.py` | Jobs | Faults | Jobs with violations | Slowest error |
|---|---|---|---|---|
| `--seed 750001 --faults 600` | 602 | 685 | none | 1.67 s |
| `--seed 760001 --faults 100`, the older scenarios on request | 65 | 106 | none | 1.72 s |
| Seeds from 770001, 771001 and 772001, `cold_*`: 8 to 64 nodes, paths that take 1 to 3 s | 107 | 131 | **2** (1 and 2 below) | 1.66 s; 35 s for a lone link |
| `--seed 777001`, `cold_uneven_start` | 24 | 0 | **6** (1) | |
| `--seed 780001 --faults 70`, `jammed_*` with a stalled path | 42 | 70 | **5** (four of 3, one of 4) | 1.84 s after a loss |
| `--seed 782001`, `jammed_loss_alone` | 12 | 12 | **6** (3) | 1.80 s |

1. **A false alarm as `lc_init` returns.** The ring's paths need not be open by then. The first commit cuts a neighbour's allowance to 0.75 s, but the silence before it still counts.
   With all paths equally slow that failed one job (771069), and with one path of the ring 2 or 6 s slower, 6 of 19.
2. **An unused link's cut took 35 s to report, not 17** (771018, and 7 of 8 replays). A parcel that is not kept stops the bypass from vouching for 2 s, but the stall is first looked at after 15.
   With `path_setup` added to that time, in a copy of the library, 8 of 8 replays passed.
3. **Behind full queues the ballot runs out of time.** With 100 ms of queue at both ends of 20 Mbit/s links, survivors that reach a quorum get their error on time, but no verdict, and cannot shrink. It needs no stalled
   path. Once, at 50 Mbit/s with one link cut, such ranks were also `in_doubt` (780006).
4. **"Any time" can be minutes.** In 780015 no call returned for a minute, which the test takes for a hang. Replayed with more patience, sums of 1 MiB took up to 150 s, the cut link gave an error after 240 s, and the survivors finished.

The `jammed_` jobs at first had the usual minute to end. That run was stopped after 21 jobs: three were still calling at the limit, and one showed finding 3. They now get a minute from the last call that started or returned, which is read below.

A shrink that leaves two wide gaps, of which nothing is promised, blamed a healthy node in 2 of 10 jobs of 64 nodes. The checker excuses a missing verdict while a new communicator's paths open, and just after
`lc_init` a late error. None of 93 jobs needed that, nor did 20 more that lost a node in their first 0.3 s.

| Test | Second reading |
|---|---|
| `faults.paused_quorum` | **It misses both bugs that it followed.** Without `await_reading`, it passed 120 jobs, although 72 errors in 100 of them stood beside a success. The library as it is gave none in 20 |
| `faults.bypassed_wide_link` | Its jobs outlast their cuts, so it restores what was lost. Without root it exits with 77, which ctest is not told is a skip. It would accept an error in place of a bypass |
| The bypass's `Mesh` | As strict. Without a delay, only a stalled flight is ever 50 ms old, so the new condition changes nothing for the older tests |
| The supervisor's two new tests | They fail with no allowance, an endless one, a patient line or a wrong seam. No unit test fails if partners that were already heard, or ranks of the same node, get the allowance too |

**Finding 3** is [partly fixed](recovery.md#behind-full-queues), and the rest is now a stated limit.

**This reviewer's own changes to the tests (4da78cc to 6e5afe7), read by a developer who had no part in them.** Every older scenario is exactly as strict: 2,400 plans of them
are the same before and after, and with the defaults each new term drops out. The new scenarios excuse somewhat more than the guarantees do, though never a wrong value or order,
a false alarm, or a late error for a lost node once paths are open.

| Change | Does it excuse only what is documented? |
|---|---|
| `lone_link_s` of 15 in `cold_*` | **No.** It is granted to every lone link, but the guarantees grant it to idle ones. A busy link's cut could take 17 s unnoticed |
| `lone_link_s` without end in `jammed_*` | **No.** That is right while data goes round, which a history does not show. If none does, 2 s are due, and only a hang would be caught |
| `opening_s`, for the deadline | Yes: only in the world communicator, and for the 1 to 3 s that paths really take, not the 15 allowed |
| `opening_s`, for the verdict and doubt | Nearly. It also covers the first seconds of a communicator whose paths were all open already |
| A minute without progress in `jammed_*` | Yes, and stricter than "any time". It looks once a minute, so a gap of up to two can pass; a job that kept calling and never ended would hang the test, not fail it |

## After those fixes, by a sixth reviewer
This reviewer wrote none of the library and changed no test. Each run was made once, at 397fc28, on 26 shared cores with a load average of 20 to 90.
**No result was wrong or out of order, no error was late, and nothing hung. Six jobs had false alarms, which the guarantees do not allow.**

| `drive.py` | Jobs | Faults | Jobs with violations | Successes | Errors | Slowest error | `in_doubt` | beside a success |
|---|---|---|---|---|---|---|---|---|
| [`--seed 810001 --faults 700`](../benchmarks/results/faults-700-final.jsonl) | 693 | 795 | none | 13.6 M | 5,889 | 1.67 s | 178 | 33 |
| `--seed 820001 --faults 110`, the older scenarios on request and `slow_*` | 71 | 117 | none | 0.18 M | 282 | 1.66 s | 21 | 3 |
| [`--seed 830001 --faults 90`, `cold_*`](../benchmarks/results/faults-cold-paths.jsonl) | 107 | 100 | **6** | 4.9 M | 10,112 | 1.65 s; 15.2 s for a lone link | 149 | 22 |
| `--seed 840001 --faults 72`, `jammed_*` | 48 | 72 | none | 0.07 M | 456 | 1.68 s | 15 | 9 |

`odd_values.py --seed 850001` had 1,000 calls right to the bit, through 33 stalls. The clean `jammed_` jobs do not lift the limit on a verdict's delay.

**Shortcuts use up a path's allowance.** In 5 of 11 `cold_loss_in_reversed_order` jobs (830005, 830045, 830065, 830075, 830105), a shrink with one gap was followed by
verdicts against healthy nodes, each a witness of an earlier communicator, after a stall of 1.45 to 1.55 s. A copy of the library that logged its sends failed 830005 too, and showed why.
For over 15 s the accuser had sent that witness only express datagrams. `Engine::send` counts those as use of the path, so the allowance had run out. But nothing answers them,
and the lab opens each direction apart, so the first connection still had to wait for the way back. With express parcels left out of `note_sent`, in that copy,
the five seeds passed, as did 830015. That is a diagnosis: each was played once, and the failures depend on timing.

**One false alarm is not explained.** In 1 of 11 `cold_uneven_start` jobs (830012), which have no fault, the first call failed in the same way: a witness was blamed after a stall of 1.45 s.
The accuser had spent 17 s in `lc_init`, which would fit the same cause. But it did not recur in two replays with logging, nor in seven jobs with 3 to 16 s of compute before each batch.
Six of those seven were too slow to end within the driver's minute.

**The list of promises** covers the four promises and all eight details. Besides the gaps that it names, no scenario plays a connection whose data is dropped while heartbeats pass,
a connection that has ended and is needed again, or the advice to set `LATECOMER_TIMEOUT` to 25 times the delay.

## After any stall got the allowance, by a seventh reviewer
This reviewer wrote none of the library and changed no test. Each run was made once, at f3eee27, on 28 cores with a load average of up to 95.
The promises are the four and the eight details, as above. One is weaker now: with `LATECOMER_PATH_SETUP`, any cut that leaves all nodes in touch may be reported that much later.
**No result was wrong or out of order, no alarm was false, and nothing hung. Every killed, paused or cut-off node and every split was reported within 1.74 s.**

| `drive.py` | Jobs | Faults | Jobs with violations | Successes | Errors | Slowest error | `in_doubt` | beside a success |
|---|---|---|---|---|---|---|---|---|
| The six seeds that failed above | 6 | 5 | none | 1.6 M | 1,964 | 1.11 s | 0 | 0 |
| `--seed 930001 --faults 90`, `cold_*` | 108 | 101 | none | 5.2 M | 8,008 | 1.65 s; 16.69 s for a lone link | 122 | 11 |
| `--seed 910001 --faults 400` | 393 | 455 | none | 19.2 M | 3,145 | 1.73 s | 130 | 15 |
| `--seed 920001 --faults 50`, the older scenarios on request and `slow_*` | 33 | 55 | none | 0.16 M | 125 | 1.65 s | 8 | 1 |

There was no time for `jammed_*`. No scenario stalls a busy path for seconds and demands that no error follows, so these were played by a script that is not kept, with the same checker.

| With an allowance of 15 s, unless stated | Jobs | Outcome |
|---|---|---|
| Small calls on 3 to 6 nodes; a link of node 0 stalls for 3 to 13 s | 12 | No error |
| The same, cut for good | 6 | Errors within 16.59 s |
| The same, cut for 4 to 5 s, with `1ms` | 6 | Errors within 1.66 s |
| Those three with vectors of 2 MiB and any link | 24 | No error even with `1ms`, so they say nothing of the allowance. The data presumably went round |
| Each ordinary scenario twice, seeds from 943001 | 72 | Errors within 1.62 s. **The checker objected to one job** |

In that job (`large_job_cut`, 943029), one node of 42 lost its links to 21 others for 2.4 s. No rank got an error: the call succeeded everywhere, with the right result, after 2.6 to 3.4 s.
The guarantees now allow that, since all nodes stayed in touch, but the checker grants the allowance only to a single link. So above 256 nodes, by default, **a node that loses half its links may be reported after 17 s, not 2.**

**`stall_ages_test.cpp` is as strict as `path_openings_test.cpp`,** whose class is gone. It checks growth, expiry and separate paths, and failed for each of seven faults put into the class.
But the old test also checked the end of the allowance. That comparison is now in `Engine::on_stalled`, outside the test: only `cold_*` jobs, played on request, would notice if it were wrong.
From reading the code, not played: stalls of one path whose reports are at most 1 s apart share one allowance, and an engine that is stopped for over 1 s starts a new one.

## After the withdrawal and the quicker roll call, by an eighth reviewer
This reviewer wrote none of the library. Each run was made once, at b5752ac, on 28 cores with a load average of up to 150.
**In 1,504 jobs with 1,918 faults no result was wrong or out of order, no healthy rank was blamed, no alarm was false, and nothing hung. Four jobs failed.**

| `drive.py` | First seed | Jobs | Faults | Failed | Slowest error |
|---|---|---|---|---|---|
| [The ordinary scenarios](../benchmarks/results/faults-600-roll-call.jsonl) | 1100001 | 591 | 680 | none | 1.73 s |
| `false_accusers*` | 1110001 | 200 | 200 | none | 1.66 s |
| `quitter*` | 1120001, 1125001 | 184 | 250 | **2** (1 below) | 1.66 s |
| `paused_quorum*`, `frozen_quorum*` | 1130001, 1180001 | 180 | 260 | none | 1.65 s |
| `during_create`, `over_libfabric`, `bypassed_*`, `slow_*` | 1140001 | 74 | 127 | **2** (2 and 3) | 2.27 s (3); otherwise 1.94 s |
| `jammed_*`, and five seeds that used to fail | 1150001 | 53 | 77 | none | 1.66 s; 6.95 s for a lone link |
| `cold_*` | 1160001 | 74 | 67 | none | 1.65 s; 16.57 s for a lone link |
| `late_quorum_and_more_losses` | 1190001 | 40 | 101 | none | 0.76 s |
| `whole_job_paused`, `longer_timeout`, `frozen_machine`, `long_pause_of_all` | 1200001, 1210001 | 108 | 156 | none | Within the timeout of resuming |

`odd_values.py --seed 1170001` had 1,000 calls right to the bit, through 28 stalls. `soak.py` ran 30 minutes without an alarm, with links at least 95% full.

1. **Of several quitters, one was blamed only by a later communicator** (1120006, 1120163). Its node's speaker saw it waiting for a core, and excused it. Aimed at, that failed 33 of 40 jobs.
   At c4e5b75, which fixes it, none of 40 failed. Nor did 132 `quitter*` jobs (from 1310001) or 298 ordinary ones (from 1300001).
2. **When a relay was lost, calls stood still with no error** ([since fixed](bypass.md#a-relay-that-is-lost)) (`slow_loss_during_a_stall`, 1140042). A link was cut for 3.3 s, and then its relay, which was reported in 0.72 s. On the communicators
   without it, calls took up to 3.8 s and succeeded. With the link cut for 20 s, they took up to 24 s. What the relay swallowed is sent again a parcel at a time, at gaps that double, while answers through
   other relays hold off the error. That breaks guarantee 6. It failed 17 of 24 replays, 15 of 24 at 2f5c35c, none of 24 without the second cut, and 2 of 24 in a copy that repeats every parcel.
3. **A node of three lost one link, and the other 0.7 s later** (`slow_many_stalls`, 1140074). The survivors were on time. Its own error came 1.56 s after the second cut, which guarantee 6 allows, but 2.27 s
   after the first, from which the checker counts. It failed 9 of 9 replays, and 8 of 9 at 2f5c35c.

**Before that commit.** At 3e9cefa, `quitter_and_a_late_quorum` failed 8 of 8 jobs: ranks that had yet to shrink neither voted nor watched, so nobody got a verdict, or the error took 4.8 s. f7354dd fixed it.
Three of 11 `jammed_` jobs (1004008, 1004010, 1004011) failed in start-up or in freeing when five at a time shared three cores. The test's own thread stood still for 1.4 to 3.9 s in them.

| New test | What it catches |
|---|---|
| `quitter*`, with `nobody_waits` and `the_withdrawn_are_blamed` | At 2f5c35c, 20 of 24 jobs fail and three of those hang. In the other four the quitter had left the job altogether |
| `paused_quorum_awaiting_a_rank`, with `the_resumed_share_the_error` | Both bugs that `paused_quorum` misses: 12 of 20 jobs fail without `await_reading`, 14 of 20 with the highest vote, and none of 20 with neither bug |
| `frozen_quorum_awaiting_a_rank`; `late_quorum_and_more_losses` | At 3e9cefa, 4 of 10 and 7 of 7 fail |
| `blame_is_exact` | Blame for the near side of a split, which `identity` allows. Its first draft was wrong: it objected to three verdicts (1001135, 1001137, 1001169) that came as a cut of under 1 s was healing. It now judges those that come 0.4 s before the end |

One older rule changed, and is stricter: an absent survivor counts as lost from when it withdrew, not from when it exited, and as merely late until then. The older scenarios' plans are the same, seed for seed.

**Second readings.** `frozen_quorum` is sound, and fails 3 of 10 jobs at 3e9cefa. It saw only a call that a *paused* rank began late, so `the_resumed_share_the_error` now covers it too.
`DoesNotVouchForParcelsThatItNeverKept` is as strict: it names the peer that it asks about, and the test beside it shows that the bypass would otherwise vouch.

## After the fix for a lost relay, by a ninth reviewer
This reviewer wrote none of the library or its tests, and changed none. At 736b0c9, on 26 cores with a load average of up to 125.
**In 1,007 jobs with fresh seeds and 1,371 faults, no check failed. Two old seeds still fail the checker's deadline, though not that of guarantee 6.**

| `drive.py` | First seed | Jobs | Faults | Slowest error |
|---|---|---|---|---|
| [The ordinary scenarios](../benchmarks/results/faults-400-lost-relay.jsonl), and more of their kills, pauses and splits | 1400001, 1500001 | 520 | 575 | 1.75 s |
| `slow_loss_during_a_stall`, `slow_relays_fail` | 1410001, 1510001 | 200 | 400 | 1.90 s |
| The other `slow_*`, and `bypassed_*` | 1420001 | 49 | 90 | 1.68 s |
| `jammed_*` | 1430001 | 24 | 36 | 1.63 s |
| `false_accusers*`, `quitter*`, `*quorum*` | 1440001, 1450001, 1460001 | 158 | 213 | 1.65 s |
| `cold_*` | 1470001 | 30 | 28 | 1.61 s; 16.58 s for a lone link |
| `during_create`, `over_libfabric`, `long_pause_of_all` | 1490001 | 26 | 29 | 1.62 s; 3.63 s with a pause of the whole job in it |

`odd_values.py --seed 1480001` had 1,000 calls right to the bit, through 26 stalls. `soak.py` was not run. The list of promises covers the four and the eight details; it now names one more gap.

1. **The standstill of 1140042 is gone, but the seed failed 2 of 24 replays,** by 0.03 and 0.11 s, and 1 of 12 with the link cut for 20 s, by 0.02 s. Each time it was the rank that had been cut off.
   Its calls returned 1.6 to 1.7 s after that, but the checker counts from the link's cut, 0.4 s earlier. The survivors had their errors within 1.26 s of the first cut. So it is the case of 1140074, below.
2. **A link that heals after a long bypass holds up large calls, without an error.** After cuts of 8, 14, 30 and 50 s at 300 Mbit/s, one job each, a call took 2.0, 3.3, 7.8 and 13.5 s; after 20 s, 4.7 to 6.1 s in 16 jobs.
   Meanwhile ranks grew by up to 6 MiB a second, to 348 MiB. That fits the originals piling up, and being sent before anything new. The code bounds the pile at about 1 GiB; that was not played. Results were right,
   and no check objects, since the fault is over. It is now [a stated limit](../docs/guarantees.md#limits).

**Second readings.**

- **`slow_many_stalls` 1140074: the test is wrong.** It failed its one replay, by 0.28 s. The first lasting cut left all nodes in touch, so nobody was "cut off" in the sense of promise 3 until the second. The survivors
  had their error 0.74 s after that, and the lost node 1.58 s. Guarantee 6 counts from the second too. A replacement should restart the clock only there: when the first fault is a kill, a pause or a split,
  promise 3 knows no restart, and the checker is right to be stricter than guarantee 6.
- **`fault_sim` 12056526: the test is wrong.** The job ran for 0.15 s of the cut, and was paused for the rest. No rank can tell that from a harmless cut and a pause of all, for which guarantee 8 forbids an error.
  Three ranks then started the call 2.07 s after the others (a copy that prints the starts shows it), so guarantee 3 forbids an earlier success. No system could pass. But guarantee 6 says only of a pause that it is lasting
  if some rank ran for 2 s of it. It should say so of a cut too, and the checker's `is_seen` should apply to both.
- **`blame_is_exact` is sound, but less strict than the documents.** A margin is needed: they demand exact blame only of a roll call that the lost ranks missed, and healing a cut took up to 0.11 s. In 90 jobs with a cut or pause of
  0.75 to 1.6 s, all 13 inexact verdicts came after the healing had begun. But the margin also skipped 43 that came before it, against 33 that it judged. All 76 were exact. Logging when the healing begins would need no margin.
  Nor does it judge kills. Of 156 aimed at whole nodes, 9 verdicts were not exact. The three that were kept left out only ranks late in the order of killing, which took 3 to 4 ms, and the next communicator blamed just those.
  That fits ranks that answered before they died, which the guarantees allow.

## After checksums, resending and local completion, by a tenth reviewer
This reviewer wrote none of the library. Runs were made from d21f7c1 to 579d822 as the code changed, four to eleven jobs at a time on 4 cores, with the machine at a load of 30 to 75.
**In 877 jobs with 1,478 faults there was no wrong value, ready or successful, no late error and no false alarm. Three jobs all but hung, for one cause, which is the library's.**

The promises are [those listed](../tests/promises.md): the user's four, the eight details, local completion, passing faults of TCP, the same error after a pause, and `ulimit`.
Forking, failed allocations and the naming of a damaged link are left to `tests/runtime` and `tests/net`.

**What the tests lacked.** The client's sums never cancelled, tied or held zeros, and local completion met neither resets nor damage. In 57 jobs of the newest scenarios only 3 calls failed after being ready.
So the client now has such data, and the `mixed_` scenarios draw data, buffers, completion, lateness, links and the fault apart from each other. In a copy that printed its paths, 55 of 101 such jobs refetched a piece, 49 made a
straggler the root, 11 used one node's exchange, 8 unpacked a result and 1 agreed pairwise. A copy that ignores the bound on truncated partials failed 6 of 12.

| Scenarios | First seeds | Jobs | Faults | Ready, then failed | Slowest error |
|---|---|--:|--:|--:|--:|
| `mixed_*`; 335 of them with truncated partials | 7200001, 7300001, 8000001, 8100001, 8200001, 1 | 546 | 1,025 | 507 | 1.73 s |
| `local_*`, `tcp_*`, `narrowed_*`, short results, paused and frozen quorums | 7100001, 7600001, 8020001, and old seeds | 171 | 256 | 18 | 1.84 s |
| The ordinary ones, quitters, slow and jammed links, large jobs | 8010001, 8030001, 8040001, 8050001 | 110 | 137 | | 1.96 s (jammed) |
| Resets for 0.7 s, stalls, silence, damage at every node, a reset behind a queue, a pause of all | 7700001, 7800001 | 50 | 60 | | no errors; **3 hung** |

Under limits from 30 MiB (`-f`) and 200 MiB (`-v`) up, 43 more jobs ran correctly and 30 were refused at start with the limit's name. `odd_values.py` and over 150,000 fresh seeds of `fault_sim` passed. `cold_*` and `soak.py` were not played.

**A damaged handshake leaves a connection that crawls for good.** One packet in 100 had byte 36 of its TCP segment changed, for 3 s. In a SYN-ACK that byte is among the options: the dialer then goes without window scaling,
while the acceptor keeps it. The dialer sees a window of 64 bytes and sends that much every 0.2 s. This counts as progress, so the connection is not replaced and no error comes, long after the damage has ended.
It struck 1 job of 8 by chance, and 2 of 2 in which every SYN-ACK was damaged around a reset. `tcp_damaged_bytes` never draws that offset. 6d1b5c1 [fixed that form](reconnecting.md#a-damaged-syn-ack): 16 further jobs passed.
**The same crawl remained at 2572e48 if the option survives with a smaller value** (byte 39 of every SYN and SYN-ACK set to 0 around a reset): 3 of 3 further jobs hung.

**Second readings.** Both looser checks replaced one that was wrong, and both went too far. Each gap now has a doctored history that passed before.

| Changed test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| A resumed rank shares the doubt | Yes: promise 4 demands the others' error, in doubt if theirs was | **It was not.** Any rank that gave up was an excuse, even a cut-off one while the survivors had a verdict, or one that gave up long after the pause. Both are refused now; `fault_sim` refuses the first |
| The deadline after a lone link | Yes: a lone link cuts nobody off | **It was not.** The second cut restarted the clock even if a rank had been killed in between, so that its loss could be reported after 3.6 s, and even if the verdict was long out. Both are refused now |
| A cut that nobody ran to see (`fault_sim`) | Yes | Yes. Errors are timed as before, and no success can precede the last start |
| `tcp_node_cut_off` on three nodes or more | Only in its blame | **No:** it stopped playing two nodes and sub-communicators, where the deadline still holds. `tcp_node_cut_off_in_any_job` plays the old plan, and lets either end of two be blamed. The seeds that had failed pass |
| An error without a verdict names nobody | Yes | Stricter |
| The transport's tests of silence, keys, garbage and damage | They named what is gone | Yes: the same bounds and outcomes |
| The trap in cycle 3; the firewall that forgets for good; the throttle's model; slow paths on 20 nodes | They tested too little | As strict or stricter |
| `long_results` in CI, 8 jobs for 12 | No | The 12 still pass |

## After the window scales, by an eleventh reviewer
This reviewer wrote none of the library or its tests, and changed none. Each run was made once, up to eleven jobs at a time on 11 cores, with the machine at a load of 40 to 70.
**In 1,060 jobs with 1,701 faults no check failed: no wrong value, ready or successful, no late error, no false alarm and no hang.** The slowest error took 1.87 s, behind a narrowed link.

| Library | Scenarios | First seeds | Jobs | Faults | Ready, then failed | Slowest error |
|---|---|---|--:|--:|--:|--:|
| e51e0ea | `mixed_*` | 9000001 | 325 | 641 | 322 | 1.65 s |
| | The ordinary ones | 9010001 | 206 | 239 | | 1.68 s |
| | `local_*`, `tcp_*`, `narrowed_*`, short results | 9020001 | 125 | 193 | 37 | 1.87 s |
| | Quorums, quitters, false accusers, libfabric | 9030001 | 70 | 93 | | 1.67 s |
| | Slow and jammed links, large jobs | 9040001, 9050001 | 31 | 56 | | 1.62 s |
| | Long resets, stalls, silence, damage at every node, a pause of all | 9080001 | 48 | 66 | | no errors |
| f7b6e3f, one commit before | `cold_*`, `long_pause_of_all` | 9100001 | 34 | 33 | | 1.67 s |
| db30ec4, after a last change to who is made the straggler | `mixed_*`, `local_*` | 9200001, 9220001 | 221 | 380 | 215 | 1.65 s |

**The crawl after a damaged handshake is gone** in both forms: 59 jobs aimed at it passed at e51e0ea. A relay's own connection is still [not checked](reconnecting.md#a-damaged-syn-ack) by the library, and no scenario aims at it.
Also at e51e0ea, 26 jobs under tight limits ran correctly and 12 were refused at start, and `odd_values.py` had 500 calls right. `fault_sim` passed 45,600 fresh runs there, and 21,600 at db30ec4.

The list of promises covers the user's four, the eight details and local completion. `jammed_for_good` and `soak.py` were not played. Connections that open but never carry data
are left to `tests/net`, and no check here counts the 16 operations that a rank may be ahead. `narrowed_link_and_a_loss` did not show its known failure, but its 7 jobs are too few to say that it is gone.

**Second readings.** We put eight faults into the checker, one at a time, and the doctored histories below caught each.

| Changed test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The gaps of two looser checks (e8c0b28) | Yes, too loose | Stricter, and each of the four new conditions in `situation.py` has a history that fails without it. Its one allowance, either whole end of two nodes after a cut of TCP alone, is a stated limit |
| A doctored pause before the first shrink (60642ae) | Yes. The checker counts from the first survivor, so the history did not always break the rule | Yes. It notices 20 ms of slack |
| A doctored late error (7f90992) | Yes. It left a later call returning before the first | Yes: the same four cases. It notices 20 ms of slack, no restart, and a restart for every rank |
| MPI jobs with `LATECOMER_MPI_CALLS=all` (684ba6f) | No, but under the new default they would have tested the real MPI | Yes. That is their old setting, and the lost rank is now played under both |
| Two scenarios with damaged handshakes (6d1b5c1, 79f27e3) | No | They damage the same bytes as the jobs that hung. But they were put in the middle of CI's `mixed` group, which moved six scenarios to other seeds. The old seeds still pass at db30ec4, and 035a98e gave them back |
| Lint beside the serial fault tests (4e02740) | No; it saves time | Yes, by reading. The same tests run with the same limits and seeds, and a finding of lint still fails the run. Idle priority does not shield memory, sibling threads or a CPU quota, so lint could make an error late, but it excuses none |

## After the fix for shared results, by a twelfth reviewer
CI then found [a fault that both checks had missed](the-same-error.md#committed-is-not-yet-returned). On its fix (8eac185), 61 jobs with 83 faults passed, from seeds 9300001 and 9300101: pauses, `local_*`, `mixed_*` and the ordinary ones.
The slowest error took 1.65 s. Reading the fix showed that a call can still fail with its shared result set after a local wait or test, which the guarantees now say. The existing scenarios keep their plans and seeds.

## After the fast paths and the rejoin, by a thirteenth reviewer
This reviewer wrote none of the library. The machine had a load of 100 to 280. **There was no wrong value, ready or successful, no false alarm and no hang. Two things were too slow, and both were fixed.** Both were in ea5763c's code too.

| Library | Scenarios | First seeds | Jobs | Faults | Failed |
|---|---|---|--:|--:|---|
| 4800564 | The earlier ones, but `cold_*` | 9100001 to 9180001 | 592 | 939 | |
| | `quick_*`, `lent_*`, `training_*`, `stopped_*` | 9210001, 11100001, 11200001 | 278 | 418 | **2 late errors**; 1 wrong scenario |
| | `rejoin_*` | 9300001 | 120 | 360 | 1 wrong check |
| a104a17 | The new ones | 11500001 | 421 | 764 | 4 of a wrong scenario |
| | Random splits, with replacements on both sides | 11600001 | 150 | 3 to 7 each | |
| ae3c8a3 | `rejoin_*`, `cold_*` | 12000001, 11900001 | 100 | 280 | |
| 360bdd8, after the first fix | All but `cold_*` and the heaviest | 12100001 to 12200001 | 425 | 790 | 1 wrong check |
| **9210de8, after the second** | The ordinary and new ones, `rejoin_*`, `tcp_*`, narrowed links, resets and damage | 11800001, 12300001 to 12600001 | 433 | 810 | none; slowest error 1.85 s |

`jammed_for_good` and `soak.py` were not played, nor heavy loss of all packets. MPI and PyTorch programs were left to their own tests: these jobs use the same calls and settings directly.

**The fast paths are really taken.** The library chooses them by measurement, so a busy machine might have hidden them. We count the agreement's datagrams on the wire and the I/O threads' time: of the 421 jobs, 209 were seen with
the former and 169 with the latter. A build with print statements also reached butterflies, the long lease, several bulk connections and direct folds.

**A cut of TCP alone was reported after 2.73 and 2.86 s,** in 2 of about 90 jobs at the worst load. With logging, 490 more jobs would not show it. Reading suggested that a brief stall restarts the count, and stopping the node for 0.2 s
did make 5 jobs of 20 late. After [the fix](reconnecting.md#a-moment-without-a-core), those 20 seeds and 80 more passed, within 1.68 s. A second stall, or loss, still restarts it.

**A successful last `lc_comm_free` took 2.33 s** after a pause of the whole job, in 4 of 153,600 fresh runs of `fault_sim`. After [the fix](the-same-error.md#a-slow-last-free) those seeds and 140,000 fresh ones passed.

**Replacing every machine starts a second job.** Our first random splits had two worlds going on in 15 jobs of 44. In each, one side had nothing but new machines, which cannot know of the old job. No process was in both,
and the documents now say so. Among worlds that share a process, none ever went on beside another. Only that and the values were judged in these jobs.

**What the tests had wrong.** Each check now has a doctored history, and passes the record that had failed.
- A rank whose launcher is killed can see that a millisecond before it dies, and the checker held the error against it (9300043).
- A kill that took 90 ms to deal struck a process that was born meanwhile, and the checker thought that process healthy (12200170).
- One new scenario overlapped two pauses of a rank, so that the shorter ended the longer. `mixed_passing_faults_and_a_loss` can do the same, though it has not yet.
- Another called it a cut while the intruder carried fresh heartbeats across. That is a cut of TCP with lossy datagrams, and it went unreported for up to its whole 4 s. That is the limit above.

**Second readings.** The plans of all earlier scenarios, for 49 seeds each, are those of ea5763c, and so is their order.

| Changed test | Is it as strict? |
|---|---|
| The majority rule in `shrink` | Yes. It applies only with `--max-restarts` on several machines, is the documented rule, ties included, and demands the refusal rather than allowing it |
| `the_missing_are_named` after a refusal | The old check was wrong, but **the new one passed a refusal that named nobody.** It no longer does, unless the machine was replaced |
| The shim's lost rank | Yes. The old jobs and the 2 s are untouched. It gains an expectation, and a job with `LATECOMER_WAIT_FOR_STOPPED=0` |
| Renames in `tests/recovery` and the planted bugs; `--butterfly` | Yes. Only names change, and the new loss of datagrams draws from the seed only in the new scenario |
| The streamer's failure to start; the I/O threads' test | Yes. The same outcomes, with waits in place of sleeps. The latter now allows no wake-up at all during short vectors |

## The changed fault tests since 4f2490f, by a reviewer who had not written them
**No limit or timing of a fault test of 4f2490f was loosened.** Every test that went tested code that went with it, but for one check, which is back. We drew the plans of all 149 earlier scenarios for
120 seeds, before and after. Three scenarios are gone, three have other plans (below), and the rest are the same, as is the order of the ordinary round.

| Change | Is it as strict? |
|---|---|
| The mode for nodes on one machine is deleted (0708d55) | Yes. Three `quick_` scenarios, `recovery.pairwise`, `recovery.butterfly` and the quick lane's tests went with their code. Three other `quick_` scenarios lost a filter that would now match no packet. That moved their other draws, so **their recorded seeds no longer replay.** CI played none of the three |
| `quick_passing_faults` for `quick_bad_datagrams` in `faults.fast_paths` | Yes. It too allows no error, and its neighbour keeps its seed |
| Test nodes read inputs in place (ce47b4f), and stop at a second copy of a piece (c204698) | Stricter |
| Planted bugs are respelled, and compiled by shared code (68adf80, 5a5304c, 11c01d2, 3510916) | Yes. They are the same bugs, and each must still match exactly once |
| Shares declined at random, in place of slow links; a faulty lease, in place of a faulty delegate (11c01d2, 5d77bed) | Yes. The old inputs no longer exist, and the checks of the results are unchanged |
| Frames with a body may come in any order over a fabric | Weaker there, as the contract is. TCP keeps the old check. The protocol's tests already deliver in any order |
| `push_test` for `fabric_link_test` | **Not quite.** It has more frames, both ways, and late writes. But nothing checked any more that a packet opens only for its receiver; `Password` now does. Nor does it replay packets, which [the link no longer survives](remote-writes.md#a-second-reading) |
| The `verbs_` scenarios (4695af1) | They are new, and move no seed. Their timeout is 6 s, so **they do not test the 2 s itself** |
| A card's dead path is reported after 1.3 s (823d235) | No test changed. It tightens promise 3 and adds a stated limit. No test shows that a stall just short of it passes: the longest cut that must pass is 0.1 s |
| The detector's tests, and the `link_` scenarios | Only additions. The documents' limits are tighter. `guarantees.md` had lost one that remains, a card that damages every long packet, and has it again |
| Three seeds in ten of the pause test go over libfabric (be06e07) | The test is new since 4f2490f. Those seeds **no longer play TCP,** and no seeds were added |
| `late_write_test` switches more mechanisms off (c9fca18) | Yes. That makes sure of the write which it pauses, and its checks are unchanged |
| It also waits longer for that write with each try (03ede63) | Yes. That is a change of timing, but only in setting the fault up. No deadline or check of a result depends on it |

The reading ends at 31f4b2d.
