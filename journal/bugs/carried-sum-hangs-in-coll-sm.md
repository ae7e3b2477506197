# A carried sum hung in Open MPI 4's `coll/sm`

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** With `--mca coll_sm_priority 100`, a sum of 314 doubles on an intercommunicator never ended.

**Cause.** That component fails on elements of over 4 KiB, also without the shim. Our slots were such elements.

**Fix.** Under Open MPI, a blocking sum puts fewer numbers into each slot. A slot of `long double` holds only one, and can still be larger with over 100 ranks and data of an extreme range.

**Test.** `mpi.openmpi_sums_by_coll_sm`.

**Cost.** More slots for data of a wide range. It was not timed.
