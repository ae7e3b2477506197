# Both lists of cases, and variations of them

**The question.** Two outside lists reproduce the bugs of c4d0b85 and the gaps of c2d6a585. Do they pass, and were the faults' whole kinds fixed, or only those cases?

Both were played at 5c64cc6c, on six cores of a loaded virtual machine, up to three cases at a time. 57 of the quick ones were played again at c0af307b, after the fixes below, and all passed.

| List | Groups | Pass | Do not |
|---|---|--:|---|
| Gaps | wrong answers, current software, ordinary clusters, fabrics | 31 of 31 | |
| | large nodes and failures | 6 of 8 | the watchdog's wake-ups; the restart of 128 ranks |
| Bugs | wrong answers, security, crashes | 61 of 63 | two in Fortran's retired form |
| | late errors, evictions, faults over libfabric | 35 of 36 | a queue of the job's own bytes |

## Those that do not pass

- **The watchdog's wake-ups.** The case allows five a second, and there are still ten. They now [fall together](watchdogs-in-step.md), which the case does not measure.
  To pass it, rounds would need 250 ms, and so would the gap that counts as a pause. That was left alone.
- **The restart of 128 ranks** took 7.1 s, beside a build on the same six cores. We suspected a rare stall, but 15 more jobs took 1.7 to 2.3 s there.
  On 32 quiet cores it takes 1.07, 0.97 and 1.33 s, against a goal of 1.5 s.
- **Fortran.** Both fail to compile ("no specific function for the generic"), so they give no wrong answer. Ported by the changelog's table, both are right. A request on `atoms%force` is summed, where a refusal would have done.
- **A queue of 2 s of the job's own vectors,** at 2 Mbit/s, evicts a node after 1.3 s. It failed at c2d6a585 too, and is a [known issue](../docs/known-issues.md).
  A queue of 1 s evicted nobody in 480 jobs, which is too few to show none in 2,000.

One more failed by our own mistake, and passed once that was mended: conda-forge's Python was first on the `PATH`, and has no `os.pidfd_open`. No case expects `lc_comm_shrink` itself to [wait for a late verdict](overtime.md).

## Variations

| Of | Tried | Found |
|---|---|---|
| Containers | seven sets of namespaces and launchers | [With a host name each, they silently shared no memory](bugs/named-containers-share-no-memory.md). Fixed. |
| Thread-local data | up to 400 MiB, three stack limits, four transports | [Data aligned to megabytes crashed our threads](bugs/aligned-thread-local-data.md). Fixed. |
| PyTorch | 64 more features beside Gloo | The flight recorder stayed empty. Fixed, as below. |
| Firewalls | seven: TCP or UDP, in or out, dropped or rejected | Each is named by `lc_init` in 4 to 5 s. |
| Networks | bridges with equal addresses, a dead default route, equal host names, 127.0.1.1, a name that moves | All jobs ran. |
| Nested launchers | nine | Six ran, and three were refused with the cause. |
| Tables | 28 forms | 21 were read, and six refused with the cause. A final Ctrl-Z is refused only as a line without fields. |
| The shim | the other MPI, floats, other reductions, `PMPI_` in a plug-in, ULFM without rank 0, resumes 5 and 12 s apart, recordings of puts and all-to-alls | Nothing. `MPI_Request_get_status_all` of a persistent sum fails in MPICH itself. |
| The launcher and forks | under `--hosts`, a grandchild, the users swapped | Nothing. |

Of the cases at scale, only the uneven resume was varied.

**PyTorch's 89 features:** 82 are right, and Gloo refuses the other seven too. Of the 64 more, two differed from Gloo:

- *The flight recorder.* PyTorch has a hook that feeds it for any back end. It takes a stack trace in every call, so we attach it only if the recorder is given a size, where Gloo records by default.
  Attaching it while the back end is made failed, since the group has no back end yet. The hook keeps its group alive, so it goes with our half of the group, which a destroy drops.
- *The future of `all_gather_single`* holds the whole output, where Gloo's holds a chunk for each rank. The values are the same. Ours did so at c2d6a585, so it stays.

## The goals, and what was seen to pass

Names with a dot are CTest's. They ran at 513bc649.

| Goal | Evidence |
|---|---|
| A shim for MPI 5's interface; a wrong shim is a message; a program may call both | `mpi.Interfaces`, `mpi.wrong_shim`, `mpi.abi_half_ported_on_2` |
| Every call of MPI 4.1 is covered | `mpi.EveryCall` |
| ULFM, with exact sums | `mpi.Ulfm` |
| The shim's tests on Open MPI 5 and MPICH 5 | five each of `mpi.current_openmpi_*`, `mpi.current_mpich_*` and `mpi.abi_*` |
| A native back end with Gloo's features, and none newly wrong | all 12 of `torch.*`; three kills under `torchrun`, each resumed with the same bits |
| `lc_init` finds an address, tries both protocols, and names the fault | `launch.Namespaces.*`. "At once" is 4 s, and 9 s for a wrong MTU. |
| Containers share memory; threads run | `launch.Containers`, `launch.Threads.*` |
| Installing without root, from a package and a git URL, with GCC and Clang | `packaging.WithoutRoot`, `packaging.WithoutRootByClang`, `packaging.Packages` |
| The summary's shares; a recording says what it lacks; spreadsheets | `mpi.OpenMpiTraffic`, `mpi.MpichTraffic`, `workload.FolderTest.ReadsTablesAsSpreadsheetsSaveThem` |
| One command, by ssh and Slurm | the four of `launch.Hosts*` |
| Quick restarts, and spares, for node 0 too | `launch.RestartsInTime`, the three of `launch.Spares*`. On 32 quiet cores a loss of power costs 3.1 to 3.3 s. |
| An uneven resume | the five of `faults.*suspended*` |
