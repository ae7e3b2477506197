# Any collective on one of MPICH's thread communicators ended the job

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** Under MPICH 5, a barrier or sum after `MPIX_Threadcomm_start` failed with "Invalid rank".

**Cause.** Such a communicator's size counts threads, and its group only processes. The shim translated that many ranks of the group.

**Fix.** It is treated like an intercommunicator: sums are carried, and so exact, and other calls are passed on.

**Test.** `test_sums_among_mpichs_threads_are_exact` in `mpi.RareCalls`.

**Cost.** None known.
