# The shim read `MPI_REAL16` in another format than MPI does

**Found by** an independent tester (a model) of the MPI shim.

**Showed.** Under Open MPI 4.1, `real(10)` numbers with the type from `MPI_Type_match_size` summed to NaN, with success. Plain MPI was right, and so was 0bf2be43.

**Cause.** That type is `MPI_REAL16`, which Open MPI 4.1 adds as `long double`. [The shim](mpi-rounds-other-floating-types.md) took it for quadruple precision, as the standard and the other MPIs do.

**Fix.** The shim has MPI add two `long double` of that type locally, and sees whether the sum is right. That also settles the selected kinds of under 19 digits, which had been left to MPI's rounding.

**Test.** `OtherFloatingTypes.OfFortranAreWhatMpiTakesThemFor`.

**Cost.** Quadruple numbers under Open MPI 4.1 give garbage again, as they do without the shim. One type stands for two formats there, and the bytes cannot tell them apart:
a quadruple 1.5 is a valid `long double` 0 with something in its padding. We follow the programs that work today.

**Tried.** Fortran's entries get only an address, so `real(10)` and `real(16)` arrive alike. The one other sign is where the handle came from. A trial made `MPI_Type_match_size` give `MPI_LONG_DOUBLE`, and took the named type for quadruple. For 1.5 + 1.5:

| | `real(10)`, named | `real(10)`, matched | `real(16)`, named | `real(16)`, matched |
|---|--:|--:|--:|--:|
| Today | 3 | 3 | 0 | 0 |
| The trial | 1.5 | 3 | 3 | 0 |

It mends one program, and silently breaks one that works. No rule can serve all four, since each pair can make the same call with the same bytes.

**Later.** [The sum is refused](quadruple-sum-under-open-mpi-4.md).
