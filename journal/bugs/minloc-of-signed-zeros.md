# `MPI_MINLOC` of -0 and +0 named another rank than MPI does

**Showed.** Among zeros of both signs the sign chose the index. In MPI they are equal, and the lowest index wins.

**Cause.** The library ranks -0 below +0, as its header says.

**Fix.** The shim sends each floating-point pair twice: as it is for the value, and with no sign on a zero for the index. Clearing the sign
alone would have turned a minimum of -0 into +0. The C API is unchanged.

**Test.** `Pairs.ZerosOfEitherSignAreEqualSoTheLowestIndexWins`.

**Cost.** Twice the bytes for these reductions.
