# A wrapper's own library bypassed it

**Found by** an independent tester (a model) of the MPI shim's fixes. 0bf2be43 had it too.

**Showed.** A solver held a wrapper that gives each rank a world of its own. Built with `-z now` or `-fno-plt`, it saw a size of 1, and a sum of ones was 3.

**Cause.** Its calls were bound to the shim before that [gave the names back](linked-wrapper-half-bypassed.md). The shim then bound again only references to symbols that a library lacks.

**Fix.** It also binds those to a library's own symbols.

**Test.** `test_a_wrapper_gets_the_calls_of_its_own_library_if_those_are_bound_at_once` in `tests/mpi/plug_ins_test.py`.

**Cost.** None known.
