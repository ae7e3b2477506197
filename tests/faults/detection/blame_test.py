"""A verdict blames the fewest nodes that explain the fault, and a shrink starts with no grudges."""

import os
import unittest
from socket import IPPROTO_TCP
from time import monotonic, sleep

from open_bugs import expected_to_fail, promise
from rank import lc, summing
from wired_job import Job, promise_blame, wait_until

LC_ERR_NO_QUORUM = 5


def shrinking(count):
    def program(me):
        comm = me.world
        while comm:
            me.sums(comm, count)
            comm = me.derive(lc.lc_comm_shrink, comm)
        me.say("ended")

    return program


def promise_exact_blame(errors, culprits):
    promise_blame(errors, culprits)
    promise(all(error.blamed == culprits for error in errors), f"not all are blamed: {errors[0].text}")


class BrokenLinks(unittest.TestCase):
    def test_a_node_cut_from_many_is_the_first_to_go(self):
        with Job([1] * 16, summing(4096)) as job:
            job.warm_up()
            far = job.network.others([12, 13, 14])
            job.network.drop([14], far)
            promise_exact_blame(job.promise_errors_or_progress(job.ranks(but=[14]), job.network.drop(far, [14])), [14])

    def promise_the_rest_go_on(self, nodes, rack):
        with Job([1] * nodes, shrinking(4096)) as job:
            job.warm_up(0.3)
            fault_at, rest = job.network.cut_off(rack, protocol=IPPROTO_TCP), job.ranks(but=rack)
            job.promise_errors(rest, fault_at)

            def go_on():
                return job.all_have("step", rest, job.events("error")[-1].at)

            wait_until(lambda: go_on() or job.first_events("ended", rest), fault_at + 20)
            promise(go_on(), f"not all of the majority go on: {job.events('error')[-1].text}")

    def test_a_majority_goes_on_without_a_large_rack_that_has_lost_tcp(self):
        self.promise_the_rest_go_on(12, range(5))

    def test_half_of_a_large_job_goes_on_without_the_half_that_has_lost_tcp(self):
        self.promise_the_rest_go_on(16, range(8, 16))

    def test_of_two_nodes_without_tcp_the_first_goes_on(self):
        def program(me):
            me.sums(steps=20)
            me.await_go()
            if me.rank == 1:  # Then rank 0 has nothing to send, and so no complaint.
                me.sums()
            else:
                sleep(3)

        with Job([1, 1], program) as job:
            job.warm_up()
            job.network.cut_off([1], protocol=IPPROTO_TCP)
            promise_exact_blame(job.promise_errors([1], job.go()), [1])

    def test_all_nodes_go_on_after_an_outage_of_tcp(self):
        with Job([1] * 5, shrinking(4096)) as job:
            job.warm_up()
            job.promise_errors(job.ranks(), job.network.drop(range(5), range(5), protocol=IPPROTO_TCP))
            healed_at = job.network.heal()
            promise(wait_until(lambda: job.all_have("step", job.ranks(), healed_at), healed_at + 5),
                    f"not all ranks go on: {job.events('error')[-1].text}")

    def test_a_lasting_outage_of_tcp_ends_the_shrinking(self):
        with Job([1] * 5, shrinking(4096)) as job:
            job.warm_up()
            fault_at = job.network.drop(range(5), range(5), protocol=IPPROTO_TCP)
            promise(wait_until(lambda: job.all_have("ended", job.ranks()), fault_at + 20), "some rank still tries")
            for error in job.events("error"):
                promise(not error.blamed, f"a rank is blamed: {error.text}")
            self.assertEqual(job.events("error")[-1].status, LC_ERR_NO_QUORUM)

    @expected_to_fail
    def test_time_for_paths_to_open_does_not_delay_the_error_for_one_link(self):
        with Job([1] * 3, summing(1 << 16), PATH_SETUP="15s") as job:
            job.warm_up()
            job.network.filter(2, "type filter hook input priority 0; tcp flags syn drop")  # So it relays nothing.
            job.network.drop([0], [1])
            job.promise_errors_or_progress(job.ranks(), job.network.drop([1], [0]))


def hog(core, seconds):
    """No other thread of the process runs meanwhile, though all are runnable."""
    for thread in os.listdir("/proc/self/task"):
        os.sched_setaffinity(int(thread), {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(os.sched_get_priority_max(os.SCHED_FIFO)))
    end = monotonic() + seconds
    while monotonic() < end:
        pass
    os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))


class Quitters(unittest.TestCase):
    def setUp(self):
        cores = os.sched_getaffinity(0)
        if len(cores) < 2:
            self.skipTest("needs two cores")
        try:
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        except PermissionError:
            self.skipTest("real-time priorities are refused")
        os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
        self.busy_core = max(cores)
        os.sched_setaffinity(0, cores - {self.busy_core})
        self.addCleanup(os.sched_setaffinity, 0, cores)

    def test_a_quitter_without_a_core_is_blamed_with_the_others(self):
        def program(me):
            me.derive(lc.lc_comm_dup, me.world)  # So that a quitter keeps its threads.
            me.sums()
            if me.rank in (1, 3):
                lc.lc_comm_free(me.world)
                me.say("quit")
                if me.rank == 3:
                    hog(self.busy_core, 2)
                return
            me.await_go()
            me.sums(me.derive(lc.lc_comm_shrink, me.world))

        with Job([2, 2, 2], program) as job:
            job.warm_up()
            job.kill([5])
            self.assertTrue(wait_until(lambda: job.all_have("quit", [1, 3]) and job.all_have("error", range(5)),
                                       monotonic() + 30))
            began_at = job.go()
            self.assertTrue(wait_until(lambda: job.all_have("error", [0, 2, 4], began_at), began_at + 30))
            promise_exact_blame(job.events("error", began_at), [1, 3])


if __name__ == "__main__":
    unittest.main()
