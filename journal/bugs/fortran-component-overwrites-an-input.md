# Fortran: a component as an output overwrote another request's input

**Found** in the review (by a model) of the fixes for [buffers of open requests](buffers-of-open-requests.md).

**Showed.** `lc_wait(first, cells%density)`, where `cells` lay in the library buffer that a second sum was reading. That sum was wrong on every rank, with `LC_OK`.

**Cause.** GFortran passes a copy of the component, and writes it back once the call has returned. So the table of buffers never saw the true address.

**Fix.** A Fortran start reads a library buffer as it does any array. So the module's rule has no exception left. Blocking calls still read one in place.

**Test.** `outputs_over_open_inputs` and `library_buffers` in `tests/examples/lifetimes_test.f90`. The second used to require that a write after the start changes the sum, and now requires that it does not.

**Cost.** One copy of such an input. It was not timed again: [the earlier figures](../fortran-outputs-at-the-wait.md#what-it-costs) for a step with 4 MiB on one node are 749 us from a library buffer and 1,015 us from a private one.
