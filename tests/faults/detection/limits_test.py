"""Where the promises still end: on far, lossy, flooded or slowly opening paths, and on too few cores."""

import contextlib
import ctypes
import mmap
import os
import resource
import signal
import unittest
from concurrent.futures import ThreadPoolExecutor
from socket import IPPROTO_TCP, IPPROTO_UDP
from time import monotonic, sleep

from broken_paths_test import PROXIED_PORTS, start_proxy
from busy_cores_test import spin
from lost_ranks_test import sum_on_last_of
from open_bugs import BrokenPromise, SpoiledSetUp, expected_to_fail, promise
from rank import Block, lc, libc, summing
from wired_job import Job, promise_blame, wait_until


def set_round_trip(network, seconds):
    network.delay(network.everyone, network.everyone, seconds / 2)


def promise_errors_in_time(job, fault_at, within_s=2):
    """Only lateness is excused, and not a hang."""
    wait_until(lambda: job.all_have("error", job.ranks()), fault_at + 40)
    assert job.all_have("error", job.ranks()), "the job hangs"
    job.promise_errors(job.ranks(), fault_at, within_s)


def assert_steps_or_errors(job, ranks, since):
    """No mark excuses a hang."""

    def waiting():
        return set(ranks) - {event.rank for event in job.events("step", since) + job.events("error", since)}

    assert wait_until(lambda: not waiting(), monotonic() + 40), f"ranks {sorted(waiting())} hang"


class CutOfTcp(unittest.TestCase):
    def play(self, round_trip_s, within_s):
        with Job([1] * 3, summing(4096)) as job:
            set_round_trip(job.network, round_trip_s)
            job.warm_up()
            promise_errors_in_time(job, job.network.cut_off([2], protocol=IPPROTO_TCP), within_s)

    @expected_to_fail
    def test_a_cut_of_tcp_at_a_round_trip_of_400_ms_is_reported_in_time(self):
        self.play(0.4, within_s=2)

    @expected_to_fail
    def test_a_cut_of_tcp_at_a_round_trip_of_600_ms_is_reported_in_time(self):
        self.play(0.6, within_s=2)

    def test_a_cut_of_tcp_so_far_away_does_not_wait_for_the_limit_on_dials(self):
        self.play(0.6, within_s=12)  # That limit is 20 s.

    @expected_to_fail
    def test_a_cut_of_tcp_at_a_round_trip_of_180_ms_ends_in_a_verdict(self):
        with Job([1] * 8, summing(4096)) as job:
            set_round_trip(job.network, 0.18)
            job.warm_up()
            cut_at = job.network.cut_off([2], protocol=IPPROTO_TCP)
            promise_blame(job.promise_errors(job.ranks(but=[2]), cut_at), [2])

    def test_a_cut_of_tcp_is_reported_within_a_timeout_of_500_ms(self):
        with Job([1] * 4, TIMEOUT="0.5s") as job:
            job.warm_up()
            promise_errors_in_time(job, job.network.cut_off([2], protocol=IPPROTO_TCP), within_s=0.5)


class DeadLink(unittest.TestCase):
    def play(self, round_trip_s, idle_s, dead_s):
        def program(me):
            me.say("step")
            me.await_go()
            me.sums()

        with Job([1] * 3, program) as job:
            set_round_trip(job.network, round_trip_s)
            job.warm_up(idle_s)
            job.network.drop([0], [2])
            job.network.drop([2], [0])
            sleep(dead_s)
            job.network.heal()
            job.go()
            job.promise_progress()

    @expected_to_fail
    def test_an_idle_dead_link_at_a_round_trip_of_320_ms_evicts_nobody(self):
        self.play(0.32, idle_s=1, dead_s=1.5)

    def test_a_slow_dead_link_that_holds_up_only_an_acknowledgement_evicts_nobody(self):
        self.play(0.2, idle_s=0.4, dead_s=5.5)


class StuckProxy(unittest.TestCase):
    def play(self, worsen):
        with Job([1] * 3, summing(4096), PORTS=PROXIED_PORTS) as job:
            proxies = [start_proxy(job, node) for node in job.network.everyone]
            worsen(job.network)
            job.warm_up()
            for pid in proxies:
                os.kill(pid, signal.SIGSTOP)
            job.promise_errors(job.ranks(), monotonic())

    @expected_to_fail
    def test_a_stuck_proxy_on_a_slow_network_is_reported_in_time(self):
        self.play(lambda network: set_round_trip(network, 0.2))

    @expected_to_fail
    def test_a_stuck_proxy_on_a_lossy_network_is_reported_in_time(self):
        self.play(lambda network: network.drop(network.everyone, network.everyone, 0.3, IPPROTO_UDP))


class OverloadByTinyPackets(unittest.TestCase):
    @contextlib.contextmanager
    def overloaded_job(self, packet_bytes, mbit_per_s, load):
        with Job([1] * 3, summing(4096)) as job:
            job.network.narrow([0, 1], [2], mbit_per_s, queue_s=0.02)
            job.warm_up()
            job.network.cross_traffic(0, 2, load * mbit_per_s, packet_bytes)
            yield job

    @expected_to_fail
    def test_data_moves_in_an_overload_by_packets_of_100_bytes(self):
        with self.overloaded_job(100, mbit_per_s=10, load=1.1) as job:
            job.promise_no_error(1)
            job.promise_progress(within_s=10)

    @expected_to_fail
    def test_an_overload_by_packets_of_64_bytes_evicts_nobody(self):
        with self.overloaded_job(64, mbit_per_s=2, load=1.5) as job:
            job.promise_no_error(5)


class Queues(unittest.TestCase):
    @expected_to_fail
    def test_a_narrow_link_for_tcp_alone_evicts_nobody(self):
        with Job([1] * 4, summing(1 << 19)) as job:
            job.warm_up()
            job.network.narrow([0, 2, 3], [1], mbit_per_s=1, queue_s=1, protocol=IPPROTO_TCP)
            job.promise_no_error(5)

    @expected_to_fail
    def test_a_sudden_queue_evicts_nobody_among_thousands_of_communicators(self):
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        with Job([1] * 3, lambda me: sum_on_last_of(me, min(2000, most_files // 5))) as job:
            job.warm_up()
            job.network.queue([2], [0, 1], 1.15, mbit_per_s=100)
            job.promise_no_error(4)


class HugeHalo(unittest.TestCase):
    def test_a_kill_during_a_halo_of_gigabytes_is_reported_in_time(self):
        def program(me):
            me.sums(steps=3)
            length, one = 4 << 30, ctypes.c_size_t(1)
            pages = [mmap.mmap(-1, length, mmap.MAP_PRIVATE) for _ in range(2)]
            send, receive = (Block(1 - me.rank, ctypes.addressof(ctypes.c_char.from_buffer(each)), length)
                             for each in pages)
            me.say("ready")
            if me.rank == 0:
                me.check(lc.lc_halo(me.world, ctypes.byref(send), one, ctypes.byref(receive), one), me.world)

        if os.sysconf("SC_PHYS_PAGES") * mmap.PAGESIZE < 16 << 30:
            self.skipTest("needs 16 GiB")
        with Job([1, 1], program) as job:
            job.start()
            job.await_set_up(lambda: job.all_have("ready", job.ranks()))
            job.promise_errors([0], job.kill([1]))


class QueuedVerdict(unittest.TestCase):
    @expected_to_fail
    def test_a_node_behind_a_long_queue_has_the_verdict(self):
        with Job([1] * 7) as job:
            job.warm_up()
            job.network.queue(list(range(6)), [6], 1)
            job.stay_healthy(2)
            promise_blame(job.promise_errors(job.ranks(but=[2, 3]), job.stop([2, 3])), [2, 3])

    @expected_to_fail
    def test_a_dead_link_among_full_queues_ends_in_a_verdict(self):
        with Job([1] * 4, summing(4096)) as job:
            set_round_trip(job.network, 0.25)  # A full queue on the way out, and one on the way in.
            job.warm_up()
            job.network.drop([0], [1])
            promise_blame(job.promise_errors_or_progress([2, 3], job.network.drop([1], [0])), [0, 1])

    @expected_to_fail
    def test_a_quorum_behind_a_long_queue_has_a_verdict(self):
        with Job([1, 2, 1]) as job:
            job.warm_up()
            job.network.queue([0, 1], [2], 1)
            job.stay_healthy(2)
            promise_blame(job.promise_errors([0, 3], job.stop([1, 2]), within_s=3), [1, 2])


class WaitedFor(unittest.TestCase):
    @expected_to_fail
    def test_a_stopped_rank_is_waited_for_beside_a_long_queue(self):
        with Job([2] * 4, WAIT_FOR_STOPPED=1) as job:
            job.warm_up(0.4)
            job.network.queue([0, 1, 2], [3], 0.8)
            job.stay_healthy(1.5)
            job.stop([1])
            job.promise_no_error(3)

    def test_a_node_that_turns_deaf_among_stopped_ranks_ends_in_a_verdict(self):
        with Job([3, 2, 2, 3], WAIT_FOR_STOPPED=1) as job:
            job.warm_up(0.45)
            job.stop(stopped := [1, 2, 3, 7, 8])  # They answer no roll call, so the verdict names them too.
            sleep(0.92)
            promise_blame(job.promise_errors([0, 4, 9], job.network.drop([0, 1, 3], [2])), [5, 6, *stopped])

    @expected_to_fail
    def test_a_kill_just_before_its_neighbour_resumes_ends_in_a_verdict(self):
        for _ in range(3):
            with Job([2] * 4, WAIT_FOR_STOPPED=1) as job:
                set_round_trip(job.network, 0.18)
                job.warm_up(0.5)
                job.stop([5])
                sleep(1.37)
                killed_at = job.kill([4])
                sleep(0.01)
                job.resume([5])
                promise_blame(job.promise_errors(job.ranks(but=[4]), killed_at), [4])


NOTE_PATHS = """table ip paths {
  set used { type ipv4_addr; flags dynamic; }
  chain in { type filter hook input priority 0; add @used { ip saddr }; }
  chain out { type filter hook output priority 0; add @used { ip daddr }; }
}
"""
CLOSE_UNUSED_PATHS = """flush chain ip paths in
flush chain ip paths out
add rule ip paths in iif != lo ip saddr != @used drop
"""
OPEN_ALL_PATHS = "flush chain ip paths in\n"


class ManyNodes(unittest.TestCase):
    def keep_to(self, some_cores):
        """These jobs would otherwise crowd out all tests that run beside them."""
        cores = sorted(os.sched_getaffinity(0))
        self.addCleanup(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, cores[some_cores])

    def tell_every_filter(self, job, script):
        try:
            with ThreadPoolExecutor(16) as pool:
                list(pool.map(lambda node: node.run("nft", "-f", "-", script=script), job.network.nodes))
        except OSError as error:
            self.skipTest(f"needs nftables ({error})")

    def shrink_around_one_node(self, before, after):
        """It is left between two gaps. In a smaller job, the committee would vouch for it."""

        def program(me):
            me.sums()
            me.await_go()
            if survivors := me.derive(lc.lc_comm_shrink, me.world):
                me.sums(survivors)

        lost = [*before, *after]
        self.keep_to(slice(4))
        with Job([1] * 64, program, PATH_SETUP="15s") as job:
            self.tell_every_filter(job, NOTE_PATHS)
            job.warm_up(2)
            self.tell_every_filter(job, CLOSE_UNUSED_PATHS)
            job.stay_healthy(0)
            try:
                promise_blame(job.promise_errors(job.ranks(but=lost), job.kill(lost), within_s=5), lost)
            except BrokenPromise as why:
                raise SpoiledSetUp(f"there is no verdict to shrink by: {why}") from why
            began_at = job.go()
            wait_until(lambda: job.events("error", began_at), began_at + 4)
            self.tell_every_filter(job, OPEN_ALL_PATHS)  # The shrink needs them, and they are due by 15 s.
            assert_steps_or_errors(job, job.ranks(but=lost), began_at)
            for error in job.events("error", began_at):
                if not (error.agreed and set(error.blamed) <= set(range(before.start - 1, before.start + 2))):
                    raise SpoiledSetUp(f"this error is not about the gaps: {error.text}")
                promise(False, f"rank {error.rank} had an error: {error.text}")

    def test_a_shrink_that_leaves_two_narrow_gaps_blames_nobody(self):
        self.shrink_around_one_node(range(7, 12), range(13, 18))

    def test_a_shrink_that_leaves_two_wide_gaps_blames_nobody(self):
        self.shrink_around_one_node(range(13, 25), range(26, 39))  # No survivor was linked to both sides.

    @expected_to_fail
    def test_a_sudden_queue_between_halves_on_too_few_cores_evicts_nobody(self):
        self.keep_to(slice(4, 6) if len(os.sched_getaffinity(0)) > 5 else slice(2))
        with Job([1] * 16, summing(4096)) as job:
            job.warm_up(0.3)
            job.network.queue(list(range(8)), list(range(8, 16)), 1, 10)
            job.promise_no_error(5)

    @expected_to_fail
    def test_many_communicators_on_overloaded_cores_get_a_verdict(self):
        self.keep_to(slice(-4, None))
        with Job([1] * 28, lambda me: sum_on_last_of(me, 60)) as job:
            job.warm_up()
            for _ in range(16):
                job.spawn(0, lambda: spin(10))
            job.stay_healthy(0)
            # That errors come late on such cores is another bug.
            promise_blame(job.promise_errors(job.ranks(but=[3]), job.stop([3]), within_s=10), [3])


class ShortDeadline(unittest.TestCase):
    @expected_to_fail
    def test_a_brief_cut_that_outlasts_the_deadline_blames_nobody(self):
        def sum_without_a_rest(me):
            me.sums(steps=1)
            value = (ctypes.c_double * 1)()
            while me.sum(me.world, value, value):
                pass

        with Job([1] * 3, sum_without_a_rest, DEADLINE="0.2s") as job:
            job.warm_up(0.2)
            for _ in range(10):
                job.network.drop([0, 1], [2])
                sleep(0.3)
                job.network.heal()
                job.promise_no_error(0.4)


if __name__ == "__main__":
    unittest.main()
