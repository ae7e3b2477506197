# C++ and Fortran hid `LC_ERR_CHECKPOINT_LOST`

**Found by** an independent tester (a model) of the clients.

**Showed.** In C++, after a restore's request was dropped, `restored()` gave a doubtful checkpoint and nothing threw. In Fortran, `lc_wait_all` without another request's output gave `LC_ERR_ARGUMENT`, and then `LC_OK`.

**Cause.** Both took every error of a request for one that fails the communicator, and so comes again. This one does not.

**Fix.** A dropped restore leaves its error for the next `agree()` or `restored()`. `lc_wait_all` returns any request's error before that of an output which is not named.

**Tests.** `CppApi.ADroppedRestoreTellsOfItsLostCheckpointOnce`, and `tests/examples/module_test.f90`.

**Cost.** None.
