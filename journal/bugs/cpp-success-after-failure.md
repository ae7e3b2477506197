# A C++ request succeeded after it had failed

**Showed.** Once `test()` or `wait()` had thrown, `wait()`, `test()` and `wait_local()` all succeeded, over a buffer that was never summed.

**Cause.** The C call frees the request as it reports the error, and waiting for a null request succeeds.

**Fix.** A `Request` keeps its first exception, also when it is moved, and throws it at every call. A `SharedRequest` holds a `Request`.

**Test.** `runtime.cpp_api`: `ARequestThatHasFailedNeverSucceeds`.

**Cost.** None.
