"""A job that is suspended whole, and whose nodes resume at different times."""

import ctypes
import signal
import unittest
from time import monotonic, sleep

from open_bugs import promise
from rank import Rank, lc, summing
from wired_job import Job, wait_until


class UnevenResume(unittest.TestCase):
    def suspend(self, shape, first_back, **settings):
        job = self.enterContext(Job(shape, summing(1 << 16), **{"WAIT_FOR_STOPPED": 1} | settings))
        job.warm_up(0.4)
        job.stop(job.ranks())
        sleep(1.6)
        self.resumed_at = job.resume(first_back)
        return job

    def test_a_suspended_job_waits_for_nodes_that_resume_late(self):
        job = self.suspend([2, 1, 2, 1], [0, 1])
        job.promise_no_error(1)
        job.resume([3, 4])
        job.promise_no_error(2.5)
        job.resume([2, 5])
        job.promise_progress()

    def test_a_late_node_may_run_while_the_others_are_suspended_again(self) -> None:
        job = self.suspend([1] * 3, [0, 2])
        job.promise_no_error(1.2)
        job.stop([0, 2])
        job.resume([1])
        job.promise_no_error(1.5)
        job.stop([1])
        job.await_set_up(lambda: job.is_stopped(1))  # One that freezes after the others resume is lost.
        job.resume([0, 2])
        job.promise_no_error(2.2)
        job.resume([1])
        job.promise_progress()

    def test_a_suspended_node_may_have_lost_a_rank_earlier(self) -> None:
        def program(me: Rank) -> None:
            me.sums()
            me.sums(me.derive(lc.lc_comm_shrink, me.world))

        job = self.enterContext(Job([1, 2, 1], program, WAIT_FOR_STOPPED=1))
        job.warm_up(0.4)
        survivors = job.ranks(but=[2])
        job.promise_errors(survivors, job.kill([2]))
        failed_at = monotonic()
        self.assertTrue(wait_until(lambda: job.all_have("step", survivors, failed_at), failed_at + 30))
        job.stop(survivors)
        sleep(1.6)
        job.resume([0, 3])
        sleep(2.2)
        resumed_at = job.resume([1])
        promise(wait_until(lambda: job.all_have("step", survivors, resumed_at + 1), resumed_at + 10),
                f"the survivors do not go on: {job.events('error')[-1].text}")

    def test_a_kill_on_a_suspended_node_is_reported_in_time_however_far_it_is(self):
        job = self.suspend([1, 1, 1, 2, 1, 1, 1], [0])
        job.promise_no_error(2.2)
        job.promise_errors([0], job.kill([4]))

    def test_a_cut_of_a_suspended_node_is_reported_in_time(self):
        job = self.suspend([1] * 3, [0, 1])
        job.promise_no_error(2.2)
        job.promise_errors([0, 1], job.network.cut_off([2]))

    def test_a_node_that_freezes_alone_after_a_suspension_is_lost(self):
        job = self.suspend([1] * 3, [0, 1, 2])
        job.promise_progress()
        job.stay_healthy(0.3)
        job.promise_errors([0, 1], job.stop([2]))

    def test_a_suspended_node_is_not_waited_for_unless_stopped_ranks_are(self):
        job = self.suspend([1] * 3, [0, 1], WAIT_FOR_STOPPED=0)
        job.promise_errors([0, 1], self.resumed_at)

    def test_a_suspended_node_is_waited_for_for_thirty_timeouts(self):
        job = self.suspend([1] * 2, [0], TIMEOUT="0.5s")
        job.promise_no_error(14.5)
        promise(wait_until(lambda: job.events("error"), monotonic() + 2.5), "the wait does not end")


class LimitedWaits(unittest.TestCase):
    def test_a_wait_keeps_its_limit_just_after_a_suspension(self):
        def program(me):
            request, done = ctypes.c_void_p(), ctypes.c_int()
            comms = [me.derive(lc.lc_comm_dup, me.world) for _ in range(2)]
            me.check(lc.lc_ibarrier(comms[me.rank], ctypes.byref(request)))
            arguments = ctypes.byref(request), ctypes.c_double(0.001), ctypes.byref(done)
            # The rank must come to the engine before the engine's own thread does.
            while me.check(lc.lc_wait_for(*arguments)):
                signal.raise_signal(signal.SIGSTOP)
                began_at = monotonic()
                me.check(lc.lc_wait_for(*arguments))
                me.say("waited", seconds=monotonic() - began_at)
                sleep(1.2)

        with Job([1, 1], program, WAIT_FOR_STOPPED=1) as job:
            job.start()
            for _ in range(3):
                job.await_set_up(lambda: job.is_stopped(0) and job.is_stopped(1))
                sleep(2)
                resumed_at = job.resume(job.ranks())
                job.await_set_up(lambda since=resumed_at: job.all_have("waited", job.ranks(), since - 1))
            longest_s = max(wait.seconds for wait in job.events("waited"))
            promise(longest_s < 0.5, f"a wait of 1 ms took {longest_s:.2f} s")


if __name__ == "__main__":
    unittest.main()
