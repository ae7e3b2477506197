# The promises, once a shrink waits for its verdict

Whoever played [the check](independent-check-4.md) had written none of the code. **It failed: in 5 jobs of 206, a client written for 0.1.0 went on with the wrong members.**
Nothing else in the library broke a promise, and no error was late. No limit was changed.

The check holds each record against 35 promises, taken from [the guarantees](../docs/guarantees.md): one exact result; order; no success without every rank; an error within 2 s of a kill, cut or lasting pause;
the same error after a pause; no false alarm; one verdict, which blames only who was hit; doubt only without a quorum; never two sides that go on; shrinks and rejoins; ready values; and buffers that are left alone.

| | Seed | Jobs | Faults | Results | Broken |
|---|--:|--:|--:|--:|--:|
| quick | 12100000 | 206 | 399 | 958,063 | 5, and 4 did not start |
| the new mechanisms | 12200000 | 34 | 93 | 1,123,217 | 3, in the same way |
| those 12 jobs and two more, with `lc_comm_job_rank` in the client | the same | 14 | 18 | 37,748 | 0 |

It had eight cores of a machine with 32, whose load was 39 to 145 during the first row. The other two ran at idle priority. The first row's counts leave out three broken jobs, whose records crashed the judge.

The first 89 jobs were at 7fa610cc, and the rest at 18441a92. That was our mistake: we meant only to compile, but linked the library anew under the running check. The four jobs that began just then did not start.

The check caught 12 of its 13 planted lies. `lie-order` lies only in an `lc_test` made at its twentieth sum, and that job's record shows no such answer.

## The shrink that surprised its caller

Version 0.1.0 says that a shrink keeps the ranks that were not blamed, and needs an agreed verdict. So the client always tries one, and if that succeeds it drops `lc_failure.ranks`.
Since 32864ecb, a shrink can succeed after an error that named nobody. In `stop-majority-12103000`, 8 ranks of 11 were paused for 2.6 s. Ten went on, and believed that they were eleven.

Their halo then named a rank that did not exist, and each mismatch evicted more of them. The last were left with sums that lacked ranks which they still counted, so the judge reported wrong results.
A program without a halo would have had no error at all.

It is not rare: it struck 5 of the 6 jobs of `stop-majority` and `stop-quorum+small`, and every job in which this client's shrink succeeded after such an error.
With one more line, which asks `lc_comm_job_rank`, the same eight jobs again went on after a late verdict, and every sum was exact. The changelog has that step since 35b9b98a. It does not help a program that nobody changes.

## What was reached

| Mechanism | In the quick check | In the added jobs |
|---|---|---|
| A shrink that waits | 5 jobs went on; 46 had a refusal, after 2.15 s at most | 7 went on, after outages of the whole network |
| Direct reads | no: they are off by default | 12 jobs, forced; the counter rose before all 32 rounds of faults |
| Halos by teams | no: no node has over 16 ranks | 4 jobs with a node of 18 or 19; there is no counter |
| The butterfly in slices | no sign: the three counted butterflies had too few nodes for slices, unless they were over 32 KiB | 6 jobs of 6 to 9 nodes and 24 or 32 KiB, which the plan slices; the butterfly's counter rose 14 times of 14 |
| Rails | no | 4 jobs, in two of which a rail died three times; node 0 sent 30 to 476 MiB on its second |

## Had a test become weaker?

We read every change to an existing test from ebc0ed61 to 9c89c21f, and planted no bug. No seed was changed. Two were weaker, and have been mended:

| Test | What it had lost | Mended in |
|---|---|---|
| `quitter_without_a_verdict` | Its cut healed while the shrink waited, so nobody quit. A run showed that, and another showed the quitter blamed again | fc0a5898 |
| `promises.py` | A late verdict escaped three checks of blame, and that of its quorum under two faults. Any fault's end restarted a shrink's clock, and a refusal had 4 s | c7fa7578 |

These differ still:

| Test | The difference |
|---|---|
| The two of fake tensors | One rank alone may trace, but no longer call under a bare `FakeTensorMode`. That is now a mismatch, which is tested and in the changelog |
| `Simulation.ASumInPlaceIsCopiedOutAsEarlyAsAnyOther` | Its vector grew to 4 MiB, since a shorter copy no longer shows. It judges speed, and no promise |
| `DirectReads.BlameARankThatUnmapsItsInputTooSoon` | A refused read now leads to staging. In the test that replaced it the owner can read the page, so an input that nobody can read is not played |

As strict as before, or stricter: the lanes of 16 cores, which play as many jobs at once; the scenario that left `OpenScenarios`; the planted bugs; namespaces and containers; PyTorch's jobs with their model; and the butterfly's tests.

## Not covered

- **The changes after 18441a92,** among them 4802e9d9 and b608b28f in direct reads.
- Folds by memory domain, nodes ordered by switch, and the roll's excerpts in large jobs.
- The full check, ulimits, verbs, several machines, the MPI shim, PyTorch, and `--hosts`.

## After the fix

With [the wait as a call of its own](overtime.md#why-the-wait-is-a-call-of-its-own), the unchanged check was played again with the same seed, by the author of that fix, beside a running CI: 206 jobs, 405 faults, 1,015,816 results, and no promise broken.
It still reports failure, since the planted lie about order was not caught. That lie needs an `lc_test` just after the twentieth sum, which this seed seems not to make.
