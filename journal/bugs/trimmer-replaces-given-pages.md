# A shared result's address got other pages

**Found by** an independent tester (a model) who read the code against Linux and libfabric.

**Showed.** A program hands the result of `lc_allreduce_shared` to MPI, releases it, and sums on another communicator. A later result has the same address but new pages, so an MPI that caches registrations by address could send the earlier one. A pipe that held the page showed that.

**Cause.** The trimmer gave the pages back by `fallocate`, which no such cache notices.

**Fix.** A block that a program has ever held keeps its pages until the communicator is freed. Library buffers did already, and nothing else that is trimmed is ever given to a program.
Retiring the address instead would give the memory back, but use up the communicator's file in a long job.

**Test.** `Payloads.KeepTheirPagesOnceAProgramHasHeldThem`.

**Cost.** An idle communicator keeps the blocks of its shared results: about one vector for a node, not for each rank.
