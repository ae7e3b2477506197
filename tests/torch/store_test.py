"""Ranks that are started by hand, and meet at PyTorch's store, which anyone can reach."""

import socket
import unittest
from concurrent.futures import ThreadPoolExecutor

from jobs_test import PYTHON, setUpModule  # noqa: F401
from programs import ProgramTest, run

STEP = "SLURM_JOB_ID=7 SLURM_STEP_NUM_TASKS=2 SLURM_STEP_ID="
SUM = """
import datetime, torch, torch.distributed as dist, latecomer.torch
dist.init_process_group("latecomer")
total = torch.ones(1)
if dist.get_world_size() > 2:  # With a timeout of its own, a group meets afresh.
    dist.new_group([0, 2], datetime.timedelta(minutes=5))
dist.all_reduce(total)
print(total.item())
"""


class Store(ProgramTest):
    def meet(self, *variables):
        """Each rank's variables are one string."""
        with socket.socket() as reserved, ThreadPoolExecutor() as threads:
            reserved.bind(("127.0.0.1", 0))
            reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            env = ("env", "-u", "LATECOMER_SECRET", "-u", "LATECOMER_JOB", f"XDG_STATE_HOME={self.scratch}",
                   f"WORLD_SIZE={len(variables)}", "MASTER_ADDR=127.0.0.1", f"MASTER_PORT={reserved.getsockname()[1]}")
            ranks = [threads.submit(run, *env, f"RANK={rank}", *own.split(), *PYTHON, "-c", SUM)
                     for rank, own in enumerate(variables)]
        return [rank.result() for rank in ranks]

    def assert_refused(self, ranks, reason):
        self.assertEqual([rank.stdout for rank in ranks], ["", ""])
        self.assertIn(reason, ranks[0].stderr)

    def test_ranks_with_one_home_need_no_setting(self):
        self.assertEqual([self.output_of(rank) for rank in self.meet("", "")], ["2.0\n"] * 2)

    def test_a_rank_with_another_home_is_kept_out(self):
        self.assert_refused(self.meet("", f"XDG_STATE_HOME={self.scratch}/other"), "one LATECOMER_SECRET")

    def test_so_is_one_of_another_job(self):
        self.assert_refused(self.meet("", "LATECOMER_JOB=next"), "belongs to another job")

    def test_and_one_of_another_step(self):
        self.assert_refused(self.meet(STEP + "0", STEP + "1"), "belongs to another job")

    def test_a_subgroup_may_span_steps_that_are_too_small_for_the_job(self):
        ranks = self.meet(STEP + "0", STEP + "0", STEP + "1")
        self.assertEqual([self.output_of(rank) for rank in ranks], ["3.0\n"] * 3)


if __name__ == "__main__":
    unittest.main()
