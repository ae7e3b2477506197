# An exception that was handled aborted a healthy job

**Found by** an independent tester (a model) of the clients.

**Showed.** A rank had run faulty code in `code.InteractiveInterpreter`, and later ended with code 0. The last sum of an exit handler failed on all ranks.

**Cause.** `sys.last_value` was taken for an uncaught exception. Whoever prints one by `PyErr_Print` sets it too.

**Fix.** The exception must also have passed the outermost frame.

**Test.** `test_one_that_was_printed_and_handled_aborts_nothing`.

**Cost.** A failed test under pytest no longer aborts the rank's communicators. The rank leaves them as after `sys.exit`.
