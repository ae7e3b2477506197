# A plug-in's sums bypassed the shim

**Showed.** conda-forge's LAMMPS opens PLUMED with `RTLD_DEEPBIND`. Under the shim, the energy after 200 steps depended on Open MPI's allreduce
algorithm, and the summary counted 4,824 of 7,348 allreduces.

**Cause.** Such a plug-in searches its own dependencies before the program's, so it finds the real MPI first.

**Fix.** As it is loaded, the shim points the real functions' entries in MPI's dynamic symbol table at itself, and binds again any reference that
had already been bound to one ([`redirection.hpp`](../../src/mpi/redirection.hpp)). The second part is needed because a preloaded library's constructor runs
*after* those of the program's other libraries, which may open plug-ins.

**Options that lost.** None was built.

- *Wrap `dlopen`, and drop the flag.* The plug-in loses its own versions of other symbols, which is why it was opened so.
- *Wrap `dlopen`, and rebind afterwards.* That misses constructors and `dlsym`. Any wrapper also becomes `dlopen`'s caller, whose `RUNPATH` and
  `$ORIGIN` decide the search.
- *An auditor (`LD_AUDIT`).* It sees every binding, but users would have to set a second variable, and a linked shim could not bring it.
- *Overwrite the real functions' first instructions.* That needs code for each processor, and a disassembler to call the originals.

**Left.** A plug-in that calls `MPI_Init` before the shim's constructor has run cannot be caught in time, so the program is refused. Where a security
policy forbids the write, the program does not start unless it sets `LATECOMER_MPI_PLUG_INS=0`. At first that was only a warning, and with a failing `mprotect` the test's
job ended with 0 and rounded sums. No real policy has been tried.

**Tests.** `mpi.OpenMpiPlugIns` and `mpi.MpichPlugIns`.

**Cost.** Nothing in a call. At the start, one pass over the loaded objects' relocations, and a private copy of the pages of MPI's table.
`dladdr`, and so a crash's backtrace, cannot name the real MPI's versions of the functions that the shim defines. Debuggers read the file, and can.
