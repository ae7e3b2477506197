"""What ranks do about data that is held up: they dial little, go round a dead link, and still keep the 2 s."""

import contextlib
import ctypes
import os
import unittest
from pathlib import Path
from socket import IPPROTO_TCP
from time import monotonic, sleep

from open_bugs import promise
from rank import LC_FLOAT64, Block, lc, summing
from wired_job import Job, wait_until

BLOCK_BYTES = 1 << 17
RELAYS = 4
EACH_RANK_SENDS_ITS_OWN = {"DISABLE": "merged-messages"}


def machines_connected_to(pid):
    own = set()
    for entry in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            own.add(os.readlink(entry))
    rows = [row.split() for row in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]]
    return {row[2].partition(":")[0] for row in rows if f"socket:[{row[9]}]" in own} - {"00000000"}


def passing_blocks(stride, late_rank=None):
    def program(me):
        me.pass_block(BLOCK_BYTES, stride)
        me.await_go()
        sleep(0.4 if me.rank == late_rank else 0)
        while me.pass_block(BLOCK_BYTES, stride):
            sleep(0.05)

    return program


def swap_between_second_ranks(me):
    """Ranks 1 and 3 have no other peers, and so no connection to a third node."""
    border, ghosts = (ctypes.create_string_buffer(BLOCK_BYTES) for _ in range(2))
    send, receive = (Block(me.rank ^ 2, ctypes.addressof(each), BLOCK_BYTES) for each in (border, ghosts))
    count = ctypes.c_size_t(me.rank in (1, 3))
    while me.check(lc.lc_halo(me.world, ctypes.byref(send), count, ctypes.byref(receive), count), me.world):
        me.say("step")
        sleep(0.05)


class Delays(unittest.TestCase):
    def test_only_first_ranks_try_the_committee_when_data_stalls(self):
        nodes = 12
        for ranks_a_node in (2, 4):
            with Job([ranks_a_node] * nodes, passing_blocks(ranks_a_node), TIMEOUT=6, **EACH_RANK_SENDS_ITS_OWN) as job:
                job.warm_up(0)
                job.network.cut_off([5], protocol=IPPROTO_TCP)
                job.go()
                sleep(2)
                job.network.heal()
                first = 5 * ranks_a_node
                promise(wait_until(lambda job=job, first=first: len(machines_connected_to(job.pids[first])) == nodes - 1,
                                   monotonic() + 30), "the first rank has not tried all seats")
                job.promise_progress()
                for rank in job.ranks():
                    machines = len(machines_connected_to(job.pids[rank]))
                    promise(rank % ranks_a_node == 0 or machines <= 2 + RELAYS, f"rank {rank} has dialled {machines} nodes")

    def test_nobody_dials_because_a_peer_is_slow_to_answer_its_first_dial(self):
        def program(me):
            me.sums(steps=20)
            me.await_go()
            me.pass_block(BLOCK_BYTES)

        nodes = 12
        with Job([1] * nodes, program, TIMEOUT=6) as job:
            job.warm_up(0.5)
            before = machines_connected_to(job.pids[5])
            job.stop([6])
            started_at = job.go()
            sleep(2)
            job.resume([6])
            promise(wait_until(lambda: job.all_have("step", job.ranks(), started_at), monotonic() + 30), "it hangs")
            new = machines_connected_to(job.pids[5]) - before
            promise(len(before) < nodes - 3 and len(new) <= 2, f"it knew {len(before)} nodes, and has dialled {len(new)} more")

    def test_data_goes_round_a_dead_link_to_a_late_rank_that_is_not_first(self):
        with Job([2] * 4, passing_blocks(-1, late_rank=4), **EACH_RANK_SENDS_ITS_OWN) as job:
            job.warm_up(0.5)
            job.go()
            sleep(0.15)  # Rank 3 has then sent all that it has for rank 4.
            job.network.drop([1], [2])
            job.network.drop([2], [1])
            job.promise_no_error(3)
            job.promise_progress()

    def test_data_goes_round_a_dead_link_after_an_all_to_all(self):
        def program(me):
            blocks = ctypes.create_string_buffer(BLOCK_BYTES * lc.lc_comm_size(me.world))
            if me.check(lc.lc_alltoall(me.world, blocks, blocks, ctypes.c_uint64(BLOCK_BYTES // 8), LC_FLOAT64), me.world):
                while me.pass_block(BLOCK_BYTES):
                    sleep(0.2)

        with Job([6] * 4, program) as job:
            job.warm_up(2)  # The all-to-all's connections are then idle.
            job.network.drop([1], [2])
            job.network.drop([2], [1])
            job.promise_no_error(3)
            job.promise_progress()

    def test_data_goes_round_a_dead_link_where_paths_may_open_slowly(self):
        with Job([2] * 3, swap_between_second_ranks, PATH_SETUP="1s", **EACH_RANK_SENDS_ITS_OWN) as job:
            job.warm_up(0.5)
            job.network.drop([0], [1])
            job.network.drop([1], [0])
            job.promise_no_error(3.5)
            job.promise_progress()

    def test_data_goes_round_a_link_that_passes_only_the_start_of_a_dial(self):
        with Job([1] * 4, passing_blocks(1)) as job:
            job.warm_up(0.5)
            job.network.drop([1], [2], above_bytes=70)
            job.network.drop([2], [1], above_bytes=70)
            job.go()
            job.promise_no_error(3)
            job.promise_progress()

    def test_data_goes_round_a_dead_link_after_the_third_node_has_lost_its_first_rank(self):
        self.lose_rank_4_and_then_a_link(Job.kill, swap_between_second_ranks)

    def test_data_goes_round_a_dead_link_beside_a_frozen_rank_that_was_left_out(self):
        self.lose_rank_4_and_then_a_link(Job.stop, summing(1 << 16))

    def lose_rank_4_and_then_a_link(self, fault, then):
        def program(me):
            me.sums()
            me.world = me.derive(lc.lc_comm_shrink, me.world)
            me.say("shrunk")
            then(me)

        with Job([2] * 3, program, **EACH_RANK_SENDS_ITS_OWN) as job:
            job.warm_up(0.5)
            fault(job, [4])
            self.assertTrue(wait_until(lambda: len(job.events("shrunk")) == 5, monotonic() + 30))
            sleep(0.5)
            job.network.drop([0], [1])
            cut_at = job.network.drop([1], [0])
            errors = wait_until(lambda: job.events("error", cut_at), cut_at + 3)
            promise(not errors and job.all_have("step", job.ranks(but=[4]), cut_at + 1),
                    f"the data has not gone round: {errors}")

    def test_a_whole_cut_does_not_put_off_the_error_for_a_cut_of_tcp(self):
        for later_s in (0.15, 0.5, 0.9):
            with Job([1] * 4, summing(4096)) as job:
                job.warm_up(0.5)
                fault_at = job.network.cut_off([3], protocol=IPPROTO_TCP)
                sleep(later_s)
                job.network.cut_off([3])
                job.promise_errors(job.ranks(), fault_at)


if __name__ == "__main__":
    unittest.main()
