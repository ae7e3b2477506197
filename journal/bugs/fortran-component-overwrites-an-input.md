# Fortran: a component as an output overwrote another request's input

**Found** in the review (by a model) of the fixes for [buffers of open requests](buffers-of-open-requests.md).

**Showed.** `lc_wait(first, cells%density)`, where `cells` lay in the library buffer that a second sum was reading. That sum was wrong on every rank, with `LC_OK`.

**Cause.** GFortran passes a copy of the component, and writes it back once the call has returned. So the table of buffers never saw the true address.

**Fix.** A Fortran start reads a library buffer as it does any array. So the module's rule has no exception left. Blocking calls still read one in place.

**Test.** `outputs_over_open_inputs` and `library_buffers` in `tests/examples/lifetimes_test.f90`. The second used to require that a write after the start changes the sum, and now requires that it does not.

**Cost.** One copy of such an input. For `lc_iallreduce_shared` of 4 MiB and its wait, with three ranks on three cores of a busy machine, in three turns of 1,000 calls:

| us a call | 0bf2be43 | With the copy |
|---|--:|--:|
| one node | 498 to 532 | 891 to 900 |
| three emulated nodes | 3,587 to 3,689 | 3,532 to 3,616 |
