"""Limits and open bugs that follow from the design: a last message can be lost, and silence may or may not be a loss."""

import os
import unittest
from time import monotonic, sleep

from long_fork_test import map_page_tables
from open_bugs import expected_to_fail, promise
from rank import LC_ERR_FAILED, Rank, lc
from wired_job import Job, promise_blame, wait_until


class Inherent(unittest.TestCase):
    def test_a_node_whose_commit_is_cut_off_fails_in_time_and_in_doubt(self) -> None:
        def program(me: Rank) -> None:
            me.sums(steps=20)
            me.say("ready")
            me.await_go()
            me.sums(steps=1)

        with Job([1] * 4, program) as job:
            job.start()
            job.await_set_up(lambda: job.all_have("ready", job.ranks()))
            job.network.drop([0, 1, 2], [3])
            started_at = job.go()
            [error] = job.promise_errors([3], started_at)
            self.assertTrue(job.all_have("step", [0, 1, 2], started_at), "the others have not committed")
            promise(error.status == LC_ERR_FAILED and error.in_doubt and not error.agreed,
                    f"it denies the others' success: {error}")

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
