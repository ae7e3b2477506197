"""A path that holds up all data is an error within 2 s, and the verdict blames the node at fault."""

import contextlib
import os
import signal
import socket
import threading
import unittest
from pathlib import Path
from socket import IPPROTO_TCP
from time import monotonic, sleep

from open_bugs import expected_to_fail, promise
from rank import Rank, lc, summing
from wired_job import Job, promise_blame, wait_until

PROXIED_PORTS = "30000-30100"
PROXY_PORT = 15001
SO_ORIGINAL_DST = 80


class JumboLinkFallsTo1500Bytes(unittest.TestCase):
    def setUp(self):
        if int(Path("/proc/sys/net/core/rmem_max").read_text()) < 700_000:
            self.skipTest("net.core.rmem_max is too small for a result of 4 KiB to ride on the commit")
        self.job = self.enterContext(Job([2] * 4, summing(512), mtu=9000))

    def test_a_smaller_mtu_one_way_is_reported_in_time(self):
        self.job.warm_up()
        fault_at = self.job.network.drop([3], [0, 1, 2], above_bytes=1500)
        self.job.promise_errors_or_progress(self.job.ranks(), fault_at)

    def test_a_smaller_mtu_both_ways_is_reported_in_time(self):
        self.job.warm_up()
        self.job.promise_errors_or_progress(self.job.ranks(), self.job.network.cut_off([3], above_bytes=1500))


class DatagramsPassButDataDoesNot(unittest.TestCase):
    def play(self, fault, delay_s=0):
        with Job([2] * 4, summing(4096)) as job:
            job.network.delay([3], [0, 1, 2], delay_s)
            job.network.delay([0, 1, 2], [3], delay_s)
            job.warm_up()
            promise_blame(job.promise_errors_or_progress(job.ranks(), fault(job.network)), [6, 7])

    def test_a_cut_of_tcp_far_away_is_reported_in_time(self):
        self.play(lambda network: network.cut_off([3], protocol=IPPROTO_TCP), delay_s=0.06)

    def test_a_cut_of_tcps_data_behind_a_queue_is_reported_in_time(self):
        with Job([1] * 4, summing(4096)) as job:
            job.warm_up(0.5)
            job.network.delay([0, 1, 2], [3], 0.3, protocol=IPPROTO_TCP)
            job.promise_errors([0, 1, 2], job.network.cut_off([3], protocol=IPPROTO_TCP, above_bytes=60))

    def test_a_wrong_mtu_on_a_lossy_link_is_reported_in_time(self):
        def fault(network):
            network.cut_off([3], chance=0.2)
            return network.cut_off([3], above_bytes=1400)

        self.play(fault)

    def test_damage_to_every_long_packet_is_reported_in_time(self):
        self.play(lambda network: network.damage([3], [0, 1, 2], above_bytes=1000))

    def test_a_stuck_proxy_is_reported_in_time(self):
        with Job([1] * 3, summing(4096), PORTS=PROXIED_PORTS) as job:
            proxies = [start_proxy(job, node) for node in job.network.everyone]
            job.warm_up()
            for pid in proxies:
                os.kill(pid, signal.SIGSTOP)
            job.promise_errors(job.ranks(), monotonic())

    def test_time_for_paths_to_open_does_not_delay_the_error(self):
        def program(me):
            me.sums(steps=5)
            me.await_go()
            me.sums(count=1 << 16)  # This needs connections that the small sums did not.

        with Job([1] * 8, program, PATH_SETUP="15s") as job:
            job.warm_up()
            for hook in "input", "output":
                job.network.filter(5, f"type filter hook {hook} priority 0; tcp flags syn drop")
            job.promise_errors_or_progress(job.ranks(), job.go())


def start_proxy(job, node):
    """A transparent one, like a service mesh's, for the connections that the node opens."""
    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)

    def pass_on(near):
        meant, far = near.getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16), socket.socket()
        far.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 1)
        far.connect((socket.inet_ntoa(meant[4:8]), int.from_bytes(meant[2:4], "big")))
        for source, sink in (near, far), (far, near):
            sink.setsockopt(IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pump, args=(source, sink)).start()

    def serve():
        while True:
            with contextlib.suppress(OSError):
                pass_on(listener.accept()[0])

    job.network.filter(node, "type nat hook output priority 0;"
                       f"meta mark 0 tcp dport {PROXIED_PORTS} redirect to :{PROXY_PORT}")
    with job.network.nodes[node].call(lambda: socket.create_server(("127.0.0.1", PROXY_PORT))) as listener:
        return job.spawn(node, serve)


class SlowNetwork(unittest.TestCase):
    def slow_down(self, job, one_way_s):
        """Gradually, so that the delay becomes the usual one and does not look like a queue."""
        job.warm_up()
        for _ in range(10):
            job.network.delay(job.network.everyone, job.network.everyone, one_way_s / 10)
            sleep(0.2)
        job.stay_healthy(2 + 20 * one_way_s)

    def test_a_cut_on_a_slow_network_is_reported_in_time(self):
        with Job([2] * 4) as job:
            self.slow_down(job, 0.5)
            job.promise_errors(job.ranks(but_nodes=[2]), job.network.cut_off([2]))

    def test_a_wrong_mtu_on_a_slow_network_is_reported_in_time(self):
        with Job([2] * 4, summing(4096)) as job:
            self.slow_down(job, 0.045)
            job.promise_errors_or_progress(job.ranks(but_nodes=[2]), job.network.cut_off([2], above_bytes=1400))

    def test_a_pause_beside_a_long_queue_is_reported_in_time(self):
        with Job([2] * 4) as job:
            job.warm_up()
            job.network.queue([0, 1, 2], [3], 1.17)
            job.stay_healthy(3)
            job.promise_errors(job.ranks(but_nodes=[2]), job.stop([5]))


def sum_and_shrink(me):
    comm = me.world
    while comm:
        me.sums(comm, 4096)
        sleep(0.6)  # So that an outage of 2 s is over.
        comm = me.derive(lc.lc_comm_shrink, comm)
        if comm:
            me.say("shrunk", size=lc.lc_comm_size(comm))


class PartAcrossADeadLink(unittest.TestCase):
    def split(self, aborts: bool) -> tuple[Job, float]:
        """Splits off nodes 0 and 2, whose link is dead. Also returns when both had their part."""

        def program(me: Rank) -> None:
            me.sums(steps=1)
            me.await_go()
            part = me.derive(lc.lc_comm_split, me.world, me.rank % 2, 0)
            me.say("split")
            if aborts and me.rank == 2:
                lc.lc_comm_abort(part)
            else:
                me.sums(part)

        job = self.enterContext(Job([1] * 3, program))
        job.warm_up(0.5)
        job.network.drop([0], [2])
        job.network.drop([2], [0])
        job.stay_healthy(1)
        job.go()
        self.assertTrue(wait_until(lambda: job.all_have("split", [0, 2]), monotonic() + 30))
        return job, max(event.at for event in job.first_events("split", [0, 2]).values())

    def test_an_abort_reaches_a_part_that_was_made_across_a_dead_link(self) -> None:
        job, split_at = self.split(aborts=True)
        job.promise_errors([0], split_at)

    @expected_to_fail
    def test_a_part_of_two_nodes_outlives_their_dead_link(self) -> None:
        job, _ = self.split(aborts=False)
        job.promise_no_error(3)


class Shrinking(unittest.TestCase):
    def test_two_nodes_without_tcp_are_the_ones_evicted(self):
        with Job([1] * 8, sum_and_shrink) as job:
            job.warm_up()
            healthy = job.ranks(but=[6, 7])
            promise_blame(job.promise_errors(healthy, job.network.cut_off([6, 7], protocol=IPPROTO_TCP)), [6, 7])
            promise(wait_until(lambda: job.all_have("step", healthy, monotonic() - 0.5), monotonic() + 15),
                    "the healthy ranks do not go on")

    def test_a_passing_outage_of_tcp_does_not_evict_most_nodes(self):
        with Job([1] * 8, sum_and_shrink) as job:
            job.warm_up()
            job.network.drop(job.network.everyone, job.network.everyone, protocol=IPPROTO_TCP)
            sleep(2)
            job.network.heal()
            small = wait_until(lambda: [each for each in job.events("shrunk") if each.size < 4], monotonic() + 14)
            promise(not small, "on a healthy network, the job has shrunk to under half of its nodes")


if __name__ == "__main__":
    unittest.main()
