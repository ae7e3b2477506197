# A job of Python and C ranks always failed as it freed a communicator

**Showed.** An independent tester of the bindings ran one rank of each. The sum succeeded, and then both had a mismatch, and the job exited with 1.

**Cause.** Python's ranks make one more collective before they free, the farewell. C's do not.

**Fix.** If a farewell meets a free, a rank whose own farewell or free is that very call takes it for the communicator's end. Any rank that still had work gets the mismatch, as before.
We did not drop the farewell: that would change when every shared result may be unmapped.

**Test.** `python.Jobs.test_ranks_in_python_and_in_c_end_together` and `test_but_not_if_one_has_left_out_a_call`.

**Cost.** In such a job the communicator still ends as failed, which `LATECOMER_DUMP` and a failure handler see, and a free does not wait for all ranks.
