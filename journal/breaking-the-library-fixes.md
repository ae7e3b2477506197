# Trying to break the fixes in the shim, Fortran, forks and PyTorch's graphs

Someone who had written none of them held the documents against the product, with variations that the tests lacked. All ran on one machine, with emulated nodes and no sanitizer.

## Found

| | How |
|---|---|
| [A wrong sum of an array that ends at -1](bugs/transposed-matrix-that-ends-at-minus-1.md) | Reading how an assumed size is told, then giving the forms such bounds |
| [A wrong broadcast at its root](bugs/broadcast-unpacked-over-its-input.md) | Naming a library buffer as a request's input and, shifted or reversed, as its output |
| [A deadlock of a persistent sum](bugs/persistent-sum-held-behind-a-long-one.md) | Reading the backlog's rule of order |
| [Rounded sums after a mere warning](bugs/plug-in-bypasses-the-shim.md) | Its author's doubt, and an `mprotect` that fails |

## Tried in vain

**The shim,** built for Debian's MPIs, under Open MPI 4 and 5 and MPICH 4 and 5.

- About 65,000 random sums against MPFR (every 37th number in the middle of long ones), on 3, 4 and 7 ranks. They mixed the four reductions, three forms, real and complex of both widths, odd counts,
  empty blocks, in place, `MPI_Alloc_mem`, reversed, unprepared and intercommunicators, and sessions before, during and after a world. Each rank chose its own order of starts and one of nine ways to wait.
  Values had subnormals, overflow, cancellation, signed zeros and NaNs. Flushing to zero, other rounding modes and traps changed nothing.
- Communicators freed under their sums; persistent sums freed at different times on each rank, or never; sums inside `MPI_Finalize` and across it; three threads; windows, files and constructors
  among a long sum's rounds; 3,000 sums in flight; 100,000 restarts; the `mpi_assert` hints.
- Persistent sums from `mpi` and `mpi_f08`.

**Fortran,** with GFortran 12 and 16 and flang: some 50 kinds of expression, directly and through wrappers; strings; and random batches of up to 40 requests of every kind, whose inputs were overwritten
and freed at once, and which ended in eight ways and any order. GFortran 12 itself crashed in the long program at `z%im`, though not on that call alone, so it ran without complex parts.

**Forks:** 192 children read buffers and results of up to 40 MB after their parents had reused them, also from an aborted communicator. The 128 with room were right, and the 64 without faulted.

**PyTorch 2.14:** 25 programs under 15 tracers and transforms, six under Inductor, and 16 uses of `wait_tensor`. Three kinds were silently wrong, and each is so with Gloo too: the guide lists them.
`torch.compile` raises an error at a direct `group.allreduce`. So does `torch.func.vjp` at a collective, where Gloo does not.

**Not tried:** a shim compiled against version 5 of either MPI, spawned ranks, lost ranks, and PyTorch 1.13.

## Tests that were changed or deleted

| Test | Verdict |
|---|---|
| `Fork.AChildHoldsNothingOfTheJob` | It exempts the file of stages, which is new, and which every process of a rank must inherit. Its lock is one that no child inherits. The check of mappings is stricter. |
| `Shortage.ASumFails...` | It asked for an error where the sum must be carried. Its successor asks for exact bits. |
| Two of `OpenCallbacks` | Both had ranks issue different collectives of one shape, which a rule of use forbids. |
| `buffer_forms_test.py`, `hidden_copies_test.f90`, `own_wrappers.f90`, `lifetimes_test.f90` | Their successors demand right answers where those allowed a refusal. One thing is less: the forms do not meet `lc_allreduce_shared`, which reads its input by the same code. |
| `module_test.f90` | It asked for a refusal of gaps, and for a halo by addresses. Both are gone from the module. |
| `parts_test.f90` | One call that worked is refused, because it looks like one that was wrong. The changelog has the step. |
| `bindings.F90`, `failures_test.cpp`, `memory_test.cpp`, both `jobs_test.py` | Only additions. |
