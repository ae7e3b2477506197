# Limits, forks and failed allocations

**Decision.** Shared memory fits itself to `ulimit -f` and `-v`. A forked child cannot harm its parent's job, and a failed allocation or a faulty message is an error, not a crash.

A cold read of the code listed ways in which a healthy program could lose its job through no fault of the network. The tests in
`tests/runtime` and `tests/protocol` that cover them crash or fail on the code before.

## `ulimit -f` and `ulimit -v`

A communicator's shared file was 2^62 bytes long, with 256 GiB set aside for each purpose of each rank, and each of those was mapped 256 MiB at a time.
Nothing ever had to grow, so nothing needed a lock. But the limit on file size holds for files in memory too, so any `ulimit -f` killed every rank with SIGXFSZ.
And a rank among 16 could map 9 GiB for its first step.

| considered | why not |
|---|---|
| Smaller fixed ranges, scaled to the limit | 68 ranges for 32 ranks, of which one needs most of the space, and a new set for each shrink. |
| A file for each block | A rank must open it through its creator, who may have died after the commit. A committed result would then be out of reach. |
| System V segments, which `ulimit -f` does not count | They can only be mapped whole, and a machine has 4,096. |
| Mapping a prefix of the file that doubles | Old mappings must stay, so it takes up to four times what is used. |

**Now the file is handed out from the front** by one compare-and-swap (`shm/comm_file`), and is as long as the limit allows. The pools reuse their blocks
as before. **Each process maps it in windows** as it touches them (`shm/region`): 1 GiB each without a limit, so that most jobs need one, and 8 MiB under
4 GiB. `Region::at` is still two loads and a comparison. The control structures have a mapping of their exact size, and no lookup at all.

What takes the space is not data. A partial sum needs room for its worst case, in which it is as large as all its inputs, and has two sides: for 32 ranks
and 4 MiB that is 257 MiB, of which 9 are touched. Blocks were powers of two, so this took 512. They are now a sixteenth over a power of two. Under a limit
fewer operations are in flight, and library buffers beyond an eighth of the address space, over all local ranks, are staged like private ones, so that
nobody has to map them. With that, 32 ranks run two busy communicators, thirty idle ones and a shrink under `-f` of 1 GiB and `-v` of 4 GiB.

Our threads no longer take their stacks' size from `ulimit -s`, which Fortran users set to gigabytes.

Not done: a shrink does not reuse its parent's blocks. An evicted rank that was only paused may wake up and finish a sum into them, so reuse needs
proof that every local process has let go or died. Under `ulimit -f` a communicator can therefore be shrunk only so often before it must be duplicated.

## Forks

A child that freed a communicator, if only in a static destructor, posted a barrier into its parent's slots. Its copies of the sockets stayed open when
the parent died. And memory from `MPI_Alloc_mem`, which a program may take for ordinary memory, was shared with it.

A fork handler now points all our descriptors at `/dev/null`. We do not close them, because the buffers of our log files are flushed when the child exits, and
must not reach a file that has since been given the same number. The communicators' memory is not mapped in the child at all.

For library buffers the cheap way is to map the same file privately in the child. It then cannot write to its parent, but sees what the parent writes
later. A program that forks to write a checkpoint would save a torn state and never know. So the touched pages are copied before the fork, and the private
mapping is only the fallback where there is no room for that.

## Failed allocations

The rule was already that an exception fails the communicator. It did not hold where the exception struck the reporting itself, a destructor, or a call that
was half made:

- A streamer that could not start made `lc_iallreduce` fail and keep its request. The test that unmaps the buffers after an error crashed.
- A call that failed before it was queued was skipped, and this rank's next would have been matched with the others' last.
- A rank that could not map a committed result threw again while handling that, and left its request queued.
- An engine that could not set up a communicator forgot it, and its ranks waited for ever.

The few steps that must happen, once in a communicator's life, now retry after freeing a reserve of 2 MiB (`base/out_of_memory`). Texts are left out if there
is no room for them. `tests/runtime/exhaustion_test.cpp` fails the n-th allocation of the caller, the engine or the streamer, alone or with all that follow for
30 ms. CI tries a dozen places in each; the first 724 were all tried once, and every call gave the right result or an error.

## Messages from a faulty peer

The participant's fuzzer could not find such things: it fed bytes to node 0, ignored where messages went, and almost never
got a piece through. We rewrote it to play any node under any schedule, with its own pieces and jobs in between, and with a host that checks all that a real
one takes on trust. The first version found nothing in 40 s, not even the known bug, because its events had different lengths and each mutation garbled all that followed.
With events of one size it found a job or a local piece for an operation that a peer had ended too soon within 30 s, and then the contribution that names its
receiver as delegate. Reading found a third: a witness that is told to commit what it never voted for breaks the ledger's invariant at its next vote. After the fixes, 1.5 million runs
found nothing.
