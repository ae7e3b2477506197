# The MD example went on from a damaged checkpoint

**Showed.** An independent tester of the tools changed one bit of the file. The run printed a wrong final state, and exited with 0. With `--steps 60` and a checkpoint of step 100, it printed that step's state as the final one.

**Cause.** Only the file's length and model were checked.

**Fix.** The file ends with a checksum. A damaged one is an error that names it, and so is one that is past `--steps`.

**Test.** `test_is_refused_if_one_bit_has_changed` and `test_is_not_passed_off_as_an_earlier_step` in `tests/examples/checkpoint_test.py`. The other tests there used to read the saved step with `--steps 0`, and now go on from a copy.

**Cost.** Older checkpoints cannot be read. One node's damaged copy stops the job until the user removes it, even if other nodes have good ones.
