# Breaking the final code

A tester, a model that wrote none of it, read the larger changes from ebc0ed61 to 5c64cc6c, and the fixes up to 1339f364. It then ran real jobs against what [the last such try](breaking-the-data-path.md) had not reached:
domains, halo teams, ordering by switch, rails, the sliced butterfly and direct reads.

**No job gave a wrong answer or lost data. Three faults were found,** all newer than the release, and all are fixed.

| Fault | How it was found |
|---|---|
| [A rail that spoiled handshakes won every dial](bugs/a-broken-rail-won-every-dial.md), and a healthy node was evicted | In one of 102 jobs with random faults on their rails. Eight more with only that fault did not show it, probably because a timed piece gives a bad rail away. |
| [A topology that hwloc could not read](bugs/unreadable-topology.md) failed `lc_init` on large nodes | By reading: a hint for speed could throw. |
| [A timeout under 2 us](bugs/timeout-of-a-microsecond.md) was a SIGFPE | By reading: a new division by a period. |

## Random jobs

656 jobs ran for a few seconds each, with 2 to 27 emulated nodes or a single one, and up to about 200 ranks. A step starts up to 24 requests: all collectives, all operations, eleven types, and lengths from nothing to 13 MiB.
Buffers are private, in place or the library's, and start anywhere in a cache line. Floating-point data is narrow, wide, sparse, cancelling, at ties, or full of infinities and NaNs, and is new in each step.
Halos have up to a block for each pair of ranks, with repeated peers, the rank itself, empty blocks and the highest tags. Ranks come unevenly, and wait, test or complete locally.

Each rank compares a sample of a reduction with GMP's integers, and the ranks compare hashes of a whole allreduce. Gathers, broadcasts and halos are compared byte by byte.

Jobs differ in synthetic topologies with even and uneven domains, in ranks that change cores, in switches that only some nodes name, by either variable, and in rails, engines, pieces, transport and disabled mechanisms.
Some have direct reads, on all ranks or a few, and ranks that withdraw the right to read them. Some have a container for each rank, a `ulimit`, or a reordered split on a second thread.
In over a third, a rank or a node is killed or paused, and the others await the verdict and shrink. `latecomer status` showed that such jobs use `domain-folds`, `direct-reads`, `butterfly`, `stripes`, `truncation` and `rank-takes`.

| Build | Jobs | Outcome |
|---|--:|---|
| Usual | 374 | Right. In two, some ranks reported a pause after about 3 s: see below. |
| Small limits, so that teams and domains have two ranks | 111 | Right. |
| The same, changed to prefer the butterfly at any length and to slice it finely | 102 | Right. |
| ASan and UBSan, without the check for leaks | 52 | Right. |
| ThreadSanitizer | 17 | Right. In two with a pause, it saw a fold read a library buffer that the program then overwrote. That is meant after an error, when no such sum is used. No job without a fault had it. |

Both slow reports were in jobs with a split, where the program timed only the world's error, after it had worked on the part. So we paused a rank in 30 jobs that do nothing but split, gather and free. Every error came within 0.87 s.
Later jobs with a split were not timed. Another 29 jobs never began, since we had set longer pieces than small limits allow.

After 6919f9fd had changed what ranks post during a recovery, 51 more jobs with a kill or a pause were right. In one the survivors could not shrink, as expected: it lost the first of its two nodes.

## Rails

153 jobs ran in network namespaces with two to four rails, 28 of them under ASan. One rail stays sound. The others get about six faults in a row, in the middle of traffic: a link or its carrier goes down, an address is removed, the MTU falls,
a firewall drops or rejects TCP, UDP, long packets or all, packets are lost or damaged, or the link narrows to 1 Mbit/s. Some begin with a fault, or with a node that lacks a rail. One job failed, as above. The 51 after the fix passed.

One more was void: our script made its links before the namespaces existed.

## Single tries

| Try | Outcome |
|---|---|
| Halos whose blocks are missing, or differ in tag or size, on nodes of 19 and 40 ranks | All 120 are an agreed mismatch that blames no third rank. |
| 131,072 blocks with one tag, and a block of over 4 GiB, within a node and between nodes | Right. One more block is refused. |
| Malformed values of the new settings, and settings that differ between ranks | An error, or harmless. |
| Restarts and rejoins in which a rank names another switch | The example ends in the same state. |
| `lc_comm_await_verdict` and `lc_comm_job_rank` from Fortran and Python: twice, from two threads, with no failure, after a free | Right. For a rank that an agreed verdict blames, the wait gives `LC_OK`, and only the shrink refuses it. |
| The step under the least `ulimit -f` and `-v` in the manual | With 32 ranks a node, 2 of 33 runs ran into the limit on file size, and said so. So did 1 of 33 of the release's. |
| 2,614 simulations with random pods, placements, domains and faults | No crash. Some were refused for their options. |

## What the release stored

c2d6a585 was built, and wrote the files.

- Its ten workloads, four machine files and a calibrated one all open. Its three cost tables give the same step to within 0.01 us.
- Four recordings become the same workloads, byte for byte. Records from `sim` and `bench` give the same data and timeline.
- The example resumes from its checkpoint, and ends in the same state.
- Its C, MPI and C++ examples and `allreduce.py` run against today's library. The Fortran one does not compile, and the changelog has each of its forms. No option or mechanism's name is gone.

The files were written and read again at 7d754dc7, with one recording. All open, and the recording, both records and the checkpoint give the same as with the release.
With the release's cost table, its ten workloads have the same modelled step on Karsvik's machine, to within 0.02 us. On the other four machine files the step differs by up to 1.6%, which we did not trace.
In one such run the rounded sums of the `doubling` baseline had other bits, probably from another order of arrival. All exact sums were the same.

We also saved a workload's three files, a machine file, a cost table and a host file in 179 ways, as editors and spreadsheets do. None was misread, and none crashed the reader.
Two refusals could be kinder: a step written as `0E+00`, and a host file with lone carriage returns, which "names no host". By reading, a comment in such a file hides all hosts after it.

## Guesses that were wrong

| Guess | Why not |
|---|---|
| Status or blame names the wrong host once nodes are ordered by switch | Both go from a node to its ranks, and from those to the host. |
| A rank's domain changes under a fold, since another rank assigns it late | Each entry carries a copy. |
| A sender reuses its halo table while a neighbour looks a block up | A table is lent until all local ranks have completed. |
| Between containers, a direct read meets another process with the same number | The checked read fails, so nobody lends. |
| A firewall's refusal on one rail passes for an exit | A dial fails only when it has on all. The first idea for the fix above would have broken that. |

## Not tried

Real cards, real memory domains, and rails of unequal delay. Verdicts that come late on a slow network. PyTorch, the launcher's `--hosts`, and the MPI shim beyond its example. The release's examples for PyTorch and LAMMPS.
No bug was planted to see whether these jobs would notice. They shared four cores, so few ranks ran at the same instant. The programs were throwaways, and are not in the repository.
