# Are the changed tests as strict as before?

A second reader (a model), who wrote none of the fixes, read every test that was changed or removed after f3f81d39, and the pages that make promises, up to 69b6cc0b.

## Not as strict

| What | How it is looser | Outcome |
|---|---|---|
| `Strikes.MakeSickOnlyOneLauncherThatHasThreeInAnHour` | It went with a rewrite of its file, though its code stayed. | It is back, unchanged. |
| `CheckpointPlaces.AreOnAnotherNodeAndUnderAnotherSwitch`, and `docs/failures.md` | A copy is under another switch if no switch has over half of the ranks. That was three quarters. A rank needs room for five parts, where four were promised and never enough. | The switch is an open bug. The test now covers every rank under a smaller one. |
| `Supervisor.ASecondFaultDoesNotPutOffTheErrorForAStall` | It now hands the supervisor the transport's report, so it no longer tests the rule for stalls. A new test on real processes covers a cut of TCP, but no other stall. | **It hid a step back.** If a node loses TCP packets of over 60 bytes, and is cut off 0.6 to 1.1 s later, the errors took 2.0 to 2.75 s in five jobs of five. With f3f81d39 they took at most 1.9 s. It was mended, and a test on real processes now plays it. |
| `LostCrates.AreSentAgainByAnyRank` | It counts the repeated datagrams only if every rank has a core. | Right, since crowded ranks send none. Its checks of results are the same. |
| `docs/pytorch.md` | A sparse input is now defined as PyTorch adds up its repeated indices, with rounding. | It is an open bug, with a marked test. |
| `docs/failures.md` | It names cases in which a restore misses a save. | Each is an open bug. One more, on a shrunken world, is the price of a late fix, and only the list of open bugs names it. |
| `docs/failures.md` | A split whose larger communicator has failed can get an error even for what it has saved since. | It is an open bug, with a marked test. |

## As strict, or stricter

| What | Why |
|---|---|
| `LeftOut.test_survivors_can_if_a_verdict_has_blamed_the_rest` | Its successor demands success with or without a verdict. |
| `CheckpointChoice.*`, `Stock.*`, `SpareRuleTest` | They were rewritten for the new rule. What two deleted cases held of restores is now played on real processes, in `checkpoints.Histories`. |
| `TimeLimits.OfAStalledLink` | Two rows changed with the rule, by which a peer keeps its whole silence. |
| The planted bugs of `tests/recovery` and `tests/script` | Three moved with their code, and one is new. |
| Four marked tests of the shim and of cut recordings | They lost their marks, and demand more. |
| The secret under Slurm | The job's secret may no longer be carried at all. |
| `AlteredRecords`, `Launcher.OfAnotherVersionIsNamedAsTheCause`, the tests of frames, slots and payloads, and a fuzzer | They follow a new round, version, key or type. |
| The failed allocation in a first halo | It fails another allocation of the same call, since the old one is gone. |
| Python's `test_a_communicator_is_freed_once_every_rank_has_dropped_its_result` | It compares the sets of mapped files, and no longer the numbers of mappings. Any file that a freed communicator leaves still fails it. A further mapping of an older file does not. |
| The limit on a silent host's saved output | It follows the new limit, a share of the disk, and now bounds the file from above too. |
| Two tests of PyTorch | One has a message for a sleep, and one covers more calls and groups, five times each and not twenty. |

`docs/guarantees.md` is unchanged, and `SECURITY.md` promises more. No limit, timing, workload or seed of an earlier scenario has changed in `tests/faults`, `tests/pauses` or `tests/rdma`.

## Rules of use

Fifteen open bugs had become rules of use, and lost their tests. Each now has a fix, a marked test, or a run that goes just as wrong without Latecomer.

| Bugs | Now |
|---|---|
| A stale `irecv` | [Fixed](bugs/torch-irecv-is-stale-after-a-barrier.md) |
| A named pipe that is open only briefly; a frozen launcher loses its place | Marked again |
| A killed feeder; an unseen filter; a stage that fails unseen; a program without its environment; two jobs of one name | [As wrong under MPI's and PyTorch's launchers](wrong-without-our-launcher.md) |
| Three mispairings in PyTorch | [The same wrong values on Gloo](bugs/torch-wrong-programs-beside-gloo.md) |
| Two kinds of pointer under GFortran | [As wrong with plain MPI](bugs/fortran-miscompiled-pointers.md) |
| Calls that the shim passes on succeed beside a lost rank | [As without the shim](shim-order-in-mpi.md#calls-that-are-passed-on) |
| A write into an open call's input | One of two ranks overwrote its zeros after `MPI_Iallreduce` of 1,000 and of 131,072 doubles. Under Open MPI 4.1 both got the new values, with `MPI_SUCCESS`. MPICH 4.0 gave zeros. |
