# Keeping CI short

**Decision.** Stages run one after another, but for lint, which takes idle cores. Compilations and clang-tidy's passes are cached, for any checkout. The small fault tests run in lanes of eight cores, and the scenarios in lanes of sixteen. The
ordinary tests of all presets are one run of CTest, with the widest and then the longest first.

## The fourth attempt

A whole run had grown to about 35 minutes, and the goal was 25. **What was redundant comes to under two minutes, so the goal is missed.** No whole run was made. The gains are **estimated** from the list of long tests, as reserved core-seconds over 32 cores.

| Deleted | Why nothing is lost | Gain |
|---|---|--:|
| The transports' 62 tests over `udp;ofi_rxd`, in three presets | The library refuses that provider, and only the tests could switch that off. The refusal is tested | 12 s |
| Under ThreadSanitizer, all runs of `fault_sim` but `recovery.seeds` | A seed has one thread. The same seeds are played under AddressSanitizer, and without a sanitizer | 45 s |
| Under it, the unit tests of recovery but `RecoveryBoard`, and their compilation | They have one thread, and run in those two presets | 10 s |
| Under it, the transports' tests of cuts, of a million frames, and of peers that are late or gone | Likewise | 12 s |
| Under it, the transports' tests over `net;ofi_rxm` | `tcp;ofi_rxm` has the same threads. AddressSanitizer keeps both, since they treat strangers differently | 5 s |

**The rest is compiling, and waiting on reserved cores.** With a cold cache the default preset alone took 6,200 core-seconds to build, which is over three minutes, and there are five presets, lint and two installs.
With warm caches the last measured run took 23 minutes, and tests have been added since. What would gain more, and why it was not done:

| Option | Estimate | Why not |
|---|--:|---|
| The two installs only before a release | 160 s | Nothing else checks them |
| Simulations at idle priority beside the lanes | 170 s | The tests of deadlines would lose their own cores |
| Two tests in each lane | 140 s | Likewise |
| Marked tests only before a release | 80 s | Their set-ups are checks, and some classes have unmarked tests too |
| Python's lint beside the pool | 10 s | It walks the tree and writes a cache there, while tests pack that tree |

## The third attempt

With warm caches, 0bf2be43 took 1,548 s on 32 cores: build and lint 39, pool 799, pauses 139, pinned 136, lanes 350 and alone 85.
**With the changes below, 6f9f89ac took 1,379 s, so the goal of 1,200 is still missed:** build and lint 58, pool 640, pauses 129, pinned 125, lanes 338 and alone 88. They change only the order of tests and the cores that 63 of them reserve. Each sees the cores that it saw.

The gains are **modelled**, by replaying that run's times through CTest's rule. Unchanged, the replay gives 794, 137 and 349 s for pool, pinned and lanes. For another run it gives 805, 124 and 340, where 803, 125 and 341 were measured.
It assumes that no test gets slower in a fuller pool, so the real gain will be less. A test's use is its processor time on three cores, over its time in CI. That leaves out the spinning of ranks that see more cores, so the reservations are mostly well above it.

| Change | Cores used | Reserved | By itself |
|---|--:|--:|--:|
| A fresh list of long tests, from 10 s and not 20. `tsan/recovery.queued_shrinks` was missing, and ran alone for the pool's last minute | | | pool -69 s, lanes -11 s, pinned -2 s |
| Jobs of more than 32 ranks, which sleep | 0.7 to 4.5 | 32 to 6 | -39 s |
| Jobs that wait for a late or stopped rank | 0.03 to 0.6 | 3-9 to 2 | -19 s |
| Tests that run one program at a time | 0.9 to 1.2 | 4 to 2 | -8 s |
| PyTorch's tests of two ranks | 1.9 to 2.0 | 4 to 2 | -8 s |
| The jobs that try the whole API | 1.1 to 4.8 | 9-13 to 8 | +1 s, since an unlucky tail eats its 20 s. With the others, -20 s |
| All | | | pool 632 s, pinned 135 s, lanes 338 s |

Rows two to six are on top of the fresh list. Most tests were measured in one preset, and once.

### What lost, and wrong guesses

- *Two threads and not four for the sanitized fault simulations* (e59b7574, reverted). Twelve seeds of `queued_pair` took 2 core-seconds under ThreadSanitizer, and CI reserves 276 for 200, so we blamed contention. But the first seeds are just the cheap ones.
  All 200 took 253 core-seconds on two threads, and 124 against 140 under AddressSanitizer. Apart from the sanitizer's own checks, the profile is flat.
- *CTest's own cost.* It runs 4,702 empty tests in 13 s on three cores.
- *Imports.* PyTorch's byte code is already compiled. pyenv's shim adds 0.14 s to a start of Python, which comes to seconds in all.
- *Pinned tests and lanes as one stage* would save 1 s, given the fresh list.
- *Lanes of four cores.* Only about ten short tests have so few ranks and engines that they would still spin.
- *Simulations in virtual time, at idle priority beside the lanes.* The lanes and the tests that run alone leave most of the machine idle for 420 s, so this is where the missing 170 s are. But the tests of deadlines would lose their own cores. Not built.
  Nor is a full pool free: while two of three cores had other work pinned to them, three jobs of the whole API took 44 s in place of CI's 8 or 9. Before, jobs of that kind had taken at most twice CI's time.

Under that load, `launch.HostsOfSlurm` hung once for 60 s, in `test_every_byte_of_input_and_output_arrives`. 25 runs of that case under less load did not bring it back.

## The second attempt

The goal of 20 minutes is still missed. A run with mostly cold caches took 2,140 s: build 260, lint 221, pool 794, pinned 120, lanes 109, alone 438 and pauses 195.
The pool lasted exactly as long as its reservations, 25,600 core-seconds, and the scenarios used five cores of 32.

The gains below are **modelled**, by replaying that run's times through CTest's rule. For the pool as it was, the replay gives 791 s.

| Change | By itself |
|---|--:|
| Two groups of scenarios at a time, on 16 cores each, and still with six jobs each | -190 s |
| Lint at idle priority, beside the pool and the pause test | up to -221 s; not replayed |
| Tests that wait reserve one or two cores, and not four. They were measured to use 0.06 to 1.1 | -57 s |
| A fresh list of long tests | -9 s |
| The widest tests first | -10 s, and -1 s after the others |
| The install with Clang, which is new | +89 s while ccache is cold |

That should make about 29 minutes with cold caches. Build, lint, the two installs and the pause test are bound by the processor, so no order of tests gives 20: less would have to be compiled.

- *What the wide lanes change.* The library spins only if it sees a core for each thread. Of the scenarios' 243 jobs, 45 have 17 to 32 ranks and engines, and so now run as on a crowded machine. The smaller ones still spin.
- *At most eight cores for a job of many ranks* would save 46 s more. But its ranks do use the cores, at their neighbours' cost. Not built.
- *The pause test in a lane.* We took it for asleep, but six seeds used 83 core-seconds on crowded cores, and it has 212. Not built.
- A wrong guess: that the pool's tail of wide tests, one or two at a time, was worth a minute. They reserve the whole machine whenever they run.

## The first attempt

CI had grown to 30 to 35 minutes on 32 cores, and the goal is 20. **That is missed: the tests alone take 21 minutes.** Two whole runs, in seconds:

| caches | build | lint | pool | pinned | lanes | alone | pauses | all |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| mostly cold, and other work beside the build (669758d4) | 317 | 208 | 555 | 149 | 89 | 391 | 89 | 1,798 |
| partly warm (989cd1c2) | 170 | 94 | 566 | 109 | 83 | 391 | 108 | 1,522 |

The first failed `rdma.LateWrites`, by a real fault in rejoining that 5b644afd mended. Left to try: the pool reserves 15,600 core-seconds, though two readings of the load were only 17 and 23, so its tests may ask for too many cores.
`faults.real_processes` is 146 s of what runs alone.

These parts were measured on two to six cores of a busy machine:

| Change | By itself |
|---|---|
| ccache, with the checkout as its base folder | A clone in another folder had 55 hits of 55 for `lc_net`, in 0.9 s. A miss costs about 8 core-seconds. About 25 files have a path in a definition, and miss in each new folder. |
| clang-tidy's passes are remembered | 13 s became 0.5 s for one file, also in another folder. A bad name that was added to its header was found. The key has the text of all headers with their comments, because of `NOLINT`. |
| Lanes | 60 tests take 366 s in a row, and use 0.8 cores on average. All passed on four cores, of which the busiest used 3.7 for 0.2 s. A lane has eight, so four lanes should take about 95 s. |
| Emulated machines and open bugs together, each on its own cores | One idle tail for two; not timed. `rdma.Transport` takes 86 to 94 s on two cores. |
| One pool for four presets | One idle tail for four; not timed. CTest counts processors as before, but a test's neighbours may be of another preset. Commands and all other properties were compared with the presets' own listings. |

## What lost, and wrong guesses

- *CTest's `PROCESSOR_AFFINITY` for the lanes* (23f24803). Debian's CTest accepts it and does nothing: `taskset -p` showed every test on all cores. Cores are CTest resources instead, and a wrapper keeps the test to them.
- *Lanes for the 20 groups of `drive.py`.* It plays one job for five cores, so half the machine plays half as many at once, and only tails are saved. The library also chooses mechanisms by the cores that it sees. Not built then.
- *Lanes for tests that spin at real-time priority, or make 64 namespaces.* They can hold up the kernel for other lanes. That is reasoned, and not measured. They run alone.
- *Builds or lint beside tests, on other cores.* Both keep all their cores busy, so that saves only tails. Lint at idle priority on the tests' own cores, as below, was given up: a cold run pays two to three minutes for that.

## Tests that failed by chance

- [A cut that held up nothing](bugs/cut-after-a-kernel-took-all.md).
- `launch.OtherLauncher` was skipped if `mpiexec.mpich -pmi-port -n 1 true` failed. With 16 at once on two cores, 30 of 3,000 died of SIGPIPE. With `cat`, which waits for the end of its input, none of 3,000 did.
- `mpiexec.mpich` once died of SIGPIPE in `launch.UnderLauncher`'s `mpich_in_openmpi`. It writes the end of its input to its proxy whenever that comes, and a launcher around it closes that input in its own time. With the end up to 2 ms after the ranks' last line, 40 jobs of 250 failed in that write, though by `EBADF` and not by the signal. With input that stayed open, none of 250 did. Those tests and `tests/mpi/launch` now give it such input.
- `bench.PlayerTest.RecordsALateRankAndTheStepThatWaitedForIt` once found 31000 less than 31000, in a difference of doubles. It compares whole nanoseconds. The failure was not reproduced.

## Before that: lint beside the fault tests

It took 12 minutes on 32 cores. Then the code grew by a fifth, and seven groups of fault scenarios were added, which come to 70 s. Adding up the parts, measured on a busy machine, gave just over 15.

The fault tests with real processes run alone, six jobs at a time, for about four minutes. They mostly wait for deadlines, and use five cores on average. Lint takes 70 core-minutes.

- *More jobs at a time, or all groups in one pool.* The pool would save about 50 s. Both change the load under which the scenarios are judged. Not built.
- *Build the sanitized presets meanwhile too.* That would leave no core idle. Not built.
- **Lint meanwhile, on two thirds of the cores and in the idle scheduling class** (kept at the time). Any rank takes the core from it at once. It should save two minutes. A finding of lint now comes later.
