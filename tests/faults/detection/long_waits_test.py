"""Faults whose errors take far longer than promised."""

import os
import unittest
from time import monotonic, sleep

from open_bugs import SpoiledSetUp, expected_to_fail
from rank import summing
from wired_job import Job, promise_blame, wait_until


def be_a_node(me):
    os.environ["LATECOMER_NODE"] = str(me.rank)


def sum_twice_a_second(me):
    while me.sums(steps=1):
        sleep(0.5)


class LongWaits(unittest.TestCase):
    @expected_to_fail
    def test_the_recovery_of_200_nodes_does_not_overload_their_cores(self):
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
        job = self.enterContext(Job([100, 1, 99], sum_twice_a_second, be_a_node))
        job.start()
        wait_until(lambda: job.all_have("step", job.ranks()) or job.events("error"), monotonic() + 60)
        sleep(1.5)
        if job.events("error") or not job.all_have("step", job.ranks()):
            raise SpoiledSetUp("the cores were overloaded before the fault")
        promise_blame(job.promise_errors(job.ranks(but=[100]), job.network.cut_off([1])), [100])

    @expected_to_fail
    def test_a_wrong_mtu_with_heavy_loss_is_reported_in_time(self):
        job = self.enterContext(Job([1] * 3, summing(1 << 16)))
        job.warm_up(0.5)
        job.network.cut_off([2], chance=0.3)
        job.promise_errors_or_progress(job.ranks(), job.network.cut_off([2], above_bytes=400))


if __name__ == "__main__":
    unittest.main()
