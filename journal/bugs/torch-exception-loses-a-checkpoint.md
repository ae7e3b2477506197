# An uncaught exception lost the checkpoint of `async_save`

**Found by** an independent tester (a model) of the PyTorch back end.

**Showed.** All ranks started a save and then raised. On Gloo the checkpoint was whole. Ours lacked its metadata.

**Cause.** [An earlier fix](python-exception-beside-a-thread.md) aborts every communicator before Python waits for its threads.

**Fix.** PyTorch's groups are left alone until the thread pools have finished. Then only those are aborted whose latest collective came from the main thread, where the other ranks may be waiting for it.

**Test.** `torch.Exceptions`.

**Cost.** The other ranks hear of the exception only once the pools have finished. A plain thread that has not yet made its first collective in the main thread's group still finds it aborted.
