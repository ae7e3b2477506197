"""Jobs on networks, providers and accounts that are flawed or uncommon from the start."""

import os
import unittest
from time import monotonic

from wired_job import SET_UP_S, Job, wait_until

START_S = 8


class OddSites(unittest.TestCase):
    def test_a_job_starts_despite_a_wrong_mtu(self):
        job = self.enterContext(Job([1] * 3))
        job.network.drop([0, 1], [2], above_bytes=1400)
        job.start()
        job.promise_progress(START_S)

    def test_a_wrong_mtu_holds_up_no_table_of_many_ranks(self):
        job = self.enterContext(Job([6, 6]))
        job.network.cut_off([1], above_bytes=600)
        job.start()
        job.promise_progress()

    def test_a_job_starts_behind_a_queue_that_outlasts_a_stalls_probes(self):
        job = self.enterContext(Job([1] * 2, lambda me: me.say("step")))
        job.network.delay([1], [0], 1.6)
        job.start()
        job.promise_progress(SET_UP_S)

    def test_a_job_starts_over_libfabric_despite_one_broken_pair(self):
        job = self.enterContext(Job([1] * 4, TRANSPORT="libfabric:net"))
        job.network.drop([1], [3])
        job.network.drop([3], [1])
        job.start()
        job.promise_progress(START_S)

    def test_auto_falls_back_to_tcp_within_two_ports_a_rank(self):
        def lose_the_card(me):
            if me.rank == 1:
                os.environ["FI_PROVIDER"] = "udp"

        job = self.enterContext(Job([1] * 2, prepare=lose_the_card, TRANSPORT="auto:net", PORTS="5000-5001"))
        job.start()
        job.promise_progress(START_S)

    def test_the_provider_that_a_damaged_header_would_crash_is_refused(self):
        job = self.enterContext(Job([1] * 2, TRANSPORT="libfabric:udp;ofi_rxd"))
        job.start()
        wait_until(lambda: job.all_have("error", job.ranks()) or job.events("step"), monotonic() + SET_UP_S)
        self.assertEqual(["rxd provider crashes" in error.text for error in job.events("error")], [True, True])

    def test_a_stopped_rank_of_a_user_with_hundreds_of_groups_is_waited_for(self):
        job = self.enterContext(Job([2, 2], prepare=lambda me: os.setgroups(range(10000, 10800)), WAIT_FOR_STOPPED=1))
        job.warm_up(0.5)
        job.stop([3])
        job.promise_no_error(3)
        job.resume([3])
        job.promise_progress()


if __name__ == "__main__":
    unittest.main()
