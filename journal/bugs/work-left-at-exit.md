# Python: collectives of exit handlers, and those behind a callback, failed at exit

**Showed.** An independent tester of the bindings registered an `atexit` handler before the import, and it found its groups stopped. And a PyTorch collective that stood
behind a callback was never made if the program ended without waiting for it.

**Cause.** Python calls the newest exit handler first. Ours stopped each group at once, because it is not told the exit code, and a rank that fails must wait for nobody.

**Fix.** Our handlers run after all others (`_exit.py`), except that an uncaught exception still aborts as early as it did. If the program's outermost frame has returned,
they first wait for what stands behind callbacks.

**Test.** `torch.Exits` and `python.Lifetimes`.

**Cost.** The others hear of an early exit only after that rank's older exit handlers too. A program that ends behind a callback whose collective the others never make
waits for them to exit, or for the group's timeout.

**What failed.** `sys.exit` and `destroy_process_group` still drop such collectives (`torch.OpenBugs`), with an error on the other ranks.

- `sys.exit(0)` and `sys.exit(1)` leave the frame alike.
- Letting the destroy wait for the callbacks deadlocked `test_nothing_takes_the_place_of_a_collective_whose_callback_found_the_group_destroyed`.
- Going on after the destroy summed different collectives with no error, where a callback had caught the error of its own.
- Keeping the frame to the very end left the program's open files unflushed. It is now dropped, and a test sees to that.
