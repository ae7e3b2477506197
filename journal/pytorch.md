# The PyTorch back end

**Decision.** A process group written in Python, over the same ctypes binding as the rest of the package. It hands the library each
tensor's address, and one thread for each group waits for the requests while the program computes.

## Python, not a C++ extension
An extension must be compiled against the user's own PyTorch and its C++ ABI, so one installed copy could not serve a cluster. DDP makes a few calls of
megabytes a step, and Python's cost is lost in them: an allreduce of one float among 8 ranks takes 0.09 ms, and 0.9 ms or more on Gloo. The price is three traps.

- **PyTorch 1.13 drops the Python half of a `Work`** once only C++ refers to it, and `wait()` then has nothing to end it. So it is
  [kept for as long as C++ holds it](bugs/work-forgotten-by-python.md).
- **`Future.set_exception` is a value to C++.** It stores the exception as the result, for Python to raise later. We return the child of a `then` whose
  callback raises, which C++ does see as an error. That is how `backward()` names a lost rank.
- **A callback may issue a collective and wait for it,** as the PowerSGD hook does. On the only completing thread that would never end, so a collective issued from
  that thread is completed on the spot. [Its place in the order](bugs/callbacks-issue-in-any-order.md) came later.

## Starting
Only a subgroup's members reach the back end, which rules out `lc_comm_split`. `lc_comm_create` takes just the members and an allgather, and we make that from
the group's store. PyTorch's timeout becomes the deadline, whose error names the absent rank. A deadline belongs to a job, so a group with another timeout gets a job of its own.

`latecomer run` sets no `MASTER_PORT`. It could pick a free port, but PyTorch would bind it seconds later, when something else may have it. Instead rank 0
opens the store on port 0 and broadcasts the address over a short-lived communicator.

Freeing groups, `send`, `recv` and sparse tensors [came later](pytorch-groups.md). Gather, scatter and all-to-all involve everybody, and are halo exchanges.

## Speed
`benchmarks/ddp.py`: eight layers of 1,024 x 1,024 floats, 4 samples and one thread a rank, Debian's PyTorch 1.13.1 with the reference BLAS. All runs are real, on private
buffers, with agreed completion, and with the back ends taking turns. `gloo:8:4` has buckets of 8 MB and four connections; the default is 25 MB and one. Steps are in ms.

**16 two-core machines,** a rank each, one rank 50 ms late in every step (`benchmarks/results/machines/ddp-16.jsonl`). The goal was 1.5 times faster, and it is 2.6.

| gloo | gloo:8:2 | gloo:100:4 | latecomer | latecomer:4 | no communication |
|---|---|---|---|---|---|
| 926, 938, 885 | 969, 960, 1,055 | 910, 911, 915 | 340, 348, 354 | 414, 408, 405 | 93, 85, 77 |

Our six runs ended with one set of weights. Gloo's changed with the bucket size.

**8 ranks on a quiet 32-core virtual machine.** The goals were 1.4 on one node and 1.25 on four emulated ones. Gloo uses loopback TCP either way.

| | the best Gloo | Latecomer | ratio of medians | no communication |
|---|---|---|--:|---|
| one node, a core a rank | 180, 161, 167 (8:2) | 127, 124, 117 | 1.35 | 85, 80, 100 |
| four nodes, a core a rank | 161, 175, 156 (100) | 133, 151, 147 | 1.10 | |
| one node, two cores a rank | 135, 137, 157 (8:4) | 115, 118, 120 | 1.17 | 74, 100, 85 |
| four nodes, two cores a rank | 138, 149, 148 (8:4) | 119, 148, 134 (4 MB) | 1.10 | |

A second series, on another such machine and after the engine had gained its I/O threads. Its speed drifted by a third, for all contenders together:

| | the best Gloo | Latecomer | ratio of medians | no communication |
|---|---|---|--:|---|
| one node, a core a rank | 146, 148, 213, 209, 188, 152 (8:2) | 99, 107, 143, 148, 107, 99 | 1.59 | 73, 78, 113, 112, 82, 76 |
| four nodes, a core a rank | 181, 204, 206, 172, 160, 198 | 189, 198, 187, 165, 194, 173 (4 MB) | 1.01 | |
| one node, two cores a rank | 156, 155, 153, 137, 150, 150 (8:4) | 133, 140, 95, 127, 126, 128 | 1.19 | 102, 108, 72, 105, 94, 82 |
| four nodes, two cores a rank | 167, 159, 154, 161, 174, 163 (8:4) | 150, 158, 148, 136, 150, 157 (4 MB) | 1.08 | |

Against the better Gloo of its own round, the first row's runs give 1.39 to 1.76, with a median of 1.46. So with a core for each rank, one node is at its goal, but not in every series.
With spare cores it is not, and four emulated nodes miss theirs clearly.

On reserved cores of a busy machine, one node with a core a rank gave 1.59 (180, 182, 183, 179 against 113, 114, 114, 114) and 1.53 (198, 202, 198
against 125, 130, 141), and the other three rows 1.08, 1.13 and 1.06.

The trial that set the goals had compared a hook with untuned Gloo on a busy machine, and we had hoped to be within 5 ms of the floor. We are 20 to 40 ms above it on one node.

- **On one node** each rank copies its 34 MB into shared memory, sums its share, and copies 34 MB out: 17 ms of its core, where Gloo takes 42 to 60. With a core for each rank none of that
  can be hidden. With two, Gloo hides most of its own, and even a free allreduce would hardly reach the goal. Buckets in library memory would save the first copy, but version 1.13
  has no way to move a storage under DDP's views of it.
- **On four emulated nodes** the kernel's TCP takes the same cores, and two ranks a node save only half of the traffic. An exact partial takes 4.6 bytes for a float's 4. An allreduce of
  32 MiB alone takes 76 to 86 ms there, and 86 to 92 on Gloo. Most of the gradients are in the last bucket, which nothing overlaps.

Tried on a busy machine with a core for each rank, two runs each, and dropped:

| the completing thread | one node | four nodes |
|---|---|---|
| waits in the library (kept) | 119, 120 | 167, 173 |
| tests, and sleeps for 0.3 ms | 122, 118 | 174, 179 |
| runs at idle priority | 123, 118 | 173, 163 |

Pieces of 128 KiB once seemed to save 13 ms on four nodes, but that did not repeat. Keeping `malloc` from returning memory changed nothing for either back end.

## What went wrong
- The test that weights do not depend on the buckets could not fail at first: the model fitted into DDP's first bucket, whose size is fixed. We noticed because Gloo passed it too.
- Debian's `torchrun` crashes on Python 3.11 before it starts any worker, unless its output is redirected.

Version 2 could not be installed here. Its names, its `devices` argument and its way of adopting a Python group come from reading its sources, and are untested.

`python3-torch` adds 147 packages and 564 MB to CI, and took 29 s to install. Its tests take about 45 s of three or four cores, mostly in `import torch`.
