# Ranks of an Open MPI 5 program ran alone

**Showed.** `latecomer run -n 4` on a program built with Open MPI 5.0.11 gave four jobs of one rank, each with its own input as the total, and exit code 0. The shim changed nothing.

**Cause.** We serve PMI-1. Open MPI 5 speaks only PMIx, and when `PMIx_Init` reaches no server, it warns and runs alone.

**Fix.** Ranks of a job of two or more get `PMIX_NAMESPACE` and no `PMIX_RANK`. `PMIx_Init` then fails with another error than "unreachable", and Open MPI stops in `MPI_Init`
or `MPI_Session_init`, saying to use `mpirun`. A real launcher below us sets both variables, and ours unsets them.

That variable alone broke the two MPIs that worked, which we had not expected. MPICH 5.0.2 refuses to choose between `PMI_SIZE` and a namespace, so it is told `MPIR_CVAR_PMI_VERSION=1`.
Open MPI 4.1.4 prefers PMIx once there is a namespace, so its Flux component gets a higher priority. With its Flux components switched off it ran alone, so it is also given a file that only a singleton opens, and that cannot exist.

| Option | Outcome |
|---|---|
| A bad `PMIX_SECURITY_MODE` | Tried. It stops the program and spares MPICH 5 and Open MPI 4, but also stops an `mpirun` that a rank starts. |
| A bad `PMIX_SERVER_URI41`, `PMIX_SERVER_URI2`, `PMIX_GDS_MODULE`, `PMIX_PTL_MODULE` or buffer type | Tried. The program runs alone. |
| Listen on the port that the URI names, and end the job when a rank calls | Reasoned. We could word the error, but every job gets a port on which strangers must be told from ranks, and a rank in a network namespace of its own would run alone. |
| A FIFO in place of the system server's file, which a lone client looks for | Reasoned. Every job would need a folder, which stays if all its processes are killed at once. |
| Inspect the program, or preload a check | Reasoned. Scripts, `dlopen` and `env LD_PRELOAD=` get round them. |
| Serve PMIx | Not tried. It would make these programs run, and is a feature of its own. |

**Test.** `launch.MpiForPmix` has a mock MPI on the real PMIx library. `launch.OpenMpi5`, `launch.Mpich5` and `launch.OpenMpi4` use the real ones. The four tests of a refusal failed without the fix.
An MPICH built for PMIx alone was not at hand: the mock does what we expect of it, and its error would be its own.

**Cost.** Four variables. A rank's script can no longer run a serial tool that calls Open MPI 5's `MPI_Init`, except through `latecomer run -n 1`.
A program whose environment is cleared, or an MPI that uses neither PMI nor PMIx, cannot be reached in this way.

**Found on the way,** and open with marked tests (`launch.MpirunOpenBugs`): inside a rank, Open MPI 4's `mpirun` crashes on `FLUX_JOB_ID`, and the ranks of Open MPI 5's
cannot share memory, since we make their folder only at a PMI request. Both were so before.

**A cleared environment, found by a second tester.** `latecomer run -n 2 env -i ./program` gave two jobs and exit code 0, for our own programs and under the shim too. The ranks' mark in `ulimit -x`
outlasts `env -i`, so its top bits say whether the job has other ranks. `lc_init` refuses a job of one if they do and no launcher's size is set. Looking at the ancestors' environments lost: the parent may be the
launcher, which has none of the variables. `launch.JobOfOne.IsRefusedIfOurRanksEnvironmentWasCleared` and a test of the shim in `launch.OpenMpi4` failed before. It costs the mark one random bit.
Without the shim none of our code runs in such a program, and under a hard `ulimit -x` there is no mark.
