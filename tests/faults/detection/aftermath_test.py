"""A verdict gets through a path that drops long datagrams, and what a loss leaves behind delays and keeps nothing."""

import ctypes
import os
import signal
import unittest
from pathlib import Path
from socket import IPPROTO_UDP
from time import monotonic, sleep

from open_bugs import promise
from rank import LC_FLOAT64, lc, summing
from wired_job import Job, promise_blame, wait_until

ALLGATHER = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_void_p)


class LongDatagramsAreLost(unittest.TestCase):
    """TCP is spared, so the job goes on until a rank is lost. Its results ride on the commit if buffers allow."""

    def play(self, senders, receivers, above_bytes, kills):
        with Job([2] * 4, summing(512), mtu=9000) as job:
            job.warm_up(0.2)
            job.network.drop(senders, receivers, protocol=IPPROTO_UDP, above_bytes=above_bytes)
            job.promise_progress()
            errors = job.promise_errors(job.ranks(but=[3]), job.kill([3]) if kills else job.stop([3]))
            if not kills:
                errors += job.promise_errors([3], job.resume([3]))
            promise_blame(errors, [3])
            promise(len({error.sequence for error in errors}) == 1, f"the errors differ: {errors}")

    def test_a_verdict_on_a_kill_reaches_a_node_that_gets_no_long_datagram(self):
        self.play([0, 1, 2], [3], 1500, kills=True)

    def test_a_verdict_on_a_pause_needs_no_long_datagram(self):
        self.play(range(4), range(4), 576, kills=False)


def communicator_bytes(pid):
    files = [file for file in Path(f"/proc/{pid}/fd").iterdir() if "latecomer-comm" in os.path.realpath(file)]
    return max(file.stat().st_blocks * 512 for file in files)


class LeftBehind(unittest.TestCase):
    def test_a_failed_create_waits_for_no_verdict_on_what_it_made(self):
        def program(me):
            delays_s = [1]

            @ALLGATHER
            def allgather(mine, everyones, length, _):
                status = lc.lc_allgather(me.world, ctypes.c_void_p(mine), ctypes.c_void_p(everyones),
                                         ctypes.c_uint64(length // 8), LC_FLOAT64)
                if me.rank == 0:
                    sleep(0.1)  # For the commit to get out.
                    signal.raise_signal(signal.SIGSTOP)
                sleep(delays_s.pop() if delays_s else 0)
                return status

            me.sums(steps=5)
            me.await_go()
            me.derive(lc.lc_comm_create, me.world, (ctypes.c_int * 2)(0, 1), ctypes.c_size_t(2), allgather, None)

        with Job([1, 1], program) as job:
            job.warm_up(0.2)
            job.go()
            job.await_set_up(lambda: job.is_stopped(0))
            job.promise_errors([1], monotonic())

    def test_a_create_that_fails_on_one_member_alone_leaves_the_others_a_verdict(self):
        def program(me):
            fails = [me.rank == 1, False]  # By round, from the last.

            @ALLGATHER
            def allgather(mine, everyones, length, _):
                return lc.lc_allgather(me.world, ctypes.c_void_p(mine), ctypes.c_void_p(everyones),
                                       ctypes.c_uint64(length // 8), LC_FLOAT64) or fails.pop()

            everyone = (ctypes.c_int * 3)(0, 1, 2)
            if part := me.derive(lc.lc_comm_create, me.world, everyone, ctypes.c_size_t(3), allgather, None):
                me.sums(part)
                if survivors := me.derive(lc.lc_comm_shrink, part):
                    me.sums(survivors, steps=1)
                me.say("done")

        with Job([2, 1], program) as job:
            job.start()
            self.assertTrue(wait_until(lambda: job.all_have("done", [0, 2]), monotonic() + 60))
            promise_blame([error for error in job.events("error") if error.rank != 1], [1])
            self.assertTrue(job.all_have("step", [0, 2]))

    def test_a_create_may_fail_in_different_rounds(self):
        def program(me):
            rounds = []

            @ALLGATHER
            def allgather(mine, everyones, length, _):
                rounds.append(length)
                return len(rounds) > 1 or lc.lc_allgather(me.world, ctypes.c_void_p(mine), ctypes.c_void_p(everyones),
                                                          ctypes.c_uint64(length // 8), LC_FLOAT64) or me.rank == 0

            me.derive(lc.lc_comm_create, me.world, (ctypes.c_int * 3)(0, 1, 2), ctypes.c_size_t(3), allgather, None)
            me.sums(steps=1)

        for shape in [1, 1, 1], [3]:
            with Job(shape, program) as job:
                job.start()
                self.assertTrue(wait_until(lambda job=job: job.all_have("step", job.ranks()), monotonic() + 20))

    def test_old_pages_go_back_if_their_last_user_is_killed(self):
        def program(me):
            me.sums(count=1 << 21, steps=2)
            me.await_go()
            lc.lc_barrier(me.world)
            survivors = me.derive(lc.lc_comm_shrink, me.world)
            lc.lc_comm_free(me.world)
            me.say("shrunk")
            me.sums(survivors)

        with Job([3], program) as job:
            job.warm_up(0.5)
            job.stop([2])
            job.go()
            job.await_set_up(lambda: job.all_have("shrunk", [0, 1]))
            job.stay_healthy(0.7)
            held = communicator_bytes(job.pids[0])
            self.assertGreater(held, 4 << 20, "the paused rank may still read its results")
            job.kill([2])
            promise(wait_until(lambda: communicator_bytes(job.pids[0]) < held / 2, monotonic() + 10),
                    f"the survivors keep {held} bytes")
            job.promise_no_error(0)


if __name__ == "__main__":
    unittest.main()
