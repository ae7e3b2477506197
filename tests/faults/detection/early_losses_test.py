"""A rank that has been heard from is lost during lc_init."""

import contextlib
import ctypes
import mmap
import multiprocessing
import re
import unittest
from time import monotonic, sleep

from open_bugs import expected_to_fail
from rank import lc, libc
from refusals_test import job_with_a_late_rank, reject
from wired_job import Job

Allgather = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_void_p)


class Config(ctypes.Structure):
    """The beginning of lc_config."""

    _fields_ = [("struct_bytes", ctypes.c_size_t), ("allgather", Allgather), ("context", ctypes.c_void_p),
                ("rank", ctypes.c_int), ("size", ctypes.c_int)]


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

    @expected_to_fail
    def test_so_is_the_stop_of_a_whole_machine_at_the_rendezvous(self):
        with job_with_a_late_rank([1, 1, 1]) as job:
            job.promise_errors([0], job.stop([1]))

    def test_a_stop_at_the_rendezvous_can_be_waited_for(self):
        with job_with_a_late_rank([1, 2, 1], WAIT_FOR_STOPPED=1) as job:
            job.stop([2])
            job.go()
            job.promise_no_error(2.5)
            job.resume([2])
            job.promise_progress()

    def test_a_silent_connection_is_no_cut_behind_a_firewall_either(self):
        with job_with_a_late_rank([1] * 3, PORTS="5000-5009") as job:
            job.network.filter(1, "type filter hook input priority 0; tcp dport != 5000-5009 tcp flags == syn drop")
            caller = job.network.nodes[1]
            port = re.search(r":(\d+) +\S+:29500", caller.run("ss", "-Htn"))[1]
            caller.run("nft", "-f", "-", script=f"""
                table ip silence {{
                  set ports {{ type inet_service; flags timeout; elements = {{ {port} timeout 2200ms }}; }}
                  chain input {{ type filter hook input priority 0; tcp dport @ports drop; }}
                  chain output {{ type filter hook output priority 0; tcp sport @ports drop; }}
                }}
                """)
            job.promise_no_error(2.5)
            job.go()
            job.promise_progress()

    def test_a_job_may_be_suspended_at_the_rendezvous(self):
        with job_with_a_late_rank([2, 2, 1]) as job:
            job.stop(job.ranks())
            job.promise_no_error(2.5)
            job.resume(job.ranks())
            job.go()
            job.promise_progress()


class BeforeTheFirstHeartbeat(unittest.TestCase):
    @contextlib.contextmanager
    def job_with_rank_2_stopped(self):
        def prepare(me):  # The library starts its watchdog just after the rendezvous.
            ctypes.c_int.in_dll(libc, "hook_stop_at_next_thread").value = me.rank == 2

        with Job([1] * 3, prepare=prepare) as job:
            job.start()
            job.await_set_up(lambda: job.is_stopped(2))
            self.assertFalse(job.events("step"))
            yield job

    def test_a_stop_during_init_is_reported_in_time(self):
        with self.job_with_rank_2_stopped() as job:
            job.promise_errors([0, 1], monotonic())

    def test_a_cut_during_init_is_reported_in_time(self):
        with self.job_with_rank_2_stopped() as job:
            cut_at = job.network.cut_off([2])
            while monotonic() < cut_at + 0.5:  # It stops again at each thread that it starts.
                job.resume([2])
                sleep(0.02)
            job.promise_errors([0, 1], cut_at)

    def test_so_is_a_stop_during_init_on_a_node_of_several_ranks(self):
        for stopped in [3], [2, 3]:
            def prepare(me, stopped=stopped):
                ctypes.c_int.in_dll(libc, "hook_stop_at_next_thread").value = me.rank in stopped

            with Job([2, 2], prepare=prepare) as job:
                job.start()
                job.await_set_up(lambda job=job, stopped=stopped: all(map(job.is_stopped, stopped)))
                job.promise_errors(job.ranks(but=stopped), monotonic())

    def test_a_stop_during_init_can_be_waited_for(self):
        def prepare(me):
            ctypes.c_int.in_dll(libc, "hook_stop_at_next_thread").value = me.rank == 2

        with Job([2, 2], prepare=prepare, WAIT_FOR_STOPPED=1) as job:
            job.start()
            job.await_set_up(lambda: job.is_stopped(2))
            job.promise_no_error(2.5)
            job.resume([2])
            job.promise_progress()

    @contextlib.contextmanager
    def job_with_a_rank_held_in_the_last_round(self, shape, held):
        ranks = sum(shape)
        board, barrier = mmap.mmap(-1, 1 << 12), multiprocessing.Barrier(ranks)

        def prepare(me):
            @Allgather
            def allgather(mine, everyones, size, _):
                board[me.rank * size:(me.rank + 1) * size] = own = ctypes.string_at(mine, size)
                barrier.wait()
                ctypes.memmove(everyones, board[:ranks * size], ranks * size)
                barrier.wait()
                if me.rank == held and any(own[-2:]):  # That marks the last round.
                    me.say("held")
                    me.await_go()
                return 0

            config = Config(ctypes.sizeof(Config), allgather, None, me.rank, ranks)
            me.init = lambda: me.check(lc.lc_init(ctypes.byref(config), ctypes.byref(me.world)))

        with Job(shape, prepare=prepare) as job:
            job.start()
            job.await_set_up(lambda: job.events("held"))
            yield job

    def test_a_rank_may_leave_the_last_round_late_while_it_is_probed_from_afar(self):
        with self.job_with_a_rank_held_in_the_last_round([1, 4, 1, 1, 1], 0) as job:
            job.network.delay([0], job.network.others([0]), 0.06)
            job.promise_no_error(2)
            job.go()
            job.promise_progress()

    def test_a_rank_may_leave_the_last_round_late_despite_a_firewalls_rejects(self):
        with self.job_with_a_rank_held_in_the_last_round([1] * 3, 2) as job:
            reject(job, 2, 0.3)
            job.promise_no_error(3)
            job.go()
            job.promise_progress()


if __name__ == "__main__":
    unittest.main()
