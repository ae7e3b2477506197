# A subgroup's error seemed to name a healthy worker

**Found by** an independent tester (a model) of the clients.

**Showed.** Worker 2 was killed, and worker 3 read "lost rank 0" in the group of those two.

**Cause.** The library counts ranks within a communicator, and PyTorch's users go by global ranks.

**Fix.** A collective's error adds the global ranks of those that it blames. `failed_ranks`, and the errors of `send` and `recv`, still count within the group, as the manual now says.

**Test.** `test_a_subgroups_error_names_the_global_rank`.

**Cost.** None is known.
