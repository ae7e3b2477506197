"""A watchdog thread that has to compete for its core. These tests take a core from everyone else."""

import contextlib
import ctypes
import os
import re
import resource
import threading
import unittest
from array import array
from pathlib import Path
from time import monotonic, sleep

from open_bugs import expected_to_fail, promise
from rank import lc, libc
from wired_job import PROMISED_S, Job, wait_until

_CAPABILITY_VERSION = 0x20080522


def spin(seconds):
    until = monotonic() + seconds
    while monotonic() < until:
        pass


class BusyCores(unittest.TestCase):
    def setUp(self):
        cores = os.sched_getaffinity(0)
        if len(cores) < 2:
            self.skipTest("needs two cores")
        self.busy_core = {max(cores)}
        os.sched_setaffinity(0, cores - self.busy_core)
        self.addCleanup(os.sched_setaffinity, 0, cores)

    def require_real_time(self, priority):
        try:
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(priority))
        except PermissionError:
            self.skipTest("real-time priorities are refused")
        os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))

    def test_a_real_time_rank_is_not_evicted_for_computing(self):
        self.require_real_time(1)

        def prepare(me):
            if me.rank == 2:
                os.sched_setaffinity(0, self.busy_core)
                os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))

        def program(me):
            me.sums(steps=5)
            me.await_go()
            spin(1.5 if me.rank == 2 else 0)
            me.sums(steps=5)

        with Job([1] * 3, program, prepare) as job:
            job.warm_up()
            job.go()
            job.promise_progress()

    def test_the_lifter_sleeps_while_the_watchdog_is_punctual(self):
        self.require_real_time(1)

        def wake_ups():
            (status,) = (text for file in Path("/proc/self/task").glob("*/status") if "lc-lifter" in (text := file.read_text()))
            return int(re.search(r"^voluntary_ctxt_switches:\s*(\d+)", status, re.MULTILINE)[1])

        def program(me):
            me.sums(steps=5)
            me.await_go()
            before = wake_ups()
            sleep(1)
            assert wake_ups() - before < 10
            me.sums(steps=5)

        with Job([1] * 2, program) as job:
            job.warm_up()
            job.go()
            job.promise_progress()

    def play_real_time_rank(self, priority, after_init, neighbours=0, confined=False, in_worker=False, **settings):
        self.require_real_time(priority)

        def prepare(me):
            if me.rank >= 2:
                os.sched_setaffinity(0, self.busy_core)
                ctypes.c_int.in_dll(libc, "hook_keep_cores").value = confined
                if not after_init:
                    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(priority))

        def compute():
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(priority))
            spin(1.5)

        def program(me):
            me.sums(steps=5)
            me.await_go()
            if me.rank >= 2 and in_worker:
                worker = threading.Thread(target=compute)
                worker.start()
                worker.join()
            elif me.rank >= 2:
                compute()
            me.sums(steps=5)

        with Job([1, 1, 1 + neighbours], program, prepare, **settings) as job:
            job.warm_up(0.2)
            job.go()
            job.promise_progress()

    def test_a_rank_of_the_highest_priority_is_not_evicted(self):
        self.play_real_time_rank(99, after_init=False)

    def test_a_rank_that_turns_real_time_later_is_not_evicted(self):
        self.play_real_time_rank(1, after_init=True)

    def test_nor_is_a_node_whose_ranks_all_turn_real_time_later(self):
        self.play_real_time_rank(1, after_init=True, neighbours=1)

    def test_a_real_time_rank_with_no_core_to_spare_may_take_its_priority_later(self):
        # Most kernels give other threads a turn after 0.95 s, which the default timeout outlasts.
        self.play_real_time_rank(50, after_init=True, confined=True, TIMEOUT="1s")

    def test_a_real_time_rank_with_no_core_to_spare_may_compute_on_another_thread(self):
        self.play_real_time_rank(50, after_init=True, confined=True, in_worker=True, TIMEOUT="1s")

    @expected_to_fail
    def test_a_real_time_rank_with_no_core_to_spare_may_have_the_highest_priority(self):
        self.play_real_time_rank(99, after_init=False, confined=True)

    def test_a_starved_rank_keeps_its_proxy_after_freeing_an_older_world(self):
        self.require_real_time(99)

        def prepare(me):
            if me.rank == 2:
                os.sched_setaffinity(0, self.busy_core)
                ctypes.c_int.in_dll(libc, "hook_keep_cores").value = True

        def starve_watchdog(me):
            if me.rank == 2:
                os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(99))
                spin(0.9)
                os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
            me.sums(steps=50)

        def program(me):
            older, me.world = me.world, ctypes.c_void_p()
            me.init()  # With a second watchdog, as after a rejoin.
            me.sums(steps=5)
            me.await_go()
            starve_watchdog(me)
            lc.lc_comm_free(older)
            me.sums(steps=50)
            starve_watchdog(me)
            me.say("done")

        with Job([1, 1, 3], program, prepare, TIMEOUT="1s") as job:
            job.warm_up(0.2)
            job.go()
            wait_until(lambda: job.all_have("done", job.ranks()) or job.events("error"), monotonic() + 120)
            job.promise_no_error(0)
            self.assertTrue(job.all_have("done", job.ranks()))

    def test_an_ordinary_users_threads_stay_on_their_core(self):
        def prepare(me):
            os.sched_setaffinity(0, self.busy_core)
            for limit in resource.RLIMIT_RTPRIO, resource.RLIMIT_NICE:
                resource.setrlimit(limit, (0, 0))
            assert libc.capset((ctypes.c_uint32 * 2)(_CAPABILITY_VERSION, 0), (ctypes.c_uint32 * 6)()) == 0

        with Job([1, 1], prepare=prepare) as job:
            job.warm_up(0)
            for thread in os.listdir(f"/proc/{job.pids[0]}/task"):
                self.assertEqual(os.sched_getaffinity(int(thread)), self.busy_core)

    @expected_to_fail
    def test_starved_ranks_hear_of_a_cut_in_time(self):
        with Job([2, 2, 16]) as job:
            job.warm_up()
            for _ in range(16):
                os.sched_setaffinity(job.spawn(2, lambda: spin(60)), self.busy_core)
            for rank in job.ranks(but_nodes=[0, 1]):
                for thread in map(int, os.listdir(f"/proc/{job.pids[rank]}/task")):
                    with contextlib.suppress(ProcessLookupError):
                        os.sched_setaffinity(thread, self.busy_core)
                        os.setpriority(os.PRIO_PROCESS, thread, 19)
            job.promise_errors(job.ranks(but_nodes=[1]), job.network.cut_off([1]))

    def test_many_ranks_on_a_core_sum_the_inputs_that_they_do_not_map(self):
        def vector(factor):
            return (array("d", [factor * (1 + i) for i in range(10_007)]) * 53)[:1 << 19].tobytes()

        def program(me):
            doubles, shared = ctypes.c_double * (1 << 19), ctypes.c_void_p()
            assert lc.lc_alloc(me.world, ctypes.c_uint64(ctypes.sizeof(doubles)), ctypes.byref(shared)) == 0
            values, sums = doubles.from_address(shared.value) if me.rank % 2 else doubles(), doubles()
            for step in 1, 2, 3:
                ctypes.memmove(values, vector(step * me.rank), ctypes.sizeof(doubles))
                if me.sum(me.world, values, sums) and bytes(sums) != vector(step * sum(range(64))):
                    me.say("wrong")
            me.say("step")

        with Job([1, 63], program, lambda me: os.sched_setaffinity(0, self.busy_core)) as job:
            job.warm_up(0)
            self.assertEqual(job.events("wrong"), [])

    def test_many_ranks_on_a_core_free_a_failed_communicator_in_time(self):
        def program(me):
            me.sums(count=1 << 19)
            began = monotonic()
            lc.lc_comm_free(me.world)
            me.say("freed", took_s=monotonic() - began)

        with Job([128], program, lambda me: os.sched_setaffinity(0, self.busy_core)) as job:
            job.warm_up(10)
            job.kill([0])
            self.assertTrue(wait_until(lambda: job.all_have("freed", job.ranks(but=[0])), monotonic() + 120))
            longest_s = max(event.took_s for event in job.events("freed"))
            promise(longest_s <= PROMISED_S, f"a rank took {longest_s:.1f} s to free it")


if __name__ == "__main__":
    unittest.main()
