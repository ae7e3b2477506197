# Carried sums hung after a handler that jumps, and beside a blocked thread

**Found by** an independent tester (a model) of the MPI shim. Both were new in f3f81d39.

**Showed.** Under ULFM, a handler did `longjmp` to the repair, and the next carried sum never returned. With `MPI_THREAD_MULTIPLE` from MPI's own setting, a sum hung while another thread was in `MPI_Recv`.

**Cause.** MPI called the handler from a round that the shim tested under the backlog's lock. And only `MPI_Init_thread` noted the threads.

**Fix.** MPI gets a stand-in for each handler. While the shim advances a sum, that holds the call back, and the sum's own wait makes it. The shim asks `MPI_Query_thread`.
A jump out of a collective also left the alarm a pointer into the stack, which it read after a loss. The stand-in now drops that first.

**Options that lost** (reasoned). Setting `MPI_ERRORS_RETURN` around each test changes what other threads see, and a persistent sum may outlive its communicator. Testing outside the lock leaves a request that nobody owns after a jump.

**Tests.** `test_a_handler_may_jump_out_of_the_wait_for_a_carried_sum` in `mpi.Ulfm`, `test_a_call_that_a_handler_has_jumped_out_of_is_not_watched_any_more` in `mpi.OpenMpiErrors`, and `mpi.*_sums_threads_by_setting`.

**Cost.** None known. Beyond 64 different handler functions, and for Open MPI's Fortran handlers, MPI calls the handler as before.
