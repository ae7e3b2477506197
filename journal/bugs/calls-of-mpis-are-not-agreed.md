# Calls that MPI does succeed on only some ranks after a loss

**Found by** a reader (a model) of the guarantees.

**Shows.** The root of an `MPI_Gather`, or of a carried `MPI_Reduce`, is frozen before the call. The others get `MPI_SUCCESS`. No value is wrong.

**Cause.** MPI lets a rank leave once its own part is done.

**Tried.** A wrapper followed each gather with a sum that is taken. In three runs of three, the first survivor to return then had the error, after 1.3 s. It cannot close the bug:

- It needs a library communicator of the same ranks. Most sums are carried just because there is none: across jobs, in sessions, or after a failed set-up. More calls of MPI's cannot replace it, since the last one can again end on some ranks only.
- A nonblocking call's agreement could begin only when MPI has ended the call, which ranks see in different orders.
- A blocking collective of MPI's cannot be interrupted, so a rank that waits in one for the lost rank can only be ended.

It would serve blocking calls on communicators that are set up, and make each wait for all ranks. `LATECOMER_MPI_CALLS=all` does that for the calls that can be taken; [its cost](../shim-default-choice.md) is why it is not the default.

**Kept** for blocking carried sums on such communicators, which are those of `long double` and the other types that the library lacks, and the largest reduce-scatters. A barrier of the library's goes before the sum too, so that a rank that never comes
gives the others an error, and does not end the job. That costs two barriers a sum, and no rank leaves such an `MPI_Reduce` early.

**Test.** `long_double_sum` in `tests/mpi/whole_step_test.py`. Three tests in `mpi.OpenBugs` were marked: for a gather, and for a blocking and a nonblocking carried sum.

A tester's lead, that a survivor under MPICH sometimes logs no error after a kill during a carried sum, is Hydra's doing, as far as a like program shows: it kills all ranks as soon as one has ended.
Survivors had logged their error in 1 job of 6. With a script that hid the death from Hydra for 1.5 s, all had in 6 of 6.

**Tried in the shim.** Two of the library's barriers enclosed each blocking gather, scatter, all-to-all and scan. The first marked test then passed, and the second did not. But a program hung whose root receives a message before its gather, while the sender sends it after.
The standard does not promise that this ends, but it does under the shim today, and the manual says that ranks usually go on early. Any agreement would hang it, since no rank may succeed before all have entered. So this was not kept.

**Tried for nonblocking sums.** Where the communicator was set up, a sum of `long double` of up to 64 KiB from all ranks together went as an allgather of the library's, and each rank added the numbers.
`test_a_nonblocking_carried_sum_succeeds_on_all_ranks_or_none`, which sums one number, then passed, and so did Open MPI 4's tests of sums. It was not kept. A rank receives the whole vector of every other, so long sums stay as they are, and on 8,192 ranks even one number is beyond that limit.
By reading, it also loses the slots' seals: ranks that pass two types of one size would get a wrong value where they now get an error.

## Fixed for carried sums

**Wrong guess.** Above, we dropped MPI's own barrier because it too can end on some ranks only. But by then every rank has its result. What shows in plain use is a root that has none, beside ranks that report success.

**Fix.** A rank enters a barrier of MPI's once its rounds have ended. For a nonblocking sum the backlog starts it, like a later round, and so it keeps its place among the communicator's collectives. A persistent sum has a persistent barrier.

| Option | Outcome |
|---|---|
| Start the barrier with the first round | Needs no backlog, but shows only that all have begun. A root that stops after its `MPI_Ireduce` leaves the others successful. It is what a flush must do. |
| Close with the library's `lc_ibarrier`, where there is a communicator | On paper only. It would be a full agreement, but every nonblocking call that is taken would have to flush the sums before it. |
| A barrier beside ranks that pass `MPI_PROC_NULL` | On paper only. They may pass any count and type, so they cannot tell that the sum is carried, and would not join. The root's broadcast closes a blocking sum instead, since they do nothing in one. A nonblocking broadcast would put their count of collectives out of step, so that form has no closing. |

**Tried afterwards,** in a plain program of three ranks: an `MPI_Ibcast` after the `MPI_Ireduce` with a bystander, and then the program's own `MPI_Ibarrier`, which was given 15 s.

| Who broadcasts | Open MPI 4.1 | MPICH 4.0 |
|---|---|---|
| All, one byte | ends | ends |
| All but the bystander, as in a sum that only they know to be carried | never ends | never ends |
| Only the bystander, as in a reduce that is passed on | never ends | never ends |
| The bystander one byte, and the others none | never ends | ends |

So the shim would have to add a real broadcast to every such reduce, of integers too. That is the third row as soon as a spawned or connected rank runs without the shim, and such a program is right today. It was not built.

Short sums now stay in the backlog, which only long ones did. Reading found two hangs that this would have added: a blocking collective waited for a persistent sum that other ranks start only afterwards, and, under ULFM, for a sum with a frozen member. It now waits only for rounds, and not for a persistent sum's.

**Tests.** `test_no_blocking_carried_sum_succeeds_beside_a_lost_rank` and `test_nor_does_a_nonblocking_one_even_if_that_rank_had_begun_it` in `tests/mpi/whole_step_test.py`, and `Persistent.ASumMayStartBeforeOrAfterABlockingCollective`.

**Cost.** A barrier for each sum, which we have not timed. A communicator's nonblocking carried sums no longer overlap each other, and [a task of MPICH's](progress-thread-deadlocks-with-a-carried-sum.md) can now meet a short one in the backlog.

**Calls that are passed on** stay MPI's. Without the shim, Open MPI 4's `MPI_Gather` also returns success while its root is stopped. `docs/mpi.md` has that as a limit, with what is left for carried sums.
