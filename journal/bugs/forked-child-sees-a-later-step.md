# A forked child saved a later step's result

**Showed.** A program forked at step 1, to save a shared result while it went on. The child wrote step 9's numbers, with no error. In Python no
explicit release was needed: `total = comm.allreduce_shared(grid)` in a loop, and a `multiprocessing.Process`.

**Causes.** There were three, and the third was found only by testing the shim.

1. The child inherited the read-only mapping of the node's results. Once the parent had released a block, a later call reused it.
2. Library buffers were copied for the child. But without room for the copy it got a private mapping of the file, which shows the parent's later writes.
3. Under Debian's MPICH, a child did not have its `MPI_Alloc_mem` blocks as they were, even with room. Under Open MPI it did. The likely reason is
   UCX, which replaces `mremap` by a hook of its own.

**Fix.** No child inherits any shared mapping. Just before a `fork`, the parent copies the results and buffers that it holds. The child puts
inaccessible pages in place of the mappings, and moves the copies over them, by bare system calls. So whatever has no copy faults: what memory was lacking for,
what had been given back, and everything in a child of `clone`, which runs no handlers. A lock for each communicator keeps other threads from getting or releasing a
result between the copy and the fork. A grandchild inherits the copies as ordinary memory.

**Options that lost.** None but the last was built.

- *The child keeps a hold on the block.* That needs no copy, but the node would have to learn when any descendant ends, and a child could use up the pool.
- *Every child faults on results.* Safe, but it refuses saving in the background, which is why programs fork.
- *One table of all results, and `mprotect` on each that has no copy.* This was the prototype. It costs an allocation and a global lock in each step,
  leaves released results readable, and `mprotect` on a part of a mapping can itself fail.

**Left.** The copy is not atomic with the fork. A library buffer that another thread is writing can be older in the child than the rest of its memory.

**Tests.** Six of `Fork.*` in `runtime.fork`, from `SharedResultsStayAsTheyWereAlsoInAGrandchild` on, `Memory.AForkedChildHasItsBlocksAsTheyWere`, and
`test_a_child_of_multiprocessing_saves_the_step_at_which_it_started`.

**Cost.** Two uncontended locks for each shared result. Two ranks on a busy virtual machine, old and new in turn, five runs' medians:

| | Before | After |
|---|---|---|
| A shared sum of 8 KiB and its release, µs | 3.0, 6.2, 5.8, 2.8, 5.8 | 2.4, 3.1, 6.2, 3.2, 3.2 |
| `fork` with a result of 4 MiB held, ms | 0.18 to 0.24 | 2.7 to 3.4 |

The first row is all noise.
