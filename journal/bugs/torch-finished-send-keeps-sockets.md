# The handle of a finished send hid its rank's exit

**Found by.** An independent tester (a model) of the PyTorch back end and the Python package.

**Showed.** A peer's `recv` waited for the group's timeout.

**Cause.** The handle kept Gloo's, and so its sockets, while the rank waited at the exit.

**Fix.** It lets go of Gloo's after the wait. A handle that was never waited for, or a Gloo group of the program's own, still keeps its sockets until Python drops it.

**Test.** `torch.Survivors`.

**Cost.** None is known. Nothing was timed.
