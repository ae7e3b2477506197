# A forked child's handler changed every rank's sum

**Found by** a model that read the fork handlers while classing the known wrong results.

**Showed.** A `pthread_atfork` handler that was older than `MPI_Init` cleared a table from `MPI_Alloc_mem` in the child. That cleared the parent's, and the sum was 1 where plain MPI gives 2.

**Cause.** Shared mappings are kept from children by `MADV_DONTFORK`. But our first handler lifted that for each `fork`, so that the child would find their addresses taken, and our last one replaced them. Whatever ran between the two had the parent's pages: an older handler in the child, or a child of `clone` that was made meanwhile.

**Fix.** One rule: nothing that protects the parent depends on a handler.

- The ban is never lifted. Each `fork` renews it, because `ibv_dereg_mr` can lift it too.
- A process is known by a pointer in a page with `MADV_WIPEONFORK`. So calls are refused from a child's first instruction on. Before, `lc_alloc` in a child of `clone` could have mapped the parent's file anew. A child's handler may now fork again, where it hung.

The handlers only serve the child. The one that gives it its copies is registered as the library is loaded, so all that `main` registers find them. The one that prepares is still registered in `lc_init`, for [a program that locks its own `malloc`](fork-handler-deadlocks.md).
Each process has its own list of what follows a fork, so the count of forks and the child's clearing of those lists are gone.

**Options that lost.** Only the first was built.

| Option | Why not |
|---|---|
| Only register the child's handler at load | It mends the case, but another library's constructor, or a Python module, can register earlier. |
| Ordinary memory from `MPI_Alloc_mem` | It costs every right program a copy in each sum, and leaves `lc_alloc` as it was. |
| Make the parent's mapping private or read-only during the fork | Its other threads, and the engine, use it meanwhile. |
| Move the copies into place, whatever is there | An earlier handler may have mapped memory into the gap, and would lose it without a word. |
| Map far from the addresses that the kernel hands out | That would keep the gaps free, but needs a guess at each layout of the address space, sanitizers' included. |

**Left,** all in the child alone. A handler from before the library's load faults if it touches a library buffer. If it maps memory just where a buffer belongs, the child ends with a message. The kernel fills a gap from the top and we fill a window from the bottom, so that should take a nearly full window, or a buffer larger than one.
A signal's handler that forks during a `fork` still hangs the rank.

**Tests.** `ForkOrder.*`, in `runtime.fork`. Seven of the eight fail or hang on the code before. The eighth guards what an earlier handler maps.

**Cost.** Two more system calls in the child for each buffer and result that is held, one fewer in the parent for each window, and one more load in each call. None was timed.
