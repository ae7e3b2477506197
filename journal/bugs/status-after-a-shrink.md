# After a shrink, `latecomer status` found no job

**Showed.** An independent tester of the tools killed a rank of the MD example. The survivors went on, and the command found nothing.

**Cause.** It read a file's generations from the first, and stopped at one whose pages had been given back. Our test never freed the failed communicator.

**Fix.** It takes the last generation in the file's index.

**Test.** `test_and_is_found_after_that_one_has_been_freed` in `tests/status/status_test.py`.

**Cost.** None.
