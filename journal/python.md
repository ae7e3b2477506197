# The Python package

**Decision.** The package uses ctypes, and a small compiled module for the usual calls. One copy of each serves every Python. Waits are made in short turns, so that Ctrl-C gets through.

## ctypes, not an extension module
A cluster has several Pythons, and the one that CMake finds is often not the user's: on the development machine the first on the path had
no NumPy at all. With ctypes one copy serves them all, the build needs no Python headers, and the GIL is released in every call. The price, as
CPU time for an 8-byte allreduce on one rank (three runs on a busy 32-core virtual machine, AMD EPYC):

| | us a call |
|---|---|
| `comm.allreduce(a, out=b)` | 4.8 in each run; up to 8.3 when the machine was busier |
| `lc_allreduce` through bare ctypes | 1.2; up to 1.8 |
| mpi4py on Open MPI, for comparison | 0.4; up to 0.8 |

So the package adds about 4 us. That is lost in a step of a millisecond, but a loop of tiny collectives would be quicker with mpi4py over the
shim. Later checks made that 10 us and more.

## A module for the usual calls
[`quick.cpp`](../python/quick.cpp) takes a call only if it needs nothing but the library, and otherwise declines it. So every refusal, label and stand-in is still written once, in Python.
It reads arrays by the buffer protocol, so it needs neither NumPy's headers nor a particular Python: the one that was built for 3.11 passes the tests on 3.13.

One rank, one busy core, the best of five loops, in us. Each row of changes includes those above it.

| | blocking sum | `iallreduce` and its wait | blocking halo of six blocks | `ihalo` and its wait |
|---|--:|--:|--:|--:|
| ctypes alone | as its request | 20 | as its request | 83 |
| the module makes blocking calls | 2.0 | 20 | 5.2 | 83 |
| and starts and ends requests | 2.2 | 5.0 | 4.3 | 7.3 |
| mpi4py, whose MPI only copies on one rank | 0.8 | 1.0 | | |

In a profile of the blocking sum, the library has 36% of the time, and the interpreter 38%, with the test's own loop. A request's other 3 us are its Python object.

- **A wait that may take long stays in Python.** The module waits for one turn of 0.1 s, and then hands the request over. Waiting on in C would have needed a second copy of the rules for Ctrl-C, for frees by other threads, and for the exit.
- **A start and a wait are not a blocking call.** Between nodes, the engine's thread naps only between blocking calls. So `lc_block_in_next_start` gives a start the blocking form's path, with a limit. Its gain was not timed by itself.
- **It has no exceptions,** since Python's exit unwinds a daemon thread that asks for the GIL, and destructors would then touch objects without it.

### Beside the other interfaces
`benchmarks/interfaces/run.py` on 16 ranks: us after the last arrival, for one blocking sum. **One run, on a shared machine,** so differences of a tenth mean nothing.

| | 1 node: 24 B | 1.4 kB | 40 kB | 4 nodes: 24 B | 1.4 kB | 40 kB |
|---|--:|--:|--:|--:|--:|--:|
| C | 4.8 | 13 | 36 | 46 | 66 | 251 |
| C++ | 5.2 | 17 | 35 | 56 | 72 | 267 |
| Fortran | 5.6 | 16 | 39 | 52 | 62 | 251 |
| the shim | 7.4 | 17 | 37 | 53 | 70 | 248 |
| Open MPI 4.1 | 4.5 | 10 | 125 | 47 | 45 | 171 |
| Python | 11 | 21 | 41 | 54 | 74 | 270 |
| mpi4py | 11 | 18 | 142 | 51 | 56 | 195 |

Python adds 5 to 8 us to C's short calls, and mpi4py 4 to 11 to Open MPI's. Earlier tables had 32 to 54. **Where Python still misses mpi4py's time, C misses Open MPI's.**

What is left in the interfaces:

- C++'s blocking calls on arrays are a start and a wait, so the engine's thread does not nap between them. Calling the blocking forms is a few lines, but most of the runtime's tests would then take another path, and that was not tested.
- PyTorch makes a second collective beside each, to compare the ranks' places, and never blocks in the library's sense.
- Python's other calls, and halos of other types than `float64`, still go through ctypes.

## Arrays in the library's memory
In C, a shared result dies with its communicator and a library buffer with the job. In Python, `total` is still in scope after the `with`
block, and touching it must not crash.

- Refusing to free while arrays are alive makes the ordinary `with` block an error.
- Putting the free off on the ranks that have arrays deadlocks, since freeing is collective: the others wait in it.
- Copying results out defeats their purpose.

So `free()` first gathers one flag from each rank, and if any still needs the memory, all put the real free off until exit. The flag travels
as an `int32` allgather, which the package never issues otherwise. Had it been an ordinary allreduce, a rank that left early could have been
matched with the others' next allreduce, and have given them a wrong sum instead of a mismatch.

## Mistakes take their place in the order
If a wrong dtype only raised, a rank that caught the exception would pair its next call with the others' current one. So any exception from
a collective's checks also makes a refused call, as in C.

## Ctrl-C
Python runs a signal's handler only between calls into C, so a rank that waited for a stuck peer could not be interrupted.

- The idle hook in `lc_config` could call into Python, but it would take the GIL every millisecond, and it could end a wait only by aborting the communicator.
- Polling with `lc_test` and sleeping would add the sleep to every call's latency.
- So the C API gained `lc_wait_for`, and Python waits in turns of 0.1 s. A call that ends within its first turn pays one more look at the clock. The request
  survives the interruption.

Making a communicator has no request, and start-up blocks in other projects' code (PMIx, PyTorch's store). Those calls run on a thread of their own while
the caller waits. If it is interrupted, the other ranks may already count on this one. So the parent is aborted, and so is the new communicator if it
appears after all.

## A rank that exits early
At exit a rank says its farewell, so the others used to read "rank 1 called allgather(1 x int32)" of a program with no allgather in it. Users cannot make that
call, so the package recognises it in the library's text and says that the rank exited. A new kind of operation would have needed no pattern, but it would
have gone through the protocol and the C API for the sake of one message. The cause stays "mismatch", as it is in C for an early `lc_comm_free`.
