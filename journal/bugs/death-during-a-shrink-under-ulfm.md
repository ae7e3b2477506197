# Under ULFM, a death during `MPIX_Comm_shrink` could hang all survivors

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** Of 37 jobs with one kill, 2 hung.

**Cause.** The shim's vote on the new communicator failed on some ranks only, and the rest waited in it for those. Open MPI ends a collective everywhere only if the member died after the communicator was made, as far as we can tell.

**Fix.** The shrink is followed by `MPIX_Comm_agree`, after which all know of such a death. No rank votes on a communicator that it knows to have lost a member.

**Test.** `test_under_ulfm_a_shrink_ends_though_a_rank_dies_in_it` in `mpi.RareLosses`. None of 100 of the tester's jobs hung.

**Cost.** One more agreement in each shrink. It was not timed.
