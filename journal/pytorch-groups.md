# Freeing PyTorch's groups, and what the back end lacked

**Decision.** A destroyed group is freed by a thread of its own, so no rank waits. `send` and `recv` go through a Gloo group, and sparse sums are our own and exact.
GPU tensors stay an error, and PyTorch 2 stays untested, because no machine with either could be had.

## Freeing
Sixty cycles of making and destroying a group took 1,020 files and 850 MB. We had left that because freeing is collective, and programs destroy a group in a `finally` on one rank alone.

- *Free in the call.* It would hang that rank, and version 1.13 has no such call: it only drops its reference.
- *Free on the thread that completes the group's work.* That thread must be joined before the exit's farewells, since Python would otherwise end it inside PyTorch. If it were waiting for a rank that frees its groups
  in another order, both would wait for ever. We saw this on paper.
- **A plain thread for each group** (kept), started by a finaliser or by version 2's `shutdown`. The exit takes over from those that still wait. Making a group also shuts down any that PyTorch has
  forgotten, since a model may keep one until the garbage collector runs.

With two ranks on two emulated nodes, each cycle making two groups and a DDP model, a process has the same 8 threads and 16 sockets after 1, 10, 60 and 100 cycles, and one thread once the last model is gone.

Our first version still grew to 285 sockets by the 60th cycle. They were PyTorch's stores: our allgather's C callback referred to its own object, and that cycle held the store.

## send and recv
- *Our own,* with a communicator for each pair. Making one blocks until the peer comes, and there would be no tags and no "any source".
- *A Gloo group for each pair, made at its first message.* The same wait, and on a thread it can deadlock a ring: a store has one lock, which a waiting `get` holds.
- **One Gloo group beside each of ours, made with it** (kept). It connects all pairs, and a job that never sends should not pay much for that, nor fail from it. So it is left out above 128 ranks, and given 30 s.

`dist.monitored_barrier` compares the back end's name with "gloo", so only the group's method can be offered.

## Sparse sums
Gloo gathers every rank's values and adds them in floating point. A dense sum of the whole tensor would be exact, but as large as the embedding table. We gather only the indices, and make one dense sum over their union.
The price is two short waits within the call.

## GPU buffers in C and under MPI
Asking CUDA about a pointer needs CUDA, and covers one vendor. But a GPU's memory is a range that the host cannot read, and the kernel will say so: `rt_sigprocmask` with no valid operation returns `EFAULT` for it.
Addresses that have passed are remembered, so a loop pays no system call. The tests use a mapping without access. It has not met a real GPU.

The shim could have had a GPU-aware MPI stage such buffers with `MPI_Pack`. We could not have run that, so it is an error there too.
