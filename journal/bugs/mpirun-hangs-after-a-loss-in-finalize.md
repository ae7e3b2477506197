# Open MPI 4's launcher hung after a loss in MPI_Finalize

**Showed.** `mpi.OpenMpiErrors` hung once, in the clean-up of `test_a_loss_ends_a_finalize_that_has_outlasted_the_deadline_after_an_error`. It had passed 20 times alone.
Its steps, with 12 to 40 jobs at a time on four busy cores, brought the hang back. No result was wrong.

**Cause.** `MPI_Finalize` waits for all ranks in a fence of PMIx, which the launcher serves. The shim's alarm ended the survivors there. In Open MPI 4.1.4 with PMIx 4.2.2, the launcher's PMIx thread then sometimes waits for a mutex for ever,
and its main thread waits for that thread. All eight hung launchers had that thread so. We suspect freed memory, but had no symbols. The test's signals are not needed, and nor is the shim.
So any job could hang whose survivors handled a loss and went on to `MPI_Finalize`.

| Two ranks exit while they wait for a stopped third. Half of the jobs also get the test's signals | Hung |
|---|--:|
| Without the shim, in `MPI_Finalize` | 4 of 119 |
| Without the shim, in `MPI_Barrier` | 0 of 300 |
| The test's job, before | 4 of 505 |
| The test's job, after | 0 of 856 |

**Fix.** Under Open MPI, the shim passes two barriers of MPI's before it lets `MPI_Finalize` go on. So the alarm finds the survivors there, and none of those jobs entered the fence. Under ULFM or `async_mpi_finalize` it does not, since survivors may then finalize.

**Wrong guesses.** *One barrier.* The launcher sends CONT a second before TERM. The stopped rank then woke, found the others' messages, and entered the fence. It cannot pass a second barrier, which a rank that has ended never entered.
*Barriers whatever `async_mpi_finalize` says.* With that and `--enable-recovery`, survivors of a kill used to finalize, and were then ended as stuck. The table's last row is from before that exception.
*That the launcher's crashes were the same fault.* A TERM while it ends a job makes it crash in `PMIx_Finalize` in a third of the jobs or more, with or without a fence or the shim. It does end then.

**Test.** `test_survivors_do_not_end_while_they_wait_in_the_launcher` sees each call of the fence, so it needs no load. It failed before, and with one barrier. The test that hung is unchanged.

**Cost.** Two barriers at the end of a job, which were not timed.
