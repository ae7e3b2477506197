# A revocation missed a persistent sum that the revoker had freed

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** Under ULFM, a rank freed its idle persistent sum and then revoked. A member that waited for that sum never returned.

**Cause.** The free had parked the sum's own communicator, and the revocation aborted only those in use.

**Fix.** A revocation also drops every parked communicator of persistent sums, which the pool may do at any time.

**Test.** `test_a_revocation_ends_a_persistent_sum_that_the_revoker_has_freed`.

**Cost.** After a revocation, the next persistent sums make new communicators.
