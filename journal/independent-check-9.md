# The promises, with claims, splices and datagrams

Whoever played [the check](independent-check-4.md) had written none of the code. No result was wrong, and no job broke a promise. No limit was changed, and no job was played twice.
All of it was at a9eeab2f, on eight cores of a busy machine.

| | Seed | Jobs | Faults | Results | Broken |
|---|--:|--:|--:|--:|--:|
| quick | 11100000 | 206 | 401 | 1,683,392 | 0 |
| a core for each rank: lent cores, and claims | 11200000 | 25 | 66 | 156,355 | 0 |
| butterflies | 11300000 | 16 | 40 | 1,140,014 | 0 |

The quick check caught all 13 planted lies. The job of one, which calls requests ready too early, never came to its kill. That is the lie's doing: its rank read a shared result that was
still null, and after the restart its garbage in a vote told the others to stop.

## What was reached

| Mechanism | In the quick check | In the other two |
|---|---|---|
| Claims | counted in 6 jobs | 11 jobs |
| Butterflies | counted in 5 jobs | 16 jobs |
| The board of reads and writes | **no sign:** one job had an I/O thread, but no count or sample shows it at work | 24 jobs lent cores, and samples show the board |
| Splices, the agreement's datagrams, one-pass sums, reused schedules | in a profile of the whole run, at 49 Hz | the first three in the second row's profile |

The last four have no counter, so we do not know in how many jobs, or whether a fault struck them. The added jobs wait for their counter to rise before each fault, as it did 93 times of 93:

- **Lent cores:** one job at a time, of 4 4, 3 3 2 or 2 2 2 2 ranks, with vectors of 1 to 4.8 MB.
- **Claims:** 3 or 4 nodes, 128 or 300 kB, and in each step another rank late by up to 20 ms.
- **Butterflies:** 3 to 6 nodes, 8 or 16 KiB, and nobody late.

They had kills, pauses and cuts followed by rejoins or shrinks, damage, resets, loss, hundreds of short pauses, and second faults.

## Had a promise become narrower?

`docs/guarantees.md` and `tests/promises.md` had lost nothing since a215931d. But the tests that had changed, and other pages, showed four cases:

| Case | Since |
|---|---|
| A kill during the trial of addresses took up to 8 s. It had no test, and a hook of the fault tests now skipped that phase | fixed in 22047807 |
| A PyTorch rank that alone passed a meta or quantized tensor skipped the call, so its next one met the others' previous one. The test of that had been moved to another error | fixed in 80a6247c, but for fake tensors and PyTorch's own checks of arguments |
| Under ULFM, only MPI reports losses in its own calls | a limit in the guarantees |
| `SECURITY.md` had lost the bound on forging a seal | restored |

`torch.export` is also no longer promised to keep a broadcast.

## Had a test become weaker?

We read every change to an existing test, and planted no bug. No time limit or seed was loosened. Two tests were weaker and have been mended: a constant straggler ran only without claims,
and every MPI lost its error handler for a bug of MPICH 5. These were still weaker at 8745cda9:

| Test | What it lost | As strict again if |
|---|---|---|
| `Tracing.check` | Any exception counts as a refusal, and `make_fx` traces only `async_op=True` | each refusal has its class and text, and blocking calls are traced too |
| `program` in `torch/jobs_test.py` | Exits and failures have no live DDP model unless they name one | the tests of exits keep it |
| `torch.Store`'s subgroup | The default group is Gloo's | it runs with both |
| The tensor that is not copied | It counts `aten::copy_`, and so misses a `memcpy` | it compares the addresses that the library gets |
| `Seals.HoldOnly*` | The direction is now the receiver's check, and only packets are replayed to a third rank | a write's trailer is too |
| `PointToPoint` | `MPI_COMM_SELF` returns errors under every MPI | only under MPICH 5 |
| `Digest.IsTheSameInParts` | It copies only past the cache | it draws the path |

## Not covered

- **The fixes after a9eeab2f,** among them two on the data path: b194bab8 and 8745cda9.
- The full check, verbs, several machines, the MPI shim, PyTorch, and `--hosts`.

## Again, after the last fixes

The quick check at 133e3a85, seed 11400000, beside other tests: none of 206 jobs broke a promise (402 faults, 1,715,592 results). It was not rerun.

**The check failed one of its own controls.** In `faults/lie-swallow` the swallowed error left a poisoned buffer, so the client stopped. The judge reported a wrong result and a success beside an error, but not under the promise that this control expects.
The other ranks had their error after 0.8 s. `lie-early` again printed "no start".
