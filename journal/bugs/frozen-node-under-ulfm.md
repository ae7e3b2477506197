# Under ULFM, MPI's own calls never heard of a frozen node

**Found by** a reader (a model) of the guarantees.

**Showed.** With an error handler, a receive from a frozen node waited for ever.

**Cause.** The shim left all losses to MPI, so as not to fail calls among survivors. Open MPI notices only deaths.

**Fix.** Sends, receives, probes and waits are polled under ULFM too. If the library has lost a rank and MPI knows of no loss 0.1 s later, one such call on each survivor raises `MPIX_ERR_PROC_FAILED`.
A receive from any source polls a probe, because its nonblocking form has another class of error.

**Left.** Blocking collectives, `MPI_Sendrecv` from any source, the agreement and the shrink still wait for that rank, and only a job's first loss is brought in this way. Only MPI could end those calls, by taking the rank for dead. A rank that comes back could then no longer go on
with the others, as the manual says it does.

**Test.** In `mpi.RareLosses`: `test_under_ulfm_a_receive_hears_of_a_frozen_node`, and, marked in `mpi.OpenLosses`, `test_under_ulfm_a_shrink_leaves_a_frozen_node_out`.

**Cost.** Those calls poll under ULFM. That was not timed.

**Tried.** After an agreed verdict, the shim told Open MPI that the rank had failed, by `ompi_errhandler_proc_failed_internal`. The marked test then passed. But a rank that was paused for 3 s was left out for good, and hung after its error, so that the job never ended.
Today that job finishes on all ranks, so this was not kept. Telling MPI only after a much longer silence would need a sign that a blamed rank is back, and a way to end it. That has not been tried.

**Also open,** from an independent tester (a model) of the shim: a wait raises this loss on the world, whose handler may be fatal. The shim does not know a request's communicator. No fix was tried.
