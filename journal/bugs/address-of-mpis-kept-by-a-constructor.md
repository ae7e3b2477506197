# A library that looked MPI up in its constructor had its sums rounded

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** A linked library kept what `dlsym` gave for `MPI_Allreduce` on MPI's handle. MPI rounded its sums, without a word, on all five MPIs. So it did for a wrapper that had made its table of addresses read-only.

**Cause.** That constructor runs before the shim's. The shim [replaced such addresses](linked-wrapper-half-bypassed.md) only if it had found a wrapper, and only in pages that were writable.

**Fix.** It always does, also in variables and anonymous pages that have been made read-only. As that now concerns every program, it has the kernel copy each page, so that neither Valgrind nor a thread that unmaps memory is disturbed. It leaves its own stack out.

**What failed.** Reading `/proc/self/mem`. A tester crashed that with a preloaded tracer of `pread` that was not yet initialised, and with an undumpable process, which cannot open the file. It now uses `process_vm_readv` and bare system calls. Where a sandbox forbids that call it reads the file, and in place only if both are denied. With the copy on the heap, the search changed the copy and so missed addresses, in 2 of 1,090 layouts (`test_no_address_on_the_heap_is_missed`).

**Test.** `test_beside_a_tracer_of_files_that_is_initialised_after_the_shim`, `test_nor_does_a_library_that_has_done_so_and_wraps_nothing` and `test_nor_does_one_that_has_made_its_table_read_only` in `tests/mpi/plug_ins_test.py`.

**Cost.** A small program of Open MPI 4 takes 38 ms to start and not 30, in two runs of 40 starts each. Initialised variables that are in the page cache are read too, which took the tester 0.5 s a GB. So is all memory of a process that opens the shim late.

**Later.** An address in shared memory, or in another form, was not found. [The shim now runs first](constructor-before-the-shims.md), and the search is gone. 90f3ae10 has it.
