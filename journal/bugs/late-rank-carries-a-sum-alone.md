# Beyond 128 communicators, a rank that missed the deadline summed alone

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** It got no error, and its slots met the others' next call: a product of ones was 2079027158830024791, with success.

**Cause.** It finished [the set-up's vote](shim-loss-before-a-late-set-up.md) from the letters of ranks that had given up since. The vote said that there was no room, so it carried the sum.

**Fix.** After such a vote all vote again, without a deadline. Those who have given up do not, and so the late rank gets their error.

**Test.** `test_the_deadline_holds_beyond_the_communicators_that_can_be_set_up` in `mpi.OpenMpiErrors`.

**Cost.** One more exchange in the first sum on each such communicator.
