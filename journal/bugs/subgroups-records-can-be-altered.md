# The records of `lc_comm_create` could be altered

**Showed.** Once start-up's records were signed, a second reading found that those of `lc_comm_create` were not, though PyTorch's subgroups
send them through the same store. Given the records of an earlier call, it returned `LC_OK`. Those name the id and the memory of the earlier
communicator, which was still in use.

**Cause.** Whatever the caller's allgather returned was believed.

**Fix.** Each record is signed with the job's key, and the second round with the whole first. A process takes an id or a file from a record
only once, so an old one is refused before any memory is opened.

A third reading looked for a legal call that this refuses, and found none. A token covers the job's key, which is new after a rejoin, and a serial
number that its sender never repeats. The same ranks were created again and again: from two threads at once, after an allgather had failed in
either round, after a shrink and after a rejoin.

**Test.** `runtime.altered_create`.

**Cost.** The allgather moves 40 bytes a rank, not 24, and each rank checks every signature. A process keeps up to two 16-byte tokens for each
call, for good.
