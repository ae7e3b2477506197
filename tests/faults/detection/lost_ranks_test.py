"""A rank that is killed, stopped or cut off is the same error on every survivor, within 2 s."""

import contextlib
import ctypes
import mmap
import os
import random
import resource
import signal
import socket
import unittest
from time import monotonic, sleep

from open_bugs import expected_to_fail, promise
from rank import LC_FLOAT64, LC_SUM, lc, libc, summing
from wired_job import PROMISED_S, SET_UP_S, Job, promise_blame, wait_until

USUAL_RMEM_MAX = 212992


class Deadline(unittest.TestCase):
    def test_other_traffic_does_not_delay_the_error(self):
        with Job([1, 1], summing(4096)) as job:
            job.network.cross_traffic(0, 1, mbit_per_s=2, packet_bytes=1000)
            job.warm_up()
            # TCP tells of the kill only after a second, as it often does anyway.
            job.network.delay([0], [1], 1, protocol=socket.IPPROTO_TCP)
            job.promise_errors([1], job.kill([0]))

    def test_brief_pauses_do_not_put_off_the_error(self):
        with Job([1, 1]) as job:
            job.warm_up()
            resumed_at = killed_at = job.kill([0])
            paused_s = 0
            while resumed_at - killed_at - paused_s < PROMISED_S:
                if wait_until(lambda: job.events("error"), resumed_at + 0.7):
                    break
                stopped_at = job.stop([1])
                sleep(0.25)
                resumed_at = job.resume([1])
                paused_s += resumed_at - stopped_at
            job.promise_errors([1], killed_at + paused_s)

    def test_a_second_fault_does_not_put_off_the_error(self):
        with Job([1] * 4, summing(4096)) as job:
            job.warm_up()
            first_at = job.network.cut_off([2], protocol=socket.IPPROTO_TCP)
            sleep(0.9)
            job.network.cut_off([0, 1])
            job.promise_errors([0, 1, 3], first_at)

    @expected_to_fail
    def test_nor_does_one_that_cuts_a_survivor_off_before_the_alarm(self):
        for gap_s in 0.7, 1:  # Only the first could be in time.
            with Job([1] * 16) as job:
                job.warm_up()
                first_at = job.network.cut_off([7])
                sleep(gap_s)
                job.network.cut_off([13])  # It does not watch node 7.
                job.promise_errors([13], first_at)

    def test_a_split_fails_in_time(self):
        def program(me):
            while part := me.derive(lc.lc_comm_split, me.world, me.rank // 4, 0):
                if not me.check(lc.lc_comm_free(part)):
                    return
                me.say("step")

        for node in [0, 2] * 10:  # The cut must fall between the two steps of a split.
            with Job([2] * 4, program) as job:
                job.network.delay(job.network.everyone, job.network.everyone, 0.002)
                job.warm_up(random.uniform(0.3, 0.4))
                job.promise_errors(job.ranks(but_nodes=[node]), job.network.cut_off([node]))


class Start(unittest.TestCase):
    def test_a_kill_during_init_is_reported_in_time(self):
        def prepare(me):  # The library starts its first thread just after the rendezvous.
            ctypes.c_int.in_dll(libc, "hook_stop_at_next_thread").value = me.rank == 3

        with Job([2, 2], prepare=prepare) as job:
            job.start()
            job.await_set_up(lambda: job.is_stopped(3))
            job.stay_healthy(0.3)
            self.assertFalse(job.events("step"))
            job.promise_errors([0, 1, 2], job.kill([3]))

    def test_a_rank_that_cannot_open_its_trace_fails_the_start_in_time(self):
        def prepare(me):
            if me.rank == 3:
                os.environ["LATECOMER_TRACE"] = "/dev/null/trace"

        with Job([2, 2], prepare=prepare) as job:
            job.start()
            self.assertTrue(wait_until(lambda: job.all_have("error", [3]), monotonic() + SET_UP_S))
            job.promise_errors([0, 1, 2], job.kill([3]))

    def test_so_is_a_kill_of_a_rank_that_is_alone_on_its_node(self):
        for shape, victim in [([1] * 5, 4), ([1, 1], 0)]:
            def prepare(me):
                ctypes.c_int.in_dll(libc, "hook_stop_at_next_thread").value = me.rank == victim

            with Job(shape, prepare=prepare) as job:
                job.start()
                job.await_set_up(lambda: job.is_stopped(victim))
                job.stay_healthy(0.5)
                job.network.cut_off([victim], protocol=socket.IPPROTO_TCP)  # Or a connection would tell.
                job.promise_errors(job.ranks(but=[victim]), job.kill([victim]))

    def test_a_rank_that_outlives_its_failed_init_fails_the_start_in_time(self):
        def prepare(me):
            if me.rank == 2:
                os.environ["LATECOMER_TRACE"] = "/dev/null/trace"

        for shape in [3], [2, 1]:
            with Job(shape, prepare=prepare) as job:
                job.start()
                self.assertTrue(wait_until(lambda: job.all_have("error", [2]), monotonic() + SET_UP_S))
                job.promise_errors([0, 1], job.first_events("error", [2])[2].at)

    def test_a_kill_while_the_rendezvous_builds_its_tree_is_reported_in_time(self):
        def prepare(me):  # Rank 17 is the first whose parent is not rank 0.
            ctypes.c_int.in_dll(libc, "hook_stop_at_port_other_than").value = 29500 * (me.rank == 17)

        for victim in 17, 1:
            with Job([10, 9], prepare=prepare) as job:
                job.start()
                job.await_set_up(lambda: job.is_stopped(17))
                job.stay_healthy(0.2)
                killed_at = job.kill([victim])
                job.resume({17} - {victim})
                job.promise_errors(job.ranks(but=[victim]), killed_at)


class WaitingForStoppedRanks(unittest.TestCase):
    def play_deadline(self, victim, program):
        with Job([2, 2], program, WAIT_FOR_STOPPED=1, DEADLINE=1) as job:
            job.warm_up()
            job.go()
            job.await_set_up(lambda: job.is_stopped(victim))
            job.promise_errors(job.ranks(but=[victim]), monotonic(), within_s=1 + PROMISED_S)

    def test_the_deadline_ends_the_wait_for_a_nodes_first_rank(self):
        def program(me):
            me.sums(steps=5)
            me.await_go()
            if me.rank == 2:
                signal.raise_signal(signal.SIGSTOP)
            me.sums()

        self.play_deadline(2, program)

    def test_the_deadline_ends_the_wait_for_a_rank_stopped_inside_a_call(self):
        def program(me):
            me.sums(steps=5)
            me.await_go()
            values = (ctypes.c_double * (1 << 17)).from_buffer(mmap.mmap(-1, 1 << 20, mmap.MAP_PRIVATE))
            stop = ctypes.CFUNCTYPE(None, ctypes.c_int)(lambda _: signal.raise_signal(signal.SIGSTOP))
            if me.rank == 3:  # It stops when the library reads the middle of its input.
                libc.signal(signal.SIGSEGV, stop)
                libc.mprotect(ctypes.byref(values, 1 << 19), mmap.PAGESIZE, 0)
            me.sum(me.world, values, values)

        self.play_deadline(3, program)

    def test_a_cut_is_seen_while_the_nodes_watchers_are_stopped(self):
        watchers = [4, 5, 10, 12, 13]
        with Job([4] * 4, WAIT_FOR_STOPPED=1) as job:
            job.warm_up()
            job.stop(watchers)
            job.stay_healthy(1)
            job.promise_errors(job.ranks(but=watchers, but_nodes=[0]), job.network.cut_off([0]))


def shrink_datagram_buffers():
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            each = socket.socket(fileno=descriptor)
            if each.type == socket.SOCK_DGRAM:
                each.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, USUAL_RMEM_MAX)
            each.detach()


def sum_on_last_of(me, count):
    """Makes that many communicators, and returns them after an error."""
    comms = [me.world]
    while len(comms) < count and (copy := me.derive(lc.lc_comm_dup, me.world)):
        comms.append(copy)
    me.sums(comms[-1])
    return comms


class Pauses(unittest.TestCase):
    def test_a_resumed_rank_with_many_communicators_gets_the_same_error(self):
        def program(me):
            shrink_datagram_buffers()
            for comm in reversed(sum_on_last_of(me, 16)):
                lc.lc_comm_free(comm)
            me.say("left")
            os._exit(0)

        with Job([1] * 8, program) as job:
            job.warm_up()
            survivors = job.ranks(but=[3])
            theirs = job.promise_errors(survivors, job.stop([3]))[0]
            self.assertTrue(wait_until(lambda: job.all_have("left", survivors), monotonic() + SET_UP_S))
            sleep(0.2)
            its, = job.promise_errors([3], job.resume([3]))
            promise((its.sequence, its.agreed, its.blamed) == (theirs.sequence, theirs.agreed, theirs.blamed),
                    f"the survivors had '{theirs.text}', but the resumed rank '{its.text}'")

    @expected_to_fail
    def test_a_resumed_rank_gets_the_same_error_among_hundreds_of_fresh_results(self):
        def program(me):
            shrink_datagram_buffers()
            comms = [me.world] + [me.derive(lc.lc_comm_dup, me.world) for _ in range(400)]
            values = [(ctypes.c_double * 120)(*[random.random() for _ in range(120)]) for _ in comms]
            sums = (ctypes.c_double * 120)()
            while all(me.sum(comm, each, sums) for comm, each in zip(comms, values)):
                me.say("step")
            for comm in comms:
                me.check(lc.lc_barrier(comm), comm)
            for comm in reversed(comms):
                lc.lc_comm_free(comm)
            me.say("left")
            os._exit(0)

        with Job([1] * 4, program) as job:
            job.warm_up()
            job.stop([3])
            self.assertTrue(wait_until(lambda: job.all_have("left", [0, 1, 2]), monotonic() + SET_UP_S))
            job.resume([3])
            self.assertTrue(wait_until(lambda: job.all_have("left", [3]), monotonic() + SET_UP_S))
            promise_blame(job.events("error"), [3])

    def play_pause_with_calls_in_flight(self, count, others_wait_for_each=False):
        def program(me):
            shrink_datagram_buffers()
            comms = [me.derive(lc.lc_comm_dup, me.world) for _ in range(count)]
            requests = (ctypes.c_void_p * len(comms))()
            values = [(ctypes.c_double * 120)(*[random.random() for _ in range(120)]) for _ in comms]
            if me.rank != 3:
                me.say("step")
                me.await_go()
            for index, (comm, each) in enumerate(zip(comms, values)):
                request = ctypes.byref(requests, index * ctypes.sizeof(ctypes.c_void_p))
                lc.lc_iallreduce(comm, each, each, ctypes.c_uint64(len(each)), LC_FLOAT64, LC_SUM, request)
                if others_wait_for_each and me.rank != 3:
                    lc.lc_wait(request)
            me.say("step")
            lc.lc_wait_all(ctypes.c_size_t(len(comms)), requests)
            for comm in comms:
                me.check(lc.lc_barrier(comm), comm)
            for comm in [*comms, me.world]:
                lc.lc_comm_free(comm)
            me.say("left")
            os._exit(0)

        with Job([1] * 4, program) as job:
            job.warm_up()
            job.stop([3])
            job.go()
            self.assertTrue(wait_until(lambda: job.all_have("left", [0, 1, 2]), monotonic() + SET_UP_S))
            job.resume([3])
            self.assertTrue(wait_until(lambda: job.all_have("left", [3]), monotonic() + SET_UP_S))
            promise_blame(job.events("error"), [3])

    def test_a_resumed_rank_gets_its_verdicts_though_it_lacks_dozens_of_results(self):
        self.play_pause_with_calls_in_flight(68)

    @expected_to_fail
    def test_a_resumed_rank_gets_dozens_of_results_that_the_others_took_in_turn(self):
        self.play_pause_with_calls_in_flight(68, others_wait_for_each=True)

    @expected_to_fail
    def test_a_resumed_rank_gets_its_verdicts_though_it_lacks_hundreds_of_results(self):
        self.play_pause_with_calls_in_flight(400)

    def test_thousands_of_communicators_get_a_verdict_in_time(self):
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        if most_files < 16384:
            self.skipTest("needs a higher limit on open files")
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        with Job([1] * 4, lambda me: sum_on_last_of(me, 3000)) as job:
            job.warm_up()
            promise_blame(job.promise_errors([0, 1, 2], job.stop([3])), [3])

    def test_a_job_makes_progress_between_long_pauses(self):
        self.play_time_slices([2, 2], communicators=1)

    def test_hundreds_of_communicators_make_progress_between_long_pauses(self):
        self.play_time_slices([1] * 6, communicators=200)

    def play_time_slices(self, shape, communicators):
        with Job(shape, lambda me: sum_on_last_of(me, communicators)) as job:
            job.warm_up()
            steps = []
            for _ in range(3):
                job.stop(job.ranks())
                sleep(1.6)
                resumed_at = job.resume(job.ranks())
                job.promise_no_error(0.7)
                steps.append(len(job.events("step", resumed_at)) // len(job.ranks()))
            promise(sum(steps) > 10, f"{steps} collectives completed between the pauses")


if __name__ == "__main__":
    unittest.main()
