"""Survivors whose errors came before the verdict go on all the same."""

import unittest
from socket import IPPROTO_TCP
from time import monotonic, sleep

from limits_test import set_round_trip
from open_bugs import expected_to_fail, promise
from rank import lc
from wired_job import Job, wait_until

LC_ERR_NO_QUORUM = 5


def await_and_shrink(comm, survivors):
    verdict = lc.lc_comm_await_verdict(comm)
    status = lc.lc_comm_shrink(comm, survivors)
    assert verdict in (0, status), "the shrink must refuse whom the wait has refused"
    return status


def shrink_until_it_works(me, count=1):
    comm = me.world
    me.sums(comm, count)
    while comm := me.derive(await_and_shrink, comm):
        if me.sums(comm, count, steps=2):
            return me.say("went on", size=lc.lc_comm_size(comm))


def awaiting_except_on(hasty):
    def program(me):
        comm = me.world
        me.sums(comm)
        while comm := me.derive(lc.lc_comm_shrink if me.rank in hasty else await_and_shrink, comm):
            if me.sums(comm, steps=2):
                members = [lc.lc_comm_job_rank(comm, rank) for rank in range(lc.lc_comm_size(comm))]
                return me.say("went on", members=members)

    return program


def refusals(job):
    return [error for error in job.events("error") if error.status == LC_ERR_NO_QUORUM]


class LateVerdict(unittest.TestCase):
    def promise_that_all_go_on(self, job, survivors):
        wait_until(lambda: set(survivors) <= {event.rank for event in job.events("went on") + refusals(job)},
                   monotonic() + 40)
        sizes = {rank: event.size for rank, event in job.first_events("went on", survivors).items()}
        promise(sizes == dict.fromkeys(survivors, len(survivors)),
                f"{sizes} went on: {[(error.rank, error.text) for error in job.events('error')]}")

    @expected_to_fail
    def test_a_node_behind_a_long_queue_goes_on(self):
        with Job([1] * 7, shrink_until_it_works) as job:
            job.warm_up()
            job.network.queue(list(range(6)), [6], 1)
            job.stay_healthy(2)
            job.promise_errors(job.ranks(but=[2, 3]), job.stop([2, 3]))
            self.promise_that_all_go_on(job, job.ranks(but=[2, 3]))

    def test_a_quorum_behind_a_long_queue_goes_on(self):
        with Job([1, 2, 1], shrink_until_it_works) as job:
            job.warm_up()
            job.network.queue([0, 1], [2], 1)
            job.stay_healthy(2)
            job.stop([1, 2])
            self.promise_that_all_go_on(job, [0, 3])

    def test_survivors_go_on_at_a_round_trip_of_600_ms(self):
        with Job([1] * 4, shrink_until_it_works) as job:
            set_round_trip(job.network, 0.6)
            job.warm_up()
            job.promise_errors([0, 1, 3], job.stop([2]))
            self.promise_that_all_go_on(job, [0, 1, 3])

    def test_survivors_go_on_after_a_cut_of_tcp_at_a_round_trip_of_180_ms(self):
        with Job([1] * 8, lambda me: shrink_until_it_works(me, 4096)) as job:
            set_round_trip(job.network, 0.18)
            job.warm_up()
            job.network.cut_off([2], protocol=IPPROTO_TCP)
            self.promise_that_all_go_on(job, job.ranks(but=[2]))

    def test_survivors_go_on_after_a_kill_just_before_its_neighbour_resumes(self):
        with Job([2] * 4, shrink_until_it_works, WAIT_FOR_STOPPED=1) as job:
            set_round_trip(job.network, 0.18)
            job.warm_up(0.5)
            job.stop([5])
            sleep(1.37)
            job.kill([4])
            sleep(0.01)
            job.resume([5])
            self.promise_that_all_go_on(job, job.ranks(but=[4]))

    def test_survivors_go_on_after_a_node_turns_deaf_among_stopped_ranks(self):
        with Job([3, 2, 2, 3], shrink_until_it_works, WAIT_FOR_STOPPED=1) as job:
            job.warm_up(0.45)
            job.stop([1, 2, 3, 7, 8])
            sleep(0.92)
            job.network.drop([0, 1, 3], [2])
            self.promise_that_all_go_on(job, [0, 4, 9])

    def test_a_plain_shrink_leaves_out_only_the_ranks_that_its_error_named(self):
        def program(me):
            me.sums()
            if me.derive(lc.lc_comm_shrink, me.world):
                me.say("went on")

        with Job([1] * 4, program) as job:
            set_round_trip(job.network, 0.6)
            job.warm_up()
            errors = job.promise_errors([0, 1, 3], job.stop([2]))
            uninformed = {error.rank for error in errors if not error.agreed}
            self.assertTrue(uninformed, "the verdict came in time")
            wait_until(lambda: uninformed <= {event.rank for event in job.events("went on") + refusals(job)},
                       monotonic() + 40)
            self.assertLessEqual(uninformed, {error.rank for error in refusals(job)})

    def play_with_hasty_ranks(self, hasty, going_on):
        """They shrink at once, and stay when they have been refused."""
        with Job([2, 2, 1, 1, 1, 1], awaiting_except_on(hasty)) as job:
            set_round_trip(job.network, 0.6)
            job.warm_up()
            survivors = job.ranks(but=[5])
            errors = job.promise_errors(survivors, job.stop([5]))
            self.assertFalse(any(error.agreed for error in errors), "the verdict came in time")
            ended = wait_until(
                lambda: set(survivors) <= {event.rank for event in job.events("went on") + refusals(job)},
                monotonic() + 40)
            members = {event.rank: event.members for event in job.events("went on")}
            promise(ended and members == dict.fromkeys(going_on, going_on),
                    f"{members} went on: {[(error.rank, error.text) for error in job.events('error')]}")

    def test_survivors_go_on_without_those_that_shrink_at_once(self):
        self.play_with_hasty_ranks([0, 3, 7], going_on=[1, 2, 4, 6])

    def test_a_minority_that_awaits_the_verdict_does_not_go_on_alone(self):
        self.play_with_hasty_ranks([0, 2, 3, 4, 7], going_on=[])

    def test_a_minority_is_refused_within_the_timeout_of_its_shrink(self):
        with Job([1] * 3, shrink_until_it_works) as job:
            job.warm_up()
            failed_at = job.promise_errors([2], job.network.cut_off([2]))[0].at
            self.promise_that_all_go_on(job, [0, 1])
            sleep(max(0, failed_at + 2.5 - monotonic()))
            refused = refusals(job)
            promise([error.rank for error in refused] == [2] and refused[0].at < failed_at + 2, f"{refused}")


if __name__ == "__main__":
    unittest.main()
