# Python: collectives of exit handlers, and those behind a callback, fail at exit

**Showed.** An independent tester of the bindings registered an `atexit` handler before the import, and it found its groups stopped. And a PyTorch collective that stood
behind a callback was never made if the program ended without waiting for it.

**Cause.** Python calls the newest exit handler first. Ours stopped each group at once, because it is not told the exit code, and a rank that fails must wait for nobody.

**Fix.** None. Both are errors, and never wrong sums.

**Test.** Two in `torch.OpenBugs`, which are expected to fail.

**What failed.** We ran our handlers after all others, from the `__del__` of an object that only `atexit` held. If the bytecode of the program's outermost frame showed
that it had returned, they first waited for what stood behind callbacks. Both tests passed. It was undone, because an independent tester of the bindings found three worse bugs:

- A rank that ended behind a callback had left no group while it waited, so the others waited for it in another group until the timeout.
- `multiprocessing` joins its children in an older handler. The others had no error from `sys.exit(1)` for as long as a child lived.
- A program that kept `gc.get_objects()` ran none of our handlers. Its rank was lost, once by SIGSEGV.

No order of the handlers can serve both: an older one that waits for a child needs the others told of the exit first, and one that issues a collective needs them not to be.

Each of the three now has a test, in `torch.Exits` or `python.Lifetimes`. Nor had that attempt covered `sys.exit` and `destroy_process_group`:

- `sys.exit(0)` and `sys.exit(1)` leave the frame alike.
- Letting the destroy wait for the callbacks deadlocked `test_nothing_takes_the_place_of_a_collective_whose_callback_found_the_group_destroyed`.
- Going on after the destroy summed different collectives with no error, where a callback had caught the error of its own.
- Keeping the frame to the very end left the program's open files unflushed.
