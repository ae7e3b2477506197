"""Ranks that are started by hand, and meet at PyTorch's store, which anyone can reach."""

import socket
import unittest
from concurrent.futures import ThreadPoolExecutor

from jobs_test import PYTHON, setUpModule  # noqa: F401
from programs import ProgramTest, run

SUM = """
import torch, torch.distributed as dist, latecomer.torch
dist.init_process_group("latecomer")
total = torch.ones(1)
dist.all_reduce(total)
print(total.item())
"""


class Store(ProgramTest):
    def meet(self, *variables_of_rank_1):
        with socket.socket() as reserved, ThreadPoolExecutor() as threads:
            reserved.bind(("127.0.0.1", 0))
            reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            env = ("env", "-u", "LATECOMER_SECRET", "-u", "LATECOMER_JOB", f"XDG_STATE_HOME={self.scratch}",
                   "WORLD_SIZE=2", "MASTER_ADDR=127.0.0.1", f"MASTER_PORT={reserved.getsockname()[1]}")
            return list(threads.map(lambda own: run(*env, *own, *PYTHON, "-c", SUM),
                                    [["RANK=0"], ["RANK=1", *variables_of_rank_1]]))

    def assert_refused(self, ranks, reason):
        self.assertEqual([rank.stdout for rank in ranks], ["", ""])
        self.assertIn(reason, ranks[0].stderr)

    def test_ranks_with_one_home_need_no_setting(self):
        self.assertEqual([self.output_of(rank) for rank in self.meet()], ["2.0\n"] * 2)

    def test_a_rank_with_another_home_is_kept_out(self):
        self.assert_refused(self.meet(f"XDG_STATE_HOME={self.scratch}/other"), "one LATECOMER_SECRET")

    def test_so_is_one_of_another_job(self):
        self.assert_refused(self.meet("LATECOMER_JOB=next"), "belongs to another job")


if __name__ == "__main__":
    unittest.main()
