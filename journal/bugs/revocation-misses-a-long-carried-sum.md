# A revocation missed a carried persistent sum of several rounds

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** Its wait never returned, and so the shrink hung.

**Cause.** Such a sum runs on a copy of the program's communicator, which nobody revoked.

**Fix.** Whoever waits for it asks whether the original is revoked, and then revokes the copy. That also works if the revoker has freed its request.

**Test.** `test_and_one_that_is_carried_in_several_rounds` in `mpi.RareCalls`.

**Cost.** None known.
