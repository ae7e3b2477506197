# Fortran: a root's broadcast was unpacked over itself

**Showed.** The root started `lc_ibroadcast` from a library buffer, and named `grid(:, 2:1:-1)` of that buffer at the wait. It got one column twice, and the
other ranks got both. No release had the module in this form.

**Cause.** The root's output is its input, and a library buffer is not copied. Unpacking by stretches overwrote some before it had read them.

**Fix.** Such an output is copied first, if the array that takes it has gaps.

**Options that lost.** Refusing the overlap would fail on the root alone, for a statement that all ranks share. It was not built.

**Test.** `library_buffers` in `tests/examples/lifetimes_test.f90`.

**Cost.** One more copy at the root of a broadcast request into an array with gaps.
