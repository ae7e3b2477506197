# What may the shim start in MPI, and when?

**The problem.** Ranks must start a communicator's collectives in one order. The shim adds collectives of its own, and makes progress in calls in which MPI makes none.
Open MPI's `MPI_Comm_idup` starts collectives from within that progress, so [a right program got a wrong sum](bugs/open-copy-crosses-a-sum.md).

**The rule.** The shim starts nothing in MPI that ranks could order differently from the program's own calls.

## Every place

| Where | What it does in MPI | Why the order holds |
|---|---|---|
| A blocking call that is taken, and the library's waits | Probes | MPI's own call would make progress too |
| A nonblocking call that is taken, and a persistent sum's start | Probes | Not while a copy is open |
| A buffered send, and `MPI_Start` once there is one | Probes | Not while a copy is open |
| A wait, a test, a probe, a blocking send or receive | Tests the backlog, and starts later rounds and barriers | Each collective of the program's on that communicator first waits for those, or starts them. `MPI_Comm_idup` starts them all, and beside an open copy the backlog stays empty |
| The start of a carried sum | Starts rounds, and tests older sums | Behind the older sums of its communicator. Beside an open copy it starts everything, and tests nothing |
| A blocking carried sum | Blocking allreduces, and a barrier | Within the program's call, on all ranks, after a flush |
| A reduce beside bystanders | A barrier | Within the program's call or from the backlog, on all ranks, whatever the type |
| A constructor, and a set-up without a name | Blocking allreduces and allgathers | Within the program's collective, after a flush |
| Any other set-up | Sends and receives | On a communicator of the shim's own, and named by their meeting |
| A persistent sum's `_init` | Blocking collectives, a split, or persistent requests | After a flush. It makes progress where Open MPI's makes none, so it first ends the copies of its communicator, and then waits up to 2 s for any other |
| `MPI_Init`, `MPI_Finalize`, spawns, connections and sessions | The roll call, the settings and the summary | Within that collective, before the program has the communicator or after it is done with it |

The 2 s are a compromise. Another rank may begin its copy only after a message that this one sends later, so a wait without a limit could hang a right program. No wait gives a wrong sum if the program starts a nonblocking collective on that copy's parent next.
The wait cannot help if only some members of the copy make an `_init`: three ranks then summed 1000 each to 2005 (`test_some_ranks_may_make_a_persistent_sum_beside_an_open_copy`, marked).
An `_init` that waits without progress would deadlock with a member that first waits for the copy. One that waits for nobody would be right, but it must set the library's communicator up in the background, which was not built.

## Options for open copies

| Option | Outcome |
|---|---|
| Never probe in a nonblocking start | [A transfer then stands still](bugs/last-rank-never-moves-mpi.md) on the rank that comes last. It does not mend the barrier. |
| Carry sums on a private copy of each communicator | Not built. It halves MPICH's 2,048 contexts, and the private copy of an `MPI_Comm_idup` has the same race with our own rounds. |
| Carry sums by sends and receives | Not built. Nobody would drive them while a rank is blocked in a call that cannot be polled. |
| **Know the open copies, and hold still beside them** | Ranks may differ in whether one is open, so only *when* a collective starts depends on it, and never *whether*. |

## Closing a carried sum

| Option | Outcome |
|---|---|
| The library's barrier in the place of MPI's | A later call that is taken must come after it, and so starts it early. A root that stopped after `MPI_Ireduce` would then leave the others successful, which MPI's barrier prevents. |
| A second library communicator for the closings | Not built. A nonblocking call cannot set one up, so every communicator would need two. |
| Sum the slots in the library, as integers | Not built. 8 KiB for each `long double`, so it needs rounds, with the same question of order. |
| **MPI's barrier, and then the library's** | All or none if the second starts in its turn. If it had to start early, the first still holds, and an error says that it is in doubt. |

## Calls that are passed on

They succeed beside a lost rank exactly as without us. In a plain program of three ranks whose root was stopped, `MPI_Bcast`, `MPI_Gather` and `MPI_Reduce` all gave the two others `MPI_SUCCESS`, under Open MPI 4.1 and 5.0 and MPICH 4.0.
[Two attempts](bugs/calls-of-mpis-are-not-agreed.md) to add an agreement are in the journal: it hangs programs that count on leaving early.

## MPICH's tests

We played MPICH 4.0.2's tests of communicators, and of nonblocking, persistent and intercommunicator collectives, with those of threads for `MPI_Comm_idup` and collectives. Each ran once under the shim, on two emulated nodes of three busy cores, for at most 20 s.
One that failed was played again without the shim. `ctxalloc`, `ctxsplit` and `ic2` were left out for their size, as were those that do not compile against an MPI.

| MPI | Pass | Fail without the shim too | Differ |
|---|--:|--:|---|
| Open MPI 4.1 | 51 | 5 | `comm_idup_nb`. Played five more times for 8 s, it never ended, with the shim or without |
| Open MPI 5.0 | 72 | 6 | |
| MPICH 4.0 | 73 | 4 | `cmsplit2`, on 12 ranks. It passes in 40 s, and in 9 s without the shim |
| MPICH 5.0 | 77 | 1 | |
| The standard interface | 75 | 3 | |

`comm_idup_iallreduce` now passes under all five. Running out of time counts as failing, so some of the third column may only be slow.
