# `agree` ignored Ctrl-C

**Found by** an independent tester (a model) of the Python package.

**Showed.** After Ctrl-C in the first 0.1 s of a blocking sum, `agree()` was deaf for as long as another rank was late. `await_verdict()` was always deaf.

**Cause.** The pending signal raised as the compiled module made the call's `Request`, so none knew of the call. `agree` then waited in C, without turns.

**Fix.** The module holds the exception back, makes the request again, and lists it without running a line of Python. `await_verdict` waits on another thread, as `shrink` does.

**Test.** `test_agree_after_a_call_that_was_interrupted_in_its_first_turn`.

**Cost.** None is known. The arrays of such a call are no longer kept for good.
