# A PyTorch worker's exit left the others waiting

**Showed.** After one rank's `sys.exit(1)`, the others stood in `recv` or `new_group` until the group's timeout, and no launcher saw a
failure.

**Cause.** The rank waited at exit for the others, who were waiting outside the library. Python's exit handlers are not told the exit code.

**Fix.** The wait has moved to a handler in C, which is told, and aborts unless the code is 0. A worker that exits closes its Gloo groups
and leaves a mark in the store. The waits in `new_group` poll for that mark, and for a loss in the default group.

**Test.** `torch.Exits`, and `python.Lifetimes`.

**Cost.** `new_group` has one more barrier in the store, polled every 10 ms.
