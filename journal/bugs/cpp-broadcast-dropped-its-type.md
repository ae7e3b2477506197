# The C++ broadcast and allgather dropped their type

**Found by** an independent tester (a model) of MPI, Fortran and C++.

**How it showed.** The float 1.5 arrived as the integer 1069547520, with success. And a right broadcast of floats between a rank in C++ and one in C
failed as a mismatch.

**Cause.** `latecomer.hpp` passed both calls on as `LC_BYTE`.

**Fix.** They pass the element's `lc_type`, and bytes only if it has none. Two such types are still compared only by their total size, as in C.
The header's other collectives had their types, and halos are bytes in every language.

**Tests.** `Errors.RanksMoveDifferentTypesOfOneSize` and `CppApi.MovesElementsAsRanksInCDo`.

**Cost.** A rank in C that met a C++ rank's doubles with `LC_BYTE` must now name the type.
