"""Jobs whose ranks are Python programs."""

import importlib.util
import sys
import textwrap
import unittest
from pathlib import Path

from programs import BIN, ProgramTest, run_job

HERE = Path(__file__).parent
PYTHON = ("env", f"PYTHONPATH={BIN.parent / 'python'}", sys.executable, "-B")


def setUpModule():
    if not importlib.util.find_spec("numpy"):
        raise unittest.SkipTest("needs NumPy")


def run_ranks(script):
    prelude = "import os, sys, latecomer\ncomm = latecomer.init()\n"
    return run_job(3, 2, *PYTHON, "-c", prelude + textwrap.dedent(script))


class Jobs(ProgramTest):
    def test_alone_on_one_node_and_on_several(self):
        for ranks, nodes in (1, 1), (3, 1), (5, 3):
            finished = run_job(ranks, nodes, *PYTHON, HERE / "on_every_rank.py")
            self.output_of(finished)
            self.assertEqual(finished.stderr.count("OK"), ranks)

    def test_the_example(self):
        output = self.output_of(run_job(4, 2, *PYTHON, HERE.parents[1] / "examples/allreduce.py"))
        self.assertEqual(output.count("has 0.4 and 6.0"), 4)

    def test_a_buffer_outlives_the_job_and_a_child_leaves_it_alone(self):
        output = self.output_of(run_ranks("""
            own = comm.empty(100_000)
            own[:] = 1
            if os.fork() == 0:
                sys.exit()
            os.wait()
            comm.allreduce(own, out=own)
            comm.free()
            print(own.sum())"""))
        self.assertEqual(output.count("300000.0"), 3)


class Failures(ProgramTest):
    def test_survivors_learn_who_died_and_go_on_without_it(self):
        finished = run_ranks("""
            comm.barrier()
            if comm.rank == 1:
                os.kill(os.getpid(), 9)
            try:
                comm.iallreduce(1.0).wait()
            except latecomer.Error as error:
                print(error.status, error.cause, error.sequence, error.failed_ranks, error.in_doubt,
                      comm.shrink().allreduce(1.0))""")
        self.assertEqual(finished.stdout.count("failed lost 2 [1] False 2.0"), 2, finished)

    def test_nobody_waits_for_a_rank_that_has_left(self):
        for leave, verdict in ("1 / 0", "aborted"), ("sys.exit(0)", "mismatch"):
            finished = run_ranks(f"""
                newer = comm.dup()
                newer.barrier()
                if comm.rank == 1:
                    {leave}
                try:
                    comm.allgather(latecomer._arrays.np.int32(1))
                except latecomer.Error as error:
                    print(error.cause)""")
            self.assertEqual(finished.stdout.count(verdict), 2, finished)

    def test_a_job_that_cannot_start_says_why(self):
        finished = run_job(1, 1, *PYTHON, "-c", "import latecomer; latecomer.init(interface='none0')")
        self.assertRegex(finished.stderr, r"Error: .*none0")


if __name__ == "__main__":
    unittest.main()
