# A C++ request read its input after it was freed

**Showed.** `iallreduce(forces(), sum)` compiled. With more than 16 operations in flight, `wait()` then succeeded with wrong sums. Looking at the
other ranges, we found that `reduce` succeeded with an empty input and a root's output that was not empty.

**Cause.** Only outputs had to be borrowed ranges. Inputs were spans of constants, which bind to a temporary container. `ireduce` took its count from the
input alone.

**Fix.** The input of a request is a `Lasting` span, which a temporary container does not convert to. Blocking calls still take one. A root's ranges
must have one size.

**Test.** `runtime.cpp_api`: `OnlyABlockingCallTakesATemporaryInput` and `ARootDoesNotSucceedWithItsOutputUnwritten`.

**Cost.** Such requests no longer compile.
