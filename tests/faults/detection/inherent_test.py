"""Open bugs that follow from the design: silence may or may not be a loss."""

import os
import unittest
from time import monotonic, sleep

from long_fork_test import map_page_tables
from open_bugs import expected_to_fail, promise
from rank import lc
from wired_job import Job, promise_blame, wait_until


class Inherent(unittest.TestCase):
    @expected_to_fail
    def test_node_1_of_two_goes_on_after_a_kill_of_node_0(self):
        def program(me):
            me.sums()
            me.say("awaited", status=lc.lc_comm_await_verdict(me.world))

        with Job([1] * 2, program) as job:
            job.warm_up(0.3)
            job.kill([0])
            awaited = wait_until(lambda: job.events("awaited"), monotonic() + 10)
            promise(awaited and awaited[0].status == 0, "it has no quorum")

    @expected_to_fail
    def test_a_node_that_stays_stopped_after_a_suspension_is_reported_in_time(self):
        with Job([1] * 3, WAIT_FOR_STOPPED=1) as job:
            job.warm_up(0.4)
            job.stop(job.ranks())
            sleep(1.6)
            job.promise_errors([0, 1], job.resume([0, 1]))

    @expected_to_fail
    def test_a_kill_during_anothers_long_fork_blames_only_the_killed(self):
        def program(me):
            me.say("step")
            me.await_go()
            if me.rank == 3 and os.fork() == 0:
                os._exit(0)
            me.sums()

        with Job([1] * 5, program, lambda me: me.rank == 3 and map_page_tables(32 << 30), TIMEOUT="0.5s") as job:
            job.warm_up(0.3)
            job.go()
            sleep(0.03)
            promise_blame(job.promise_errors([0, 1, 2], job.kill([4])), [4])


if __name__ == "__main__":
    unittest.main()
