"""A rank that has been heard from is lost during lc_init."""

import unittest
from time import monotonic

from refusals_test import job_with_a_late_rank, reject


class AtTheRendezvous(unittest.TestCase):
    def test_a_cut_at_the_rendezvous_is_reported_in_time(self):
        for node in 0, 2:
            with job_with_a_late_rank([1] * 4) as job:
                job.promise_errors([0, 1, 2], job.network.cut_off([node]))

    def test_a_firewall_that_goes_on_rejecting_at_the_rendezvous_is_reported_in_time(self):
        with job_with_a_late_rank([1] * 4) as job:
            reject(job, 2, 60)
            job.promise_errors([0, 1], monotonic())

    def test_a_stop_at_the_rendezvous_is_reported_in_time(self):
        with job_with_a_late_rank([1, 2, 1]) as job:
            job.promise_errors([0, 1], job.stop([2]))

    def test_a_stop_at_the_rendezvous_can_be_waited_for(self):
        with job_with_a_late_rank([1, 2, 1], WAIT_FOR_STOPPED=1) as job:
            job.stop([2])
            job.go()
            job.promise_no_error(2.5)
            job.resume([2])
            job.promise_progress()

    def test_a_job_may_be_suspended_at_the_rendezvous(self):
        with job_with_a_late_rank([2, 2, 1]) as job:
            job.stop(job.ranks())
            job.promise_no_error(2.5)
            job.resume(job.ranks())
            job.go()
            job.promise_progress()


if __name__ == "__main__":
    unittest.main()
