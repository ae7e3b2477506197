# A native back end for PyTorch, and what is left of our hold on its futures

**Decision.** A `c10d::Backend` in C++, compiled for the user's own PyTorch. Its *gate* keeps the order of the program's text. The wrappers of PyTorch's futures stay, because no gate can
do without them. PyTorch 1.13 is dropped.

## The problem
We had only ever run on Debian's 1.13. On 2.14, 89 cases were played beside Gloo: 58 were right, 4 silently wrong, 1 hung, 1 crashed, 17 raised, and Gloo refused 8 too. Most had one cause:
[a process group in Python](pytorch.md) goes round the dispatcher, and has no `Backend` for the CPU. It also cost about 170 us a call.

| Option | One float, one node | Outcome |
|---|--:|---|
| Mend the Python group | 180 to 224 us | [Stopgaps](bugs/torch-graphs-drop-collectives.md) cured the wrong answers. Pipelining, `async_save` and others ask for the `Backend` itself. |
| A `Backend` in Python, which 2.14 allows (a prototype) | 36 us | `is_completed()` never became true, and `batch_isend_irecv` crashed. |
| Native, with a gate that blocks callers (a prototype) | 12 us | Three programs that were right hung, and one that was refused got a wrong sum. |
| **Native, with a gate that holds collectives** | 8 to 17 us | 82 cases are right, and Gloo refuses the other 7 too. |

The prototypes ran with three ranks on a shared Xeon, and the rest with two on a busy EPYC.

Beside Gloo, by `benchmarks/torch_sums.py`: two ranks on two cores of a busy machine, one job for each version, and the median of three rounds' medians, in us. These are no figures to publish.

| | Gloo | the Python group | native |
|---|--:|--:|--:|
| one node: 4 bytes | 231 | 182 | 14 |
| the same, with `async_op` | 200 | 178 | 19 |
| 64 KiB | 3,622 | 233 | 28 |
| 25 MiB | 20,200 | 10,608 | 8,030 |
| a node a rank: 4 bytes | 179 | 272 | 45 |
| the same, with `async_op` | 191 | 346 | 62 |
| 64 KiB | 3,552 | 358 | 171 |
| 25 MiB | 29,120 | 30,517 | 25,653 |

Later jobs, with more load, were up to twice as slow between nodes: see the comparison's figures below. A long sum is one call of the library on the tensor itself, so its differences are not the binding's.

## On a quiet machine
The three jobs behind the manual's table, in ms a DDP step. For single sums, its median and range are the three jobs.

| Nodes, cores | Gloo | `gloo:4:2` | Latecomer | `latecomer:4` | none |
|---|--:|--:|--:|--:|--:|
| 1, 8 | 136.3, 124.1, 141.4 | 131.8, 139.3, 141.5 | 81.5, 75.5, 113.9 | 81.8, 73.2, 95.8 | 49.9, 49.9, 52.8 |
| 1, 16 | 156.1, 133.4, 133.3 | 147.5, 117.0, 133.6 | 74.8, 77.2, 92.0 | 83.0, 85.4, 95.7 | 62.8, 55.6, 66.0 |
| 8, 8 | 151.9, 128.1, 158.8 | 154.6, 152.8, 165.1 | 157.8, 146.1, 158.2 | 188.2, 145.2, 177.2 | 79.9, 64.0, 70.8 |
| 8, 16 | 141.1, 137.9, 133.7 | 137.7, 122.2, 125.9 | 134.8, 135.5, 124.9 | 116.8, 124.4, 129.1 | 61.8, 51.7, 53.2 |

The third row misses our aim, never to be slower than Gloo. A bucket is one call of the library on its own memory, so we suspect the library's processor time for each byte between nodes. We have not profiled it.

## Several tensors a rank
Gloo adds a rank's tensors first, which rounds twice. We gather them all, and every rank reduces them with the library's exact kernels (`lc_reduce_rows`). That moves far more bytes, for a form that only a group's methods offer.

## Why the wrappers of futures stay
The plan was to delete them. The prototype's gate needs to know only that Python has taken a future: a later collective then waits in its call until that future's callbacks have returned. That fails in two ways.

- *It blocks the caller.* A callback may wait for a collective that the program issues later, and then neither goes on. So our gate queues the collective and returns. To bring it forward,
  it must be told that a callback waits, and `Future::wait` is a condition variable in a final class.
- *It cannot see the program's own futures.* Say that all ranks add two callbacks of one function to futures of their own, and that rank 0 ends the first while the others end the second.
  Every rank calls the back end from the same line with the same stack, exactly as in a right program. Only `then` saw the difference. That program was refused before, and would silently sum unrelated tensors.

Refusing every collective from a callback of such a future would also need the wrapper. So `_futures.py` stays, to name callbacks and give them turns. The queue and the comparison of places moved to C++,
and a program without callbacks runs none of our Python in a collective.

**The comparison stays too:** a maximum of seven integers beside each collective. A rank whose callback has failed must ask the others what they have added, and they cannot know that it will ask. Comparing only
where a rank has callbacks would make a logger on rank 0 a mismatch. In flight beside the collective, it could not be told from noise on a busy machine. With and without it, in turn, one float took
13, 17, 8 and 13, 14, 10 us on one node, and 77, 105, 95 and 97, 131, 103 us on two.

**A blocking call ends its own turn.** The Python version woke the group's thread and was woken by it. `async_op=True` still does, and takes 5 to 10 us longer.

## What the dispatcher took away
Each of these was right or refused before, and would have become silently wrong. Gloo has them all. We found them by playing the old tests and some odd tensors on both versions.

- The operators' schemas do not say that they write. So a negated or conjugated view is resolved into a copy, and the sum is lost: -1 where -3 is right.
- `make_fx` records a call, but not its `wait`. A replayed `async_op=True` or `recv` went on with the old data.

`_dispatch.py` registers kernels for just those keys. A kernel for `PreDispatch` was never reached, because the Python dispatcher comes first. We left one change: a collective of meta or fake tensors does nothing,
where we raised an error. PyTorch's own inference of shapes relies on that.

That change gave wrong sums. If one rank's tensor was on `meta`, its next collective was summed with the others' present one, with no error: 101 for steps of 1 and 100. So it was after
the dispatcher's error for a quantized, CSR, MKL-DNN or nested tensor. These now take a place, as a call that we refuse. So do [fake tensors and PyTorch's own errors](bugs/torch-refusals-took-no-place.md).

## Timeouts
The group's timeout was the job's deadline, so a group with another timeout needed a job of its own. `barrier(timeout=)` may also be *longer* than the group's. A deadline for each communicator, in the node's
memory, lets a slow rank overwrite a fast one's. So the back end keeps the time itself, and calls `lc_declare_overdue`. The engine notices at its next query for `latecomer status`, which costs a steady step nothing,
and is up to a second late. All subgroups now share the default group's threads and connections.

## Restarts
`torchrun` keeps one store for all attempts. After a kill before `init_process_group` or `new_group`, the ranks' own counters in it differed for good. The obvious cure, `TORCHELASTIC_RESTART_COUNT` in the keys, relies on a count that
each node's agent keeps for itself. So ranks draw tickets (`_meeting.py`), and the test gives them different counts. The list of workers that have exited was stale in the same way.

## Compiling
`Backend.hpp` changed between 2.13 and 2.14, so no wheel can serve both. pip hides the user's PyTorch from a build, by environment variables that `python -E` ignores. Where that finds none, the first import compiles.
A module for another PyTorch is an error, not rebuilt: two environments may share the folder. All files are one unit, of 35 s, since nearly all of that goes to PyTorch's headers.

## What went wrong
- The digest of "no callbacks added" became zero, which also stood for "from a callback". An old test of a failed callback caught the wrong sum.
- On 1.13, a barrier after `new_group` hid that we made a group without Gloo when a member died as that connected.
- A handle kept the very exception that it raised, whose traceback held the handle. The collector cannot see such a cycle through C++, so every failure leaked the program's frames. It now raises a copy.

## PyTorch's own tests

We played the 285 tests of `distributed_test.py`, which comes with PyTorch 2.14.1, on three ranks: as they are for Gloo, and with ours in its place. 195 were skipped on both, most for want of a GPU.
Gloo passed the other 90, and we passed 85. Two of the five expect a back end's name, and three the words of Gloo's errors, where ours raised as they should.
That release's `test_c10d_gloo.py` was not played.
