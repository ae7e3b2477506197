# Under the shim, a second loss did not reach probes, files and windows

**Showed.** With an error handler, a survivor looped over `MPI_Iprobe` for a rank that was lost after the first. It had no error. Nor did a fence among survivors end.

**Cause.** The shim listened only to the world, and a communicator fails once.

**Fix.** After a loss, a thread of each survivor shrinks the world and listens to the result, and so on (`src/mpi/survivors.hpp`). Each loss is news to
probes, and to calls whose members are known. Where no shrink is possible, probes raise the old error every 1.5 s, as tests do.

**Test.** In `tests/mpi/whole_step_test.py`: `test_a_loop_over_a_probe_hears_of_each_further_loss`, `test_without_a_quorum_it_has_the_first_error_again` and
`test_a_second_loss_ends_a_call_on_the_survivors_window`.

**Cost.** Nothing before a loss. After one, a thread and a communicator that last until the exit. A rank that had entered `MPI_Finalize` by the first loss counts as lost too.

A further loss within a node that has no quorum has [its own page](second-loss-without-a-quorum.md).
