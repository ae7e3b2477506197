"""The programs of odd_programs.c, and the open bugs that they meet."""

import re
import unittest

from open_bugs import expected_to_fail, promise
from programs import BIN, LATECOMER, run
from scenes import Scene


class OddPrograms(Scene):
    def play_program(self, name, within=()):
        code = self.play(*within, LATECOMER, "run", "-n", 2, "--", BIN.parent / "tests/odd_programs", name)
        self.await_output("started")
        return code

    def promise_success(self, name, **how):
        promise(self.play_program(name, **how) == 0, self.output())

    def test_a_communicator_may_be_freed_beside_a_waiting_thread(self):
        self.promise_success("free_beside_a_wait", within=("env", "MALLOC_PERTURB_=85"))

    @expected_to_fail
    def test_a_programs_fork_handler_may_wait_for_a_sum(self):
        self.promise_success("fork_with_handler")

    def test_before_its_start_a_signals_handler_may_fork_during_a_fork(self):
        self.promise_success("fork_in_a_signals_handler")

    @expected_to_fail
    def test_in_a_rank_a_signals_handler_may_fork_during_a_fork(self):
        self.promise_success("fork_in_a_ranks_handler")

    def test_a_start_without_mpi_searches_for_none_which_would_harm_another_threads_child(self):
        ended = run("env", "LD_DEBUG=libs", BIN.parent / "tests/odd_programs", "nothing")
        self.assertEqual(ended.stdout, "started\n")
        self.assertIn("find library=libc.so", ended.stderr)
        self.assertNotIn("find library=libmpi", ended.stderr)

    def test_an_idle_callback_may_test_a_request(self):
        self.promise_success("test_while_idle", within=("prlimit", f"--stack={1 << 21}"))

    def test_a_rank_that_turns_undumpable_is_not_called_lost(self):
        self.promise_success("turn_undumpable", within=("setpriv", "--bounding-set=-sys_ptrace"))

    def test_a_fork_that_began_before_the_first_start_leaves_the_child_no_socket(self):
        self.promise_success("start_within_a_fork")

    def test_a_program_does_not_start_with_a_library_that_lacks_one_of_its_calls(self):
        (self.scratch / "old.c").write_text('int puts(const char*); int lc_init(void) { return puts("joined") < 0; }')
        self.output_of(run("cc", "-shared", "-fPIC", self.scratch / "old.c", "-o", self.scratch / "liblatecomer.so.0"))
        ended = run("env", f"LD_LIBRARY_PATH={self.scratch}", BIN.parent / "tests/odd_programs", "nothing")
        self.assertEqual((ended.stdout, "undefined symbol" in ended.stderr), ("", True))

    def test_a_communicator_takes_little_memory_after_mlockall(self):
        self.promise_little_memory("lock_memory")

    def test_a_communicator_takes_little_memory_in_a_later_mlockall(self):
        self.promise_little_memory("lock_present_memory")

    def promise_little_memory(self, name):
        self.play_program(name)
        growths_mib = list(map(int, re.findall(r"grew by (\d+)", self.output())))
        if not growths_mib:
            self.skipTest(f"that much memory may not be locked: {self.output()}")
        promise(max(growths_mib) < 256, f"a sum of 8 KB took {max(growths_mib)} MiB")


if __name__ == "__main__":
    unittest.main()
