"""Faults whose errors take far longer than promised."""

import os
import unittest
from time import monotonic, sleep

from open_bugs import SpoiledSetUp, expected_to_fail
from rank import Rank, lc, summing
from wired_job import Job, promise_blame, wait_until


def be_a_node(me):
    os.environ["LATECOMER_NODE"] = str(me.rank)


def sum_twice_a_second(me):
    while me.sums(steps=1):
        sleep(0.5)


def pass_blocks_three_nodes_on(me: Rank) -> None:  # Those exchange no heartbeats.
    me.world = me.derive(lc.lc_comm_split, me.world, me.rank // 7, 0)
    me.say("step")
    while me.world and me.rank < 7 and me.pass_block(4096, stride=3):
        me.await_go()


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

    @expected_to_fail
    def test_a_cut_beside_a_long_queue_is_reported_in_time(self) -> None:
        job = self.enterContext(Job([1] * 8, pass_blocks_three_nodes_on))
        job.warm_up(0.3)
        for node in 1, 4:
            job.network.filter(node, "type filter hook input priority 0; tcp flags == syn drop")  # No relay serves.
        for _ in range(4):
            job.network.delay([7], range(7), 0.33)
            job.stay_healthy(0.6)
        job.stay_healthy(1.2)
        job.network.drop([1], [4])
        job.network.drop([4], [1])
        job.promise_errors([0], job.go())

    @expected_to_fail
    def test_two_queues_of_a_second_on_one_path_evict_nobody(self) -> None:
        job = self.enterContext(Job([1] * 8, pass_blocks_three_nodes_on))
        job.warm_up(0.3)
        for _ in range(4):
            job.network.delay([1, 4], job.network.everyone, 0.25)
            job.stay_healthy(0.6)
        job.go()
        job.promise_no_error(3)


if __name__ == "__main__":
    unittest.main()
