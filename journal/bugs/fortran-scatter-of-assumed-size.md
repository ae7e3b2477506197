# Fortran's scatter of assumed-size arrays moved nothing

**Showed.** `lc_scatter(comm, a, b, root)` with `a(*)` and `b(*)` returned `LC_OK`, and `b` kept its old values.

**Cause.** An array of unknown size is described as empty. The scatter took its count from the output without asking whether that was known.

**Fix.** It is refused, as in the other calls. No other call takes a count in that way.

**Test.** `refuse_unknown_sizes` in `tests/examples/module_test.f90`, for each of the newer calls.
