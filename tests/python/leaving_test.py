"""Communicators that cannot be freed where the program frees them, and ranks that cannot exit where they end."""

import textwrap
import unittest

from jobs_test import PYTHON, run_ranks, setUpModule  # noqa: F401
from open_bugs import expected_to_fail, promise
from programs import ProgramTest, run, run_job

HELPERS = """
            import threading, time
            def comes_true(condition, within_s=60):
                return any(condition() or time.sleep(0.01) for _ in range(100 * within_s))
            def mapped_files():
                return {line.split()[4] for line in open("/proc/self/maps") if "memfd:latecomer-" in line}
            def has_ended(pid=comm.broadcast(os.getpid(), 1)):
                return not os.path.exists(f"/proc/{pid}")"""


def survivor_that_frees(array, patience_s):
    """Rank 0 holds the array, and stays until rank 1, which shrinks, has ended."""
    return run_ranks(HELPERS + f"""
            own = {array}
            comm.rank == 2 and os.kill(os.getpid(), 9)
            try:
                comm.barrier()
            except latecomer.Error:
                comm.await_verdict()
            if comm.rank == 1:
                comm.shrink().barrier()
            comm.free()
            print("has ended:", comes_true(has_ended, {patience_s}), len(own.tolist()))""").stdout


class Leaving(ProgramTest):
    def test_a_shrink_does_not_wait_for_a_survivor_that_has_freed_and_keeps_a_buffer(self):
        self.assertIn("has ended: True 9999", survivor_that_frees("comm.empty(9999)", 60))

    def test_a_shrink_does_not_wait_for_a_survivor_that_has_freed_and_keeps_a_shared_result(self):
        self.assertIn("has ended: True 9999", survivor_that_frees("comm.allreduce_shared([1.0] * 9999)", 60))

    def test_a_communicator_is_freed_once_every_rank_has_dropped_its_result(self):
        self.output_of(run_ranks(HELPERS + """
            first, kept = mapped_files(), []
            for step in range(10):
                with comm.split(comm.rank % 2) if step % 2 else comm.dup() as part:
                    kept = [*kept[len(kept) - comm.rank:], (part.allreduce_shared([step] * 9999, "max"), step)]
                assert all((total == value).all() for total, value in kept)
            assert mapped_files() > first
            del kept
            comm.dup().free()
            assert comes_true(lambda: mapped_files() == first), (first, mapped_files())"""))

    def test_the_last_to_stay_still_keeps_the_buffers(self):
        self.output_of(run_ranks("""
            own = comm.empty(9999)
            with comm.dup() as part:
                total = part.allreduce_shared(own, "max")
            del total
            comm.free()
            own[:] = 1"""))

    def test_a_rank_ends_once_the_others_have_freed_what_it_has_left_to_the_exit(self):
        self.output_of(run_ranks(HELPERS + """
            if comm.rank != 1:
                comm.free()
                assert comes_true(has_ended)"""))

    def test_a_rank_that_fails_after_its_free_waits_for_no_exit_handler_of_another(self):
        finished = run_job(2, 1, *PYTHON, "-c", textwrap.dedent("""
            import atexit, os, sys
            atexit.register(lambda: comm.rank or print("has ended:", comes_true(has_ended, 20), flush=True))
            import latecomer
            comm = latecomer.init()""" + HELPERS + """
            if comm.rank == 1:
                comm.free()
                sys.exit(3)"""))
        self.assertIn("has ended: True", finished.stdout)

    def test_a_thread_that_has_outlived_the_main_one_may_import_the_package(self):
        script = """import threading as t; t.Thread(
            target=lambda: (t.main_thread().join(), print(__import__("latecomer").__name__))).start()"""
        self.assertEqual(self.output_of(run(*PYTHON, "-c", script)), "latecomer\n")

    def test_an_uncaught_exception_reaches_the_others_while_python_waits_for_a_thread(self):
        for start in "threading.Thread(target=side.barrier).start()", "ThreadPoolExecutor().submit(side.barrier)":
            finished = run_ranks(HELPERS + f"""
            from concurrent.futures import ThreadPoolExecutor
            side = comm.dup()
            side.barrier()
            if comm.rank == 1:
                {start}, 1 / 0
            try:
                comm.ibarrier().test(60)
            except latecomer.Error as error:
                print(error.cause)""")
            self.assertEqual(finished.stdout.count("aborted"), 2, finished)

    def test_one_that_was_printed_and_handled_aborts_nothing(self):
        output = self.output_of(run_ranks(HELPERS + """
            import atexit, code
            comm.rank or code.InteractiveInterpreter().runsource("1 / 0")
            atexit.register(lambda last=comm.dup(): print("sum", last.allreduce(1)))"""))
        self.assertEqual(output.count("sum 3"), 3)


class OpenLeaving(ProgramTest):
    @expected_to_fail
    def test_a_rank_may_wait_for_the_end_of_another_before_it_frees(self):
        output = self.output_of(run_ranks(HELPERS + """
            if comm.rank == 0:
                print("has ended:", comes_true(has_ended, within_s=2))"""))
        self.assertIn("has ended:", output)
        promise("True" in output, "the other rank waits for this one at its exit")


if __name__ == "__main__":
    unittest.main()
