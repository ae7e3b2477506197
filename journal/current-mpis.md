# What do current MPIs need of the shim?

**Decision.** A third build of the same sources serves MPI 5's standard interface. Under ULFM, MPI reports losses in its own calls, and we report them in ours, with its classes of error.

We had only run Debian 12's MPIs. Under MPICH 5.0.2 a program from `mpicc_abi` crashed, and under Open MPI 5.0.11 one that used ULFM was aborted in an `MPI_Iprobe` that it never called.

## Telling MPIs apart
The shim looked for the one other MPI's symbol in the global scope. That missed the standard interface, which has neither symbol, and any MPI that an interpreter had opened privately.
Now it asks each loaded object that defines `PMPI_Init`. Having `MPI_Abi_get_version` proves nothing: MPICH's own interface has it too, and answers -1.
The library's idle hook shares that code. The standard's thread levels are 1,024 apart, so its constants for those had to move into the table too.

## ULFM

| Question | Options | Chosen |
|---|---|---|
| Who tells a rank that waits in MPI? | Our alarm, as elsewhere. Our alarm, only for ranks that MPI has not reported. MPI alone. | MPI alone. The alarm cannot tell whom a call waits for, and ULFM promises that a call among survivors succeeds. The second option fails such calls whenever MPI's detector is slower than ours, and gains nothing: a shrink waits until MPI agrees. |
| How does a revocation reach a rank that waits in the library? | It polls `MPIX_Comm_is_revoked`. The revoker aborts the library's communicator. | The abort, which costs nothing until then. |
| Who sets a communicator up? | Every constructor. Every constructor, and an `MPIX_Comm_agree` after it. Only the shrink. | Only the shrink, and otherwise the first blocking call. A constructor can fail on some ranks, and our agreement could be matched with the program's. |
| Which code does a taken call return? | One of our own within ULFM's class, with our text. The class itself. | The class, because programs compare codes with it. The text is lost. |
| What does the idle hook probe? | The world, with errors ignored. `MPI_COMM_SELF`. | The second. In Open MPI it polls the network too, and cannot fail. |

The options that lost were reasoned about, and not built. We expected to have to shrink the library's world as well, but `lc_comm_create` works on a failed one,
also without a quorum and with a rank that was given up and has come back.

Two failures of the new tests were Open MPI's, and came without the shim too:
- `MPI_Finalize` hung in its last fence within the first two jobs of each of three series, with three of six ranks killed. With `async_mpi_finalize`, 100 jobs of 100 ended.
- A nonblocking collective that meets the loss between two of its stages gives no ULFM class: the 21st job without the shim, and the 6th and 7th with it, whose carried sums have several rounds. For those, the shim now supplies the class.

Three of six ranks were also killed at random times within 33 ms, and so during repairs: 75 jobs of 75, on one, three and six nodes, ended with exact sums.

MPICH's ULFM was not tried, and the shim does not look for it.

## Every call
A test takes each function of the three current headers, and requires it to be the shim's or on a list of local calls. It found `MPI_Parrived` under Open MPI 5, and the large-count buffered sends.
Reading the list found that the buffer flushes and the persistent constructors were seen but not watched, so that a loss left them stuck.

## Testing on five MPIs
Building the shims and tests again for each current MPI would double their share of the build. Those MPIs have the binary interfaces of Debian's, so the same programs run with another library path,
and a test checks which library they got. Only the standard interface is compiled anew. [The test of installing](installing.md) builds shims against the current headers.

MPICH 5.0.2 differed three times, each time also without the shim. It returns a success after calling a handler of the program's, so one test now uses `MPI_ERRORS_RETURN`. It raises the errors of `MPI_Waitall` on
`MPI_COMM_SELF`, which now returns them in the tests. And it prints complaints about
its own lock if an attribute's callback communicates inside `MPI_Request_free`.
