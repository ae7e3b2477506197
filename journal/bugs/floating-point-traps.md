# The library sprang the program's floating-point traps

**Showed.** A program built with `-ffpe-trap=zero` died of SIGFPE in ordinary sums on three nodes or more. Any program had its exception
flags changed.

**Cause.** Only the sums ran in an environment of their own. The protocol's estimates, among them a logarithm of zero, ran in the caller's,
and our threads inherited its traps.

**Fix.** Every C call that computes masks the traps, and restores them and the flags when it returns (`base/float_traps.hpp`). So does the
shim's one conversion. Threads start within such a call, libfabric's too, and so inherit the mask. The rounding mode is left alone, because
MPI may make the program's own reductions in the `idle` hook.

**Test.** `FloatTraps.*`, with every trap on, and the shim's `Collectives.ASumRaisesNoFloatingPointFlag`.

**Cost.** A sum of one double on one rank took 254 ns. It takes 275 ns, or 430 ns in a program with traps (the best of 3,000 batches, three
times each, within 3 ns). Callbacks run with traps masked, and the flags that they raise are dropped.
