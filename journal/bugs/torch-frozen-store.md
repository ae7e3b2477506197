# Survivors hung on a frozen store

**Found by.** An independent tester (a model) of the PyTorch back end and the Python package.

**Showed.** If rank 0 served the store and froze, the others had their error in time but never exited, and `new_group` never returned.

**Cause.** A store's `add` waits for its answer without a limit, and cannot be interrupted.

**Fix.** Each of our requests to a store runs on a thread that can be left behind. It is given up after 1 s if rank 0 or a member is lost, and otherwise after the group's timeout, or 10 s at exit.
The other wait without a limit at exit was for a running callback, which now has 10 s after a loss. In the tester's cases, `new_group` failed after 1.7 s, and the survivor ended 1.9 s after its error.

**Cost.** A thread for each request while a group is made. Python 3.12.0 to 3.12.2 start no thread at exit, so there an early exit is not announced to `new_group`.

**Test.** `torch.FrozenStore` and `torch.Survivors`.
