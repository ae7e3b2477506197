# Short integers of C++ and Fortran did not match Python's

**Found by** an independent tester (a model) of the clients.

**Showed.** An all-to-all of `int16_t` or `integer(2)` beside NumPy's `int16` was a mismatch.

**Cause.** Both moved them as bytes, from before the header had those types.

**Fix.** They are moved by their types, as are C++'s `int8_t` and `uint16_t`. Fortran's `integer(1)` stays `LC_BYTE`, since it also stands for derived types.

**Tests.** `CppApi.MovesNarrowIntegersByTheirTypes`, and `tests/examples/module_test.f90`.

**Cost.** A rank in C that names `LC_BYTE` for such elements must now name their type.
