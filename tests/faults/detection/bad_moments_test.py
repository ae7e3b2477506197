"""Open bugs: faults that are harmless or soon reported alone, but not at that moment, or beside another."""

import ctypes
import os
import signal
import unittest
from socket import IPPROTO_TCP
from time import monotonic, sleep

from late_verdicts_test import refusals, shrink_until_it_works
from open_bugs import SpoiledSetUp, expected_to_fail, promise
from rank import LC_FLOAT64, LC_SUM, lc, libc, summing
from wired_job import Job, wait_until

LONGEST_STALL_S = 1.3


def sleep_until(moment):
    sleep(max(0, moment - monotonic()))


def freeze(job, nodes):
    """Those machines stand still, and lose what is sent to them. Returns the time just before."""
    began = monotonic()
    job.network.cut_off(nodes)
    job.stop(job.ranks(but_nodes=job.network.others(nodes)))
    return began


def thaw(job, nodes, frozen_at):
    job.resume(job.ranks(but_nodes=job.network.others(nodes)))
    if monotonic() - frozen_at > LONGEST_STALL_S:
        raise SpoiledSetUp("the stall has lasted too long")


class Stalls(unittest.TestCase):
    @expected_to_fail
    def test_two_harmless_stalls_that_overlap_evict_nobody(self):
        job = self.enterContext(Job([2] * 5))
        job.warm_up()
        first_at = freeze(job, [1])
        sleep_until(first_at + 0.85)
        second_at = freeze(job, [2])
        sleep_until(first_at + 1.05)
        job.network.heal()
        job.network.cut_off([2])
        thaw(job, [1], first_at)
        sleep_until(second_at + 1.1)
        job.network.heal()
        thaw(job, [2], second_at)
        job.promise_no_error(1)

    @expected_to_fail
    def test_a_harmless_stall_does_not_fail_the_last_free(self):
        def program(me):
            me.sums(steps=300)
            me.say("done")
            if me.rank == 0:
                me.await_go()
            if me.check(lc.lc_comm_free(me.world)):
                me.say("freed")
            libc.exit(0)

        job = self.enterContext(Job([2] * 4, program))
        job.start()
        job.await_set_up(lambda: job.all_have("done", job.ranks()))
        job.stay_healthy(0.3)
        frozen_at = freeze(job, [3])
        job.go()
        sleep_until(frozen_at + 1.15)
        job.network.heal()
        thaw(job, [3], frozen_at)
        wait_until(lambda: job.all_have("freed", job.ranks()) or job.events("error"), monotonic() + 30)
        job.promise_no_error(0)


class Losses(unittest.TestCase):
    @expected_to_fail
    def test_a_kill_that_nobody_reaps_is_reported_in_time_beside_a_later_cut(self):
        job = self.enterContext(Job([2] * 8))
        job.warm_up()
        job.callback(job.kill, [13])
        os.kill(job.pids[13], signal.SIGKILL)
        killed_at = monotonic()
        sleep(1)
        job.network.cut_off([3])
        job.promise_errors([6], killed_at)

    def test_a_cut_does_not_put_off_the_error_for_data_that_was_stuck(self):
        job = self.enterContext(Job([1] * 4, summing(4096)))
        job.warm_up(0.5)
        stuck_at = job.network.cut_off([3], protocol=IPPROTO_TCP, above_bytes=60)
        sleep(0.9)
        job.network.cut_off([3])
        job.promise_errors(job.ranks(), stuck_at)

    @expected_to_fail
    def test_a_kill_is_reported_in_time_where_only_short_packets_pass(self):
        job = self.enterContext(Job([2] * 4, summing(128)))
        job.warm_up(0.5)
        job.network.drop(job.network.everyone, job.network.everyone, above_bytes=300)
        job.stay_healthy(2)
        job.promise_errors(job.ranks(but=[5]), job.kill([5]))

    @expected_to_fail
    def test_many_open_requests_do_not_delay_the_error(self):
        def program(me):
            me.sums(steps=50)
            if me.rank == 0:
                count = 600_000
                values, first, later = (ctypes.c_double * count)(), ctypes.c_void_p(), ctypes.c_void_p()
                for index in range(count):
                    value = ctypes.byref(values, 8 * index)
                    lc.lc_iallreduce(me.world, value, value, ctypes.c_uint64(1), LC_FLOAT64, LC_SUM,
                                     ctypes.byref(later if index else first))
                me.say("issued")
                me.check(lc.lc_wait(ctypes.byref(first)), me.world)
                signal.pause()  # The later sums still have their buffers.

        job = self.enterContext(Job([1] * 3, program))
        job.start()
        job.await_set_up(lambda: job.events("issued"))
        job.promise_errors([0], job.network.cut_off([2]))

    @expected_to_fail
    def test_survivors_go_on_after_the_loss_of_all_three_witnesses(self):
        job = self.enterContext(Job([1] * 9, shrink_until_it_works))
        job.network.delay(job.network.everyone, job.network.everyone, 0.005)
        job.warm_up(0.5)
        job.network.cut_off([0, 3, 6])
        survivors = job.ranks(but=[0, 3, 6])
        wait_until(lambda: job.all_have("went on", survivors) or any(each.rank in survivors for each in refusals(job)),
                   monotonic() + 20)
        promise(job.all_have("went on", survivors), "six nodes of nine may not shrink")


if __name__ == "__main__":
    unittest.main()
