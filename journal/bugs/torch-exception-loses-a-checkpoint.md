# An uncaught exception lost the checkpoint of `async_save`

**Found by** an independent tester (a model) of the PyTorch back end.

**Showed.** All ranks started a save and then raised. On Gloo the checkpoint was whole. Ours lacked its metadata.

**Cause.** [An earlier fix](python-exception-beside-a-thread.md) aborts every communicator before Python waits for its threads.

**Fix.** While there are other threads, PyTorch's groups are left alone for a second, and for as long as any thread is within `torch.distributed.checkpoint`.
Then only those are aborted whose latest collective came from the main thread, where the other ranks may be waiting for it, and an unused default group.

**What failed.** At first the abort came after Python had joined its thread pools. A tester of the fix blocked a loader in a pool, and the other ranks waited for their timeout.

**Test.** `torch.Exceptions`.

**Cost.** The other ranks hear of the exception a second later, or after the save. A thread that takes longer to make its first collective in the main thread's group finds it aborted.
