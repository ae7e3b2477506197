# A wrapper whose helper looks MPI up was bypassed

**Found by** the author (a model) of [the refusal of wrappers](wrapper-that-no-call-reaches.md). It was a known issue of f3f81d39.

**Showed.** The wrapper got its calls under plain MPI, and none under the shim, without a word.

**Cause.** The shim guessed, from the names that a library and its dependencies use, whether it was a wrapper or a serial solver's stand-ins.

**Fix.** It asks what it can know: whether it may have moved MPI forward. If so, every library behind MPI that defines one of its C calls is refused. If the program itself links or preloads MPI, the order is as without the shim, and nothing is newly bypassed.
The search of a library's dependencies is deleted. An evident wrapper is still refused in the second case, as before.

**Tests.** `test_also_if_it_leaves_it_to_a_helper_to_look_mpi_up` and `test_stand_ins_that_the_shim_would_displace_are_refused_unless_mpi_is_preloaded` in `mpi.*PlugIns`.

**Cost.** A Python or Fortran program that loads stand-ins, as sequential MUMPS has, must preload MPI's library. The message names it.
