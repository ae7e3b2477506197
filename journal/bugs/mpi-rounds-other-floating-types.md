# MPI rounded sums of the floating types that the library lacks

**Found by** a reader (a model) of the manual.

**Showed.** Under the shim, three `long double` sums of 1e300, 1 and -1e300 gave 0, 0 and 1.

**Cause.** Only single and double precision were taken or [carried](../carried-sums.md).

**Fix.** Sums of extended, quadruple and half precision are carried too, as lists of digits (`src/mpi/digit_slots.hpp`).

**Test.** `mpi_slots.DigitSlots.*` compares 20,000 sums of four formats with MPFR. `OtherFloatingTypes.HaveExactSumsToo` makes blocking, nonblocking and persistent ones under each MPI. The two formats of 16 bits have only the first test.

**Cost.** An allreduce of 100,000 `long double` on three ranks took 179 to 186 ms, against 29 to 33 ms: three runs each, Open MPI 4.1, on three busy cores.

**Later.** This fix [misread `MPI_REAL16` under Open MPI 4](real16-read-in-another-format.md).
