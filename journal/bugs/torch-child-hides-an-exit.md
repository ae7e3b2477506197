# A program that a rank had started hid the rank's exit

**Found by** an independent tester (a model) of the clients.

**Showed.** A worker ran `os.system("helper &")` and exited early. A `recv` from it lasted for the group's timeout.

**Cause.** Gloo's sockets are inherited, and it closes them without a `shutdown`.

**Fix.** The sockets that appear while our Gloo group connects are closed on `exec`. Gloo does not name its own, so they are found in `/proc/self/fd`.

**Left.** A forked child that runs no other program, and outlives the rank, still keeps them.

**Test.** `test_nor_does_a_program_that_the_rank_has_started`, and the marked `test_an_exit_is_not_hidden_by_a_forked_child`.

**Cost.** Two listings of the descriptors for each new group, not timed. A socket that another thread opens just then is not inherited either.
