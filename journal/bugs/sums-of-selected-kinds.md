# Sums of `MPI_Type_create_f90_real` were not exact

**Showed.** They were passed on to MPI, although every sum of single or double precision is to be taken.

**Cause.** The shim knew only the named datatypes.

**Fix.** It also knows the real, complex and integer types of Fortran's selected kinds, by their sizes.

**Test.** `SelectedKinds.HaveExactSums`.

**Cost.** None.
