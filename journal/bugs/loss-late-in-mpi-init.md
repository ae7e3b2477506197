# A node that froze late in `MPI_Init` hung the job

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** A node froze within 3 ms of the library's start. In 5 jobs of 22 the others waited for ever, without a word.

**Cause.** The shim made two more communicators through MPI before it listened for losses. A lookout [did the like](cut-as-a-lookout-starts.md).

**Fix.** It listens as soon as `lc_init` has returned, and a loss then ends the job.

**Test.** `test_a_loss_just_after_the_library_has_started_ends_the_job` in `mpi.RareLosses`. The tester's case then passed in 40 jobs of 40.

**Cost.** None known.

**Left.** The same at the other end: nothing watches MPI's own last barrier (`test_a_node_that_freezes_late_in_mpi_finalize_is_noticed`, marked). No fix was tried.
