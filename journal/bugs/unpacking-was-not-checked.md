# The shim did not check how much MPI had unpacked

**Showed.** Only by reading. MPICH 4.0 can pack less than it is asked to, but no MPI was seen to unpack less.

**Cause.** `Staging::finish` ignored the position that `MPI_Unpack` returns.

**Fix.** A block that was unpacked in part is an error on that rank. Throwing lost: it failed the communicator, though nobody was left waiting.

**Test.** `Failures.ABlockThatMpiUnpacksOnlyInPartIsAnError`, with an `MPI_Unpack` that stops short.

**Cost.** None.
