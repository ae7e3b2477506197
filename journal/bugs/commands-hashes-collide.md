# Two commands' hashes collided, and a healthy script was refused

**Found by** an independent tester (a model) of [the fixes for unnamed stages](nameless-stages-mix.md).

**Showed.** With other arguments on each of 8,192 ranks, 9 of 300 scripts had a tool on one rank with the hash of another rank's program. Those two ranks, when run, were refused every time.

**Cause.** The first round carried only 31 bits of each command's hash.

**Fix.** It carries the whole word.

**Test.** `test_a_tool_is_not_taken_for_another_ranks_program_by_its_hash` in `tests/mpi/nameless_stages_test.py`.

**Cost.** Four more bytes for each rank in that round.
