# A `with` block kept its communicator until the exit

**Found by.** An independent tester (a model) of unusual sites.

**Showed.** 11 MiB and a descriptor for each call of a function whose shared result outlived the block.

**Cause.** The ranks decided once, at the free, whether any of them needed the memory.

**Fix.** In each later farewell of the job, a rank offers the communicators that it no longer needs, and those that all their ranks offer are freed.
A second farewell on the communicator itself was rejected: it would stay open for as long as one rank kept its result, and count against the deadline.

**Cost.** The memory goes back only at the next free that all those ranks take part in, which makes one more allgather.

**Test.** `python.Leaving`.
