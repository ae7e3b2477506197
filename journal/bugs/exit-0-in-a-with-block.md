# Python: `sys.exit(0)` in a `with` block failed the job

**Showed.** An independent tester of the bindings let the workers exit after their last collective, inside `with comm:`. Rank 0 was told that they had aborted, and never saved its result.

**Cause.** Every exception aborted the communicator, and `SystemExit` is one.

**Fix.** An exit with code 0 leaves the communicator to be freed at exit, as it would be without the block. Freeing it on the spot could wait for a rank that waits in another communicator.

**Test.** `test_an_exit_with_code_0_from_a_with_block_fails_nobody` in `tests/python/jobs_test.py`.

**Cost.** A program that catches the `SystemExit` keeps the communicator open.
