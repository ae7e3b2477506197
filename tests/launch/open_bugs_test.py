"""Bugs of start-up that are still open."""

import os
import unittest

from open_bugs import expected_to_fail, promise
from programs import BIN, LATECOMER, ProgramTest, run


class ExitCodeOpenBugs(ProgramTest):
    @expected_to_fail
    def test_a_recording_that_is_cut_short_gives_an_error_code_without_our_launcher(self):
        mount = "mount -t tmpfs -o nr_blocks=2 none $LATECOMER_TRACE && exec $@"
        (self.scratch / "t").mkdir()
        inside = ("env", "-C", self.scratch, "LATECOMER_TRACE=t", "unshare", "--mount", "sh", "-c", mount, "sh")
        if run(*inside, "true").returncode != 0:
            self.skipTest("needs root")
        job = run(*inside, BIN / "example-md", "--lattice", 4, "--steps", 300)
        self.assertIn("final state", job.stdout)
        promise("cut short" not in job.stderr or job.returncode != 0, "there was only a message")


class InputOpenBugs(ProgramTest):
    @expected_to_fail
    def test_a_restart_skips_nothing_of_a_pipe_that_was_open_only_between_two_looks(self):
        os.mkfifo(self.scratch / "pipe")
        self.enterContext(open(self.scratch / "pipe", "r+b", buffering=0)).write(b"first\nsecond\n")
        rank = "read line <$0/pipe; [ $LATECOMER_RESTART_COUNT = 1 ] || kill -9 $$; echo $line"
        job = run(LATECOMER, "run", "-n", 1, "--max-restarts", 1, "--", "sh", "-c", rank, self.scratch)
        promise("first" in job.stdout or job.returncode != 0, f"it succeeded with {job.stdout}")

    @expected_to_fail
    def test_nor_of_one_that_another_rank_keeps_open(self):
        os.mkfifo(self.scratch / "tasks")
        self.enterContext(open(self.scratch / "tasks", "r+b", buffering=0)).write(b"first\nsecond\n")
        rank = """await() { until [ -e $1 ]; do sleep 0.02; done; }
                  [ $RANK = 1 ] || { exec 9<tasks; : >open; await end; exit; }
                  await open; read task <tasks; [ $LATECOMER_RESTART_COUNT = 1 ] || kill -9 $$; echo $task; : >end"""
        job = run("env", "-C", self.scratch, "timeout", 30, LATECOMER, "run", "-n", 2, "--max-restarts", 1, "--", "bash", "-c", rank)
        promise("second" not in job.stdout, "the first task is lost")

    @expected_to_fail
    def test_a_feeder_that_another_process_signals_gives_no_end_of_input(self):
        job = run("env", "-C", self.scratch, "sh", "-c", """
            { until [ -s feeder ]; do sleep 0.02; done; kill $(cat feeder); } & "$@"
            """, "sh", LATECOMER, "run", "-n", 1, "--", "sh", "-c", "sh -c 'seq 40; echo $$ >feeder; exec sleep 1000' | wc -l")
        promise(job.returncode != 0, f"it succeeded with {job.stdout}")

    @expected_to_fail
    def test_a_pipe_that_an_outsider_opens_now_and_then_hinders_no_restart(self):
        rank = ": >up; until [ -e read ]; do sleep 0.02; done; [ $LATECOMER_RESTART_COUNT = 1 ]"
        job = run("env", "-C", self.scratch, "sh", "-c", """
            mkfifo in; exec 3<>in; { until [ -e up ]; do sleep 0.02; done; : <in; : >read; } &
            "$@" 3>&-""", "sh", LATECOMER, "run", "-n", 1, "--max-restarts", 1, "--", "sh", "-c", rank)
        promise(job.returncode == 0, job.stderr)


if __name__ == "__main__":
    unittest.main()
