"""What follows a loss over libfabric. The classes named Verbs... run under scripts/rdma-guest."""

import os
import signal
import unittest
from pathlib import Path

from fabric_jobs import SET_UP_S, FabricTest, within
from open_bugs import promise
from soft_roce import TIMEOUT_S


class Software(FabricTest):
    timeout_s = 20

    def test_no_healthy_rank_is_blamed_after_a_shrink(self):
        for _ in range(8):  # It depends on the order of the ports.
            job = self.job(6, 3, "shrink", 200, mishap="slow-accept")
            job.promise_ends("ok", 5, seconds=10)
            job.close()


class Verbs(FabricTest):
    provider, interface, timeout_s = "verbs", "rdma0", TIMEOUT_S

    def test_a_rank_that_resumes_after_its_peer_has_left_gets_the_error(self):
        job = self.job(2, 2, "sums", 1, 1000000, 0, mishap="pause")
        self.assertTrue(job.await_lines("STRUCK") and job.await_lines("END 0"), job)
        within(SET_UP_S, lambda: not Path(f"/proc/{job.pid(0)}").exists())
        os.kill(job.pid(1), signal.SIGCONT)
        job.promise_ends("blames", 2, seconds=20)

    def test_a_rank_that_is_paused_while_its_peer_is_killed_gets_the_error(self):
        job = self.job(3, 3, "sums", 1, 1000000, 0, mishap="pause", timeout_s=20)
        self.assertTrue(job.await_lines("STRUCK"), job)
        job.await_lines("END", seconds=0.5)  # For the peer to ask why nothing is acknowledged.
        os.kill(job.pid(0), signal.SIGKILL)
        within(SET_UP_S, lambda: not Path(f"/proc/{job.pid(0)}").exists())
        os.kill(job.pid(1), signal.SIGCONT)
        job.promise_ends("blames 0:", 2, seconds=30)

    def test_failed_communicators_give_back_their_locked_memory(self):
        job = self.job(2, 2, "abandon", timeout_s=20)
        kib = [int(line.split()[0]) for line in job.await_lines("VmPin:", 3)]
        self.assertEqual(len(kib), 3, job)
        promise(kib[-1] - kib[0] < 4096, f"after each failure, so many KiB were locked: {kib}")


if __name__ == "__main__":
    unittest.main()
