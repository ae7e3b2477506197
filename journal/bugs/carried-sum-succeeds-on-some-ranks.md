# A carried sum succeeded on only some ranks, with no sign of doubt

**Found by** a reader (a model) of the guarantees. It was a known issue of f3f81d39.

**Showed.** A rank stopped within MPI's closing barrier of a nonblocking sum of `long double`. Some survivors succeeded, and the others' error said nothing of that.
A nonblocking reduce to a group of several ranks on an intercommunicator succeeded beside a root that had never called it.

**Cause.** MPI's barrier can end on some ranks only. The reduce had none, because its bystanders cannot tell that it is carried.

**Fix.** Where the communicator is set up, the library's barrier follows MPI's, and a rank that has an error aborts in its place. A persistent sum leases a communicator for that. Any error that may stand beside a success begins with "in doubt".
Every reduce with bystanders now ends with a barrier, whatever its type. That was [rejected before](calls-of-mpis-are-not-agreed.md), for ranks without the shim, but the roll call has since ruled those out.
[The options](../shim-order-in-mpi.md#closing-a-carried-sum) are in the journal.

**Tests.** `test_one_that_loses_a_rank_within_mpis_barrier_fails_on_all_beyond_doubt` and `test_a_reduce_to_a_group_of_several_fails_in_doubt_beside_its_lost_root` in `mpi.*Errors`;
`EverySum.KeepsItsPlaceWhateverTypeTheBystandersPass` and `OtherFloatingTypes.KeepTheirPlaceAmongSumsThatAreTaken`.

**Cost.** One more barrier for a nonblocking sum of a type that the library lacks. Bystanders wait for a reduce, also of integers. Neither was timed.
Under ULFM the error is MPI's own code, whose text we cannot change.
