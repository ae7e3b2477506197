# A constructor that ran before the shim's kept MPI's own address

**Found by** an independent tester (a model) of the MPI shim. It was a known issue of 90f3ae10.

**Showed.** A library looked `MPI_Allreduce` up in its constructor and kept the address in a shared mapping. MPI rounded its sums, without a word.

**Cause.** Other libraries were initialised before the shim. It then [searched memory](address-of-mpis-kept-by-a-constructor.md) for MPI's addresses, which cannot find all of them.

**Fix.** The shim is linked with `-z initfirst`, so MPI's symbols are changed before any constructor runs. The search is gone. So are the hand-over of an early `MPI_Init` to a wrapper, and the refusal of a plug-in that starts MPI that early, which now works. Another library with that flag is refused, since the linker keeps only one.

**What the flag alone lacks.**
- The C library has not set `environ` yet. The constructor sets it from its third argument.
- A first sketch kept the shim's `dlopen` of MPI's library. By our knowledge of glibc's loader, that runs the constructors of MPI and of the C library there and then, with no arguments, so the process would lose its name. The shim now reads MPI's symbol table instead, and a test checks the name.
- Before glibc 2.34, `libpthread` has the flag too, and the library that is loaded last wins. Refusing that would refuse every program on such clusters, and ignoring it would bring the bug back. So the shim also defines `__gmon_start__`, which each library's start-up code calls before its constructors. A program that is built with `-pg` can have its own, and is refused there.
  This was tested with an empty library of that name and flag under glibc 2.36, and not under an old glibc.

**Test.** In `tests/mpi/plug_ins_test.py`: `test_one_that_has_looked_mpi_up_takes_no_sum_past_the_shim`, `test_another_library_that_asks_to_be_initialised_first_is_refused` and the two after it. For the current MPIs, `test_a_wrapper_that_looks_mpi_up_finds_the_shim_and_one_behind_mpi_is_refused`.

**Cost.** A shim that comes only with a plug-in no longer finds addresses that the program took before it opened that. Calls through those go to MPI, as they did before the shim came.
