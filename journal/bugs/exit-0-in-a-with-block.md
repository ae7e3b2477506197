# Python: `sys.exit(0)` in a `with` block failed the job

**Showed.** An independent tester of the bindings let the workers exit after their last collective, inside `with comm:`. Rank 0 was told that they had aborted, and never saved its result.

**Cause.** Every exception aborted the communicator, and `SystemExit` is one.

**Fix.** An exit with code 0 leaves the block as a `return` does.

**What failed.** At first it left the communicator to be freed at exit. Another tester found that this hung if a collective followed in `finally`, and did not work under `multiprocessing`.

**Test.** `test_an_exit_with_code_0_from_a_with_block_fails_nobody` and the next in `tests/python/jobs_test.py`.

**Cost.** A rank that exits early in this way waits to free the communicator, as one that returns would, while the others wait for it in another.
