# A worker never ended, though its parent had freed the communicator

**Found by.** An independent tester (a model) of the PyTorch back end and the Python package.

**Showed.** Rank 0 destroyed its group and joined its worker, which had left that to the exit. Both hung.

**Cause.** An exiting rank's farewell said that it needed the memory, so the others put their free off until their own exits.

**Fix.** It now says that it is exiting, and the others free on a thread, since that rank comes only after its exit handlers.

**Still open:** a rank that waits for another's process *before* it frees. We tried to let the exiting rank abort its communicators after a second, and go. The wait ended, and a communicator of the three other ranks went on working.
But their `free` of the world raised, as it then would in every right program whose rank 0 writes its output at the end. A real cure needs a way to leave a communicator without failing it, which the protocol lacks.

The freeing thread is the library's, which is told the exit status. With one of Python's, a rank that then exited with an error still waited for the other's exit handlers.

**Test.** `python.Leaving`, and the marked `python.OpenLeaving`.

**Cost.** None is known. Nothing was timed.
