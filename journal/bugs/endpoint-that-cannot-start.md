# An endpoint that could not start crashed its rank

**Showed.** Over verbs, if the card could not give a completion queue as long as libfabric asked for, ranks died of SIGSEGV in `lc_init`.

**Cause.** The error was thrown, but the engine went on polling the endpoint, and sleeping on it.

**Fix.** An endpoint that has not been enabled is left alone, and sending on it fails. So the error reaches the user.

**Test.** `test_an_endpoint_that_cannot_start_is_an_error` in `rdma.Transport`.

**Cost.** None.
