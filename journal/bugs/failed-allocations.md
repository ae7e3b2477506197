# One failed allocation crashed or stranded a job

**Showed.** Four ways: a write beyond the list of a node's sums, `std::terminate` in `lc_init`, members left in the allgather of
`lc_comm_create`, and requests still pending on a freed communicator.

**Cause.** A piece got its index before the list grew, and the engine went on feeding the participant that had thrown. A destructor read a
message. `lc_comm_create` allocated outside the steps whose failure it tells the others of. `lc_comm_free` could fail to queue its barrier.

**Fix.** An engine that has aborted tells its participant nothing more, which replaces the special case for entries, and the list grows
first. The destructor gives up quietly. The few small allocations on which others wait, in a create, a shrink and a free, are tried again
with the reserve.

**Test.** `FailedAllocation.InACreateEndsItAlikeForEveryMember`, `.InAFreeStrandsNoRequest`, `FailedAllocationAlone.*` and
`NodeEngine.TellsItsParticipantNothingAfterAnAbort`. For the whole class, [the shortage sweep](../../tests/shortage/README.md).

**Cost.** None.
