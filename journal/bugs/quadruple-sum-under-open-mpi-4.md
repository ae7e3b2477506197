# Quadruple numbers summed to garbage under Open MPI 4

**Found by** an independent tester (a model) of the MPI shim. It was a known issue of 90f3ae10.

**Showed.** 1.5 + 1.5 in `MPI_REAL16` gave 0 under the shim, with success. Plain Open MPI 4.1 gives 1.5.

**Cause.** That MPI adds the type as `long double`, and programs pass both formats under its name. [Nothing tells them apart](real16-read-in-another-format.md), and that page has the guesses that were tried.

**Fix.** The shim already asks MPI how it adds the type. If the type promises more digits than that, the sum is an MPI error, before any rank sends anything. The communicator stays usable. That covers `MPI_COMPLEX32`. Where `long double` has quadruple precision, nothing is refused.

**Test.** `OtherFloatingTypes.OfFortranAreExactOrRefusedWhereMpiMisreadsThem`.

**Cost.** A program that passes `real(10)` as `MPI_REAL16`, also by `MPI_Type_match_size`, must name `MPI_LONG_DOUBLE`. Other operations on the type, and scans, are MPI's own, and stay as wrong as without the shim.
