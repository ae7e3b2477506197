# Idle communicators

**Decision.** A communicator that its process has left for another gives the pages of its free blocks back to the system. [`runtime/trimmer`](../src/runtime/trimmer.hpp) has the rule.
**Communicators still do not share blocks,** so twenty that are all in use cost twenty times one.

## The problem

Each communicator kept its staged inputs, partial sums and results for good, about 1.4 vectors for each rank. The shim only parks one that the program frees.
So a job of four ranks that had summed 4 MiB on each of 40, and freed them all, stayed 880 MiB larger. Under plain Open MPI it is 17.

## Options

Only the last was built.

| | For | Against |
|---|---|---|
| One pool for the node | Communicators in use share too, and their pages stay warm. | A paused rank may write a failed communicator's blocks at any time, so those could never come back, and somebody must find their last user. A block is free by its own communicator's ledger, which other processes may not have. Splicing, registrations and forks all take a block to lie in the communicator's file. |
| Staging from the process's heap | It has one writer. | On four ranks that is under half of the memory. |
| The shim trims when it parks | No thread. | It does nothing for idle ones, and a loop of dup, sum and free would fault every page in each round. |
| Trim in the next call | No thread. | A program that has freed them all makes no next call. |
| A thread, and a patience that grows | Works for the engine and for scripts. A program with one communicator sees nothing of it. | Each of several that take turns pays for new pages once, or up to four times if its turns are seconds apart. |

The trimmer takes no lock of the communicator's. It becomes a block's holder and then looks at the borrower, and a lender does the reverse. So a paused trimmer keeps one block, and holds up nobody.

Boards are never trimmed, since a paused player relies on their stamps. Nor is anything between nodes over libfabric: a card would go on sending the pages that it had registered.

## What it gains

| Four ranks on one node, 4 MiB | before | now |
|---|--:|--:|
| growth 2 s after freeing 40 under the shim, MiB | 880 | 14 |
| shared memory of one, MiB | | 19 to 24 |
| of twenty, after a sum on each | | 22 |
| private memory of each further one, KiB a rank | 90 | 61 |

The goal was that twenty cost under a tenth more than one. It is missed. With the bookkeeping that each has from its making, they cost about 6 MiB more on these four ranks, **which is a quarter.**
Between nodes, what the engine has received adds 0.6 MiB a node to each, for 10 to 20 s.

## Wrong guesses

- **That the shared blocks were all.** A process's own list of blocks had 40 KiB, all touched, so it now lies in the file, where only one page is.
  And a call that is too long for its window leaves 4 MiB in the C library's arena of each `lc-stream` thread. That is not mended.

## The test that failed by chance

The test compared twenty, of which the last had summed once since its trim, with a first that had summed three times. It allowed a tenth more, and failed once in a whole run of CI.
Both figures vary with the order of arrival. In 70 runs the first took 6.3 to 7.2 MB a rank and the last 4.4 to 5.7. In the failure the first took 5.1, about one block less for the node, and the twenty a usual 6.2. That failure did not repeat in about 120 runs.

**The test had passed only because the first usually touches a block more than the last.** The nineteen idle ones keep 1.1 to 1.3 MB a rank, private memory included, which is a fifth of one in use and no tenth.
It now holds the idle ones to 80 KiB a rank each, or 1.56 MB. The old limit left them 1.4 to 2.7 MB. A full block that is not given back adds 1 MB.
A second reader (a model) accepted it, and asked for a bound on the one in use. That is its count of blocks, 32 MiB, which is looser than the 23 or so that the old test left it.
