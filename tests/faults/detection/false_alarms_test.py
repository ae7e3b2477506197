"""Congestion, rare damage and brief pauses cost only time, and no healthy rank is blamed."""

import ctypes
import mmap
import unittest
from socket import IPPROTO_TCP
from time import sleep

from open_bugs import expected_to_fail
from rank import libc, summing
from wired_job import Job, promise_blame


class Congestion(unittest.TestCase):
    def outlast(self, job, seconds):
        job.promise_no_error(seconds)
        job.network.heal()
        job.promise_progress()

    def test_an_overload_by_shorter_packets_evicts_nobody(self):
        with Job([2] * 4, summing(4096), mtu=9000) as job:
            job.warm_up()
            job.network.narrow([0, 1, 2], [3], mbit_per_s=100, queue_s=0.02)
            job.network.cross_traffic(0, 3, mbit_per_s=110, packet_bytes=1500)
            self.outlast(job, 3)

    def test_a_sudden_queue_out_of_a_node_evicts_nobody(self):
        with Job([2] * 4) as job:
            job.warm_up()
            job.network.queue([3], [0, 1, 2], 1, mbit_per_s=100)
            self.outlast(job, 4)

    def test_a_sudden_queue_between_racks_evicts_nobody(self):
        with Job([2] * 4) as job:
            job.warm_up()
            job.network.queue([0, 1], [2, 3], 1, mbit_per_s=100)
            self.outlast(job, 4)

    def test_a_slowly_growing_queue_evicts_nobody(self):
        with Job([2] * 4) as job:
            job.warm_up()
            job.network.narrow([3], [0, 1, 2], mbit_per_s=10, queue_s=1.8)
            job.network.cross_traffic(3, 0, mbit_per_s=14)
            self.outlast(job, 10)

    @expected_to_fail
    def test_a_queue_of_the_jobs_own_bytes_evicts_nobody(self):
        with Job([2] * 4, summing(1 << 19)) as job:
            job.warm_up()
            job.network.narrow([3], [0, 1, 2], mbit_per_s=2, queue_s=2)
            self.outlast(job, 10)

    def outlast_a_queue_for_tcp_alone(self, **options):
        with Job([1] * 2, summing(1 << 19), **options) as job:
            job.warm_up()
            job.network.delay([1], [0], 0.2, protocol=IPPROTO_TCP)
            self.outlast(job, 3)

    def test_a_queue_for_tcp_alone_evicts_nobody(self):
        self.outlast_a_queue_for_tcp_alone()

    def test_a_queue_for_tcp_alone_evicts_nobody_where_no_connection_can_be_deafened(self):
        def prepare(me):
            ctypes.c_int.in_dll(libc, "hook_refuse_least_ttl").value = 1

        self.outlast_a_queue_for_tcp_alone(prepare=prepare)

    def test_a_brief_cut_evicts_nobody_while_new_connections_are_blocked(self):
        with Job([1] * 2, summing(1 << 19)) as job:
            job.warm_up()
            for node in job.network.everyone:
                job.network.filter(node, "type filter hook input priority 0; tcp flags & (syn|ack) == syn drop")
            job.stay_healthy(0.3)
            for _ in range(4):
                job.network.cut_off([1])
                sleep(0.2)
                job.network.heal()
                job.promise_no_error(2)

    def test_a_queued_sender_is_not_blamed_for_anothers_pause(self):
        with Job([2] * 5) as job:
            job.warm_up()
            job.network.queue([4], [0, 1, 2, 3], 0.5)
            job.stay_healthy(2)
            promise_blame(job.promise_errors(job.ranks(but=[5]), job.stop([5])), [5])


class PassingFaults(unittest.TestCase):
    def test_a_long_halo_block_gets_through_rare_damage(self):
        def program(me):
            if me.pass_block(64 << 10):
                me.await_go()
                me.pass_block(32 << 20)

        with Job([1] * 3, program) as job:
            job.warm_up()
            job.network.damage([0, 2], [1], chance=0.001, above_bytes=1000)
            job.go()
            job.promise_progress()

    def test_a_firewall_that_rejects_datagrams_on_one_path_does_not_fail_the_start(self):
        def prepare(me):
            ctypes.c_int.in_dll(libc, "hook_stop_at_next_thread").value = me.rank == 0

        with Job([1] * 5, prepare=prepare) as job:
            for node, other in (2, 3), (3, 2):
                job.network.filter(node, "type filter hook input priority 0;"
                                         f" ip saddr {job.network.nodes[other].address} meta l4proto udp reject")
            job.start()
            job.await_set_up(lambda: job.is_stopped(0))
            job.promise_no_error(1)
            job.resume([0])
            job.promise_progress()
            job.promise_no_error(1)

    def test_brief_pauses_with_a_stopped_clock_evict_nobody(self):
        paused = [4, 5]
        lost_ns = ctypes.c_int64.from_buffer(mmap.mmap(-1, 8))

        def prepare(me):
            if me.rank in paused:
                ctypes.c_void_p.in_dll(libc, "hook_lost_ns").value = ctypes.addressof(lost_ns)

        with Job([2] * 3, prepare=prepare) as job:
            job.warm_up()
            for _ in range(10):
                job.stop(paused)
                sleep(0.33)
                lost_ns.value += 320_000_000
                job.resume(paused)
                job.promise_no_error(0.7)
            job.promise_no_error(3)


if __name__ == "__main__":
    unittest.main()
