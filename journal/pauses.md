# Pausing the real library at every access

**Decision.** A second build of the library calls a hook before each access to memory, and the hook pauses the thread there by seed, until the others have
run as far ahead as they can. The compiler inserts the calls, so the source has no marks and the shipped library pays nothing. It finds the
wrong sum that prompted it in a few seconds, and eight other planted races. It found no new one, in 1,056 jobs with 1.5 million pauses.

## The problem

An outside reader got 4 MiB of wrong values with `LC_OK`, on every rank. The opener of a later part of a shared result placed it by the length
in the previous operation's entry. Small operations do not wait for an opener, so one that came a window later had overwritten that entry. It took
a pause at one line. Our fault simulation had 23 planted bugs, all in `protocol/`, and our real fault tests pause at random instants, which almost
never fall in a gap of a few instructions.

The fix is that all parts of a shared result have one loan, and each is placed by its own first element. Only an opener changes a loan, and openers
take turns.

## Options

| Option | Why not, or what it costs |
|---|---|
| Marks in the source, empty in the shipped build | The bug was a plain read that nobody thought of as shared, so nobody would have marked it. New code would need new marks. |
| Wrapping every shared field in a type with a hook | The same, and it changes every structure in `shm/`. |
| A model checker, on a model or on the real code | The models in `models/` omitted the entries. On the real code, it would have to own the sockets, futexes and clocks. |
| Single-stepping, or protecting pages | A signal for every access, thousands of times slower. |
| **`-fsanitize=thread` when compiling, with our own hooks in place of its library** (kept) | A second build of the library, and 100 lines of hooks. |

Only the last was built. The hook tells shared memory by one comparison, because a wrapped `mmap` puts all of it in one range.

**Where to pause.** A point is a pair of consecutive accesses by one thread, which gives a small function a point for each of its callers. There are
about 2,700. Uniform chances would spend all the time in polling loops. So each job takes a sixteenth of the points, and pauses at the n-th visit with a
chance of 4/(n+8). CI's 96 jobs make about 130,000 pauses. In one such run they fell on 2,277 of 2,721 points; the rest are visited by a few jobs only.

**For how long.** Until nobody else has made a plain write to shared memory for 0.1 to 1.6 ms, and 20 ms at most.

Three jobs in ten run over libfabric. [Further seeds](#slots) all do.

**Small limits.** Four slots and operations of 32 KiB make reuse 4 times sooner and 128 times cheaper. The thresholds that choose paths shrink alike. In four
jobs of ten the library is told of a low `ulimit -v`, so that it posts one part at a time, as in the reader's case.

## What it finds

Seeds until the first failure, in two runs, with six jobs at once. The seeds' layouts changed between the runs.

| Planted | Seeds |
|---|---|
| The original: a part is placed by the previous entry | 6, 7 |
| A result's block is lent again before every rank has copied it | 3, 3 |
| Two openers lend blocks at once | 3, 2 |
| An entry is published before its input is named | 2, 2 |
| A halo's table is reused too soon; its received blocks are dropped too soon | 2, 5; 2, 4 |
| A piece is marked as stored before it is | 18, 2 |
| An output is ready on a frozen node | not in 48; 50 |
| A rank decides alone while the ledger closes | 22; not in 96 |

CI plants the first seven. The last two need an abort during one particular pause. At first aborts came between calls, and the frozen node was
missed; now a thread aborts as soon as some pause begins, and prolongs it. Three more were not caught in 48 seeds. Two are the checks below. The third
let the engine read a fold's cell after the commit, and we did not find out whether that can do harm.

## Slots

`src/net` had no hooks, and two jobs in three have pieces that fit a packet. It now has them, and `--slots` gives every job libfabric and pieces of 8 KiB.

**Was there a stall?** The first runs of 12 and 96 such seeds hit their time limits on a busy machine. We found only a lack of cores. Seed 194 took 20.2 s and 27 core-seconds on two idle cores with `--slots`, and 19.6 s and 26 without.
Beside a compiler it took 56 s, probably because the hooks yield every 512 accesses. 24 seeds cost 11 core-minutes, so 96 need about 45. None of 53 such jobs hung. CI plays 24.

**Bytes that change.** The hooks give each slot a second mapping, and see every copy out of one. One in a hundred of a rank's reads finds a bit changed. Half of those bits change back afterwards, so that a second
reading would differ from the first. Another one in a hundred is first paused for 0.4 s, during which the body comes again over TCP; a third of those are damaged too. An engine's own reads, trailers included, are damaged a tenth as often.
A damaged link uses TCP for good, so more damage would leave less to read.

**Reaching the takes** needed more than we guessed. Ranks take only if they have room in their address space and a core each. On five cores, 24 seeds had 339 reads by ranks. Told of more cores, 12 seeds had 688.
The layout of a single node is replaced by one of two. A run fails if no read by a rank was damaged or stalled.

| Planted, after `models/slot.pml` | First found at seed |
|---|---|
| A take is finished before it is made | 1 |
| The slot is hashed, and not the copy | 2 |
| A damaged body counts as sound | 1 |

All three showed through a changed bit, within 3 s. The model's other rules have no planted bug here. Without a bug, 46 jobs passed, with 1,997 reads by ranks, of which 28 were damaged and 25 stalled.
That is a thin sample. No body in this test is longer than a slot.

## The two checks of `frozen()`

Without the participant's checks on sums ahead and on finished tasks, 30,000 simulated seeds passed. The simulation's nodes refetched from a copy of their
inputs, where the library reads the program's buffer. They now read in place, and a test freezes each node at every 10 us and overwrites its inputs.

- **The check on finished tasks is needed.** Without it, a refetch sums overwritten inputs, and another node's rank is ready with a wrong value.
- **The check on sums ahead is not,** and is gone. Such a sum lacks its node's last input, which must follow through `handle_local`, and that has the check.

## A sliver at the end

A vector was cut into equal operations, each rounded up to 64 elements. Over 8,193 of them the rounding added up, and left one element for the last. That
was a small operation, whose result was returned as the whole shared result. Now each operation takes an equal share of what is *left*, so the last has
nearly half the limit at least. With the small limits, the pause test's vectors of 1 to 3 operations, plus 0 to 2 elements, cross the same edges.
