"""Groups, with their transfers, timeouts and errors, for on_every_rank.py."""

import contextlib
import threading
import time
import weakref
from datetime import timedelta

import latecomer
import torch
import torch.distributed as dist
from every_rank import LAST, RANK, RANKS, SIZE, Test, block
from torch.distributed import ReduceOp
from torch.fx.experimental.proxy_tensor import make_fx


class PointToPoint(Test):
    def test_a_ring_in_one_batch(self):
        got = torch.empty(100_000)
        for work in dist.batch_isend_irecv([
                dist.P2POp(dist.isend, block(RANK, length=100_000), (RANK + 1) % SIZE),
                dist.P2POp(dist.irecv, got, (RANK - 1) % SIZE)]):
            work.wait()
        self.assert_same(got, block((RANK - 1) % SIZE, length=100_000))

    def test_tags_and_any_source_in_a_subgroup(self):
        group, got = dist.new_group([1, LAST]), torch.empty(2, 50)
        if RANK == 1:
            for work in [dist.isend(block(tag), LAST, group, tag) for tag in (0, 1)]:
                work.wait()
        if RANK == LAST:
            self.assertEqual(dist.recv(got[1], group=group, tag=1), 1)
            dist.recv(got[0], 1, group)
            self.assert_same(got, torch.stack([block(0), block(1)]))

    def test_a_monitored_barrier_names_who_is_missing(self):
        group = dist.new_group()
        dist.monitored_barrier(group)
        if RANK == 0:
            self.assertRaisesRegex(RuntimeError, "Rank 1", dist.monitored_barrier, group, timedelta(seconds=0.1))
        dist.barrier()

    def test_a_group_can_do_without(self):
        group = dist.new_group(pg_options={"point_to_point": False})
        self.assertRaisesRegex(RuntimeError, "pg_options", dist.send, torch.ones(1), (RANK + 1) % SIZE, group)


class Groups(Test):
    def test_subgroups_work_side_by_side(self):
        memberships = [0, LAST], list(RANKS[1:]), [1]
        groups = [dist.new_group(ranks) for ranks in memberships]
        groups.append(dist.new_group([0, 1], timeout=timedelta(minutes=5)))
        for ranks, group in zip([*memberships, [0, 1]], groups):
            if RANK in ranks:
                total, first = torch.tensor(2.0**RANK), torch.tensor(RANK)
                dist.all_reduce(total, group=group)
                dist.broadcast(first, ranks[-1], group=group)
                self.assertEqual((total, first), (sum(2**rank for rank in ranks), ranks[-1]))

    def test_a_group_can_be_split_and_merged(self):
        ranks = list(RANKS[RANK % 2::2])
        part = dist.group.WORLD.split_group(ranks, group_name=f"part {RANK % 2}")
        part.allreduce([total := torch.tensor(RANK)]).wait()
        self.assertEqual((total, part.rank()), (sum(ranks), RANK // 2))
        store = dist.PrefixStore("merged", dist.group.WORLD.get_group_store())
        whole = part.merge_remote_group(store, SIZE, timedelta(minutes=1), "whole")
        whole.allreduce([total := torch.tensor(whole.rank())]).wait()
        self.assertEqual(total, sum(RANKS))

    def test_a_call_may_have_a_shorter_timeout_than_its_group_or_a_longer_one(self):
        group = dist.new_group()
        group.set_timeout(timedelta(seconds=0.4))
        time.sleep(1.2 * (RANK == LAST))
        dist.barrier(group, timeout=timedelta(minutes=1))
        dist.barrier()
        if RANK == LAST:
            dist.barrier()
        with self.assertRaisesRegex(latecomer.Error, f"in vain for rank.* {LAST}") as caught:
            dist.barrier(group)
        self.assertEqual((caught.exception.cause, caught.exception.sequence), ("deadline", 2))
        if RANK != LAST:
            dist.barrier()

    def test_a_call_returns_at_once_and_completes_with_nobody_waiting(self):
        side, own, ended = dist.new_group(), torch.ones(3_000_000), threading.Event()
        if RANK == 0:
            dist.barrier(side)
        work = dist.all_reduce(own, async_op=True)
        work.get_future().add_done_callback(lambda _: ended.set())
        if RANK != 0:
            self.assertFalse(work.is_completed())
            self.assertRaises(TimeoutError, work.wait, timedelta(milliseconds=10))
            dist.barrier(side)
        limit_s = time.monotonic() + 60
        while not work.is_completed():
            self.assertLess(time.monotonic(), limit_s)
            time.sleep(0.001)
        self.assertTrue(ended.is_set())
        self.assertIs(work.get_future().value()[0], own)
        self.assert_same(own, torch.full_like(own, SIZE))

    def test_asking_for_the_result_waits_for_it(self):
        if RANK == LAST:
            time.sleep(0.1)
        total = dist.all_reduce(torch.ones(2), async_op=True).result()[0].tolist()
        self.assertEqual(total, [SIZE, SIZE])

    def test_a_mistake_is_named_and_the_group_goes_on(self):
        good = torch.ones(4)
        quantized = torch.quantize_per_tensor(good, 1 / (RANK + 1), 0, torch.quint8)
        for text, call in [
            ("only CPU tensors, and this one is on meta", lambda: dist.all_gather([good.to("meta")] * SIZE, good)),
            ("SparseCPU", lambda: dist.broadcast(good.to_sparse(), 0)),
            ("QuantizedCPU", lambda: dist.broadcast(quantized, 0)),
            ("QuantizedCPU", lambda: dist.all_gather([quantized] * SIZE, quantized)),
            ("QuantizedCPU", lambda: dist.all_to_all([quantized] * SIZE, [quantized] * SIZE)),
            ("QuantizedCPU", lambda: dist.send(quantized, (RANK + 1) % SIZE)),
            ("avg is not defined on int32", lambda: dist.all_reduce(good.int(), ReduceOp.AVG)),
            ("blocks of 4", lambda: dist.all_gather_into_tensor(torch.ones(5), good)),
            ("1 tensors for", lambda: dist.all_to_all([good], [good])),
            ("cannot reduce Float8", lambda: dist.all_reduce(good.to(torch.float8_e5m2))),
        ]:
            self.assertRaisesRegex(RuntimeError, text, call)
            dist.barrier()

    def test_a_call_that_the_dispatcher_skips_or_refuses_keeps_its_place(self):
        good = torch.ones(2, 2)
        for odd in (good.to("meta"), torch.quantize_per_tensor(good, 1.0, 0, torch.quint8), good.to_sparse_csr(),
                    good.to_mkldnn(), torch.nested.nested_tensor([good])):
            group = dist.new_group()
            with contextlib.nullcontext() if odd.is_meta else self.assertRaises(NotImplementedError):
                dist.all_reduce(odd, group=group)
            dist.barrier(group)  # All ranks had it, so the group goes on.
            if RANK == 0:
                with contextlib.suppress(NotImplementedError):
                    dist.all_reduce(odd, group=group)
            self.assertRaises(latecomer.Error, dist.all_reduce, good.clone(), group=group)

    def test_one_rank_may_trace_with_fake_tensors(self):
        if RANK == 0:
            make_fx(lambda own: dist.all_reduce(own), tracing_mode="fake")(torch.ones(2))
        total = torch.ones(2)
        dist.all_reduce(total)
        self.assertEqual(total.tolist(), [SIZE, SIZE])

    def test_an_error_keeps_no_frame_alive(self):
        def fail():
            local = torch.ones(1)
            work = dist.all_reduce(torch.ones(1 + RANK), group=dist.new_group(), async_op=True)
            with contextlib.suppress(latecomer.Error):
                work.wait()
            self.assertTrue(work.is_completed())
            return weakref.ref(local)

        self.assertIsNone(fail()())

    def test_a_rank_cannot_skip_a_collective_by_getting_it_wrong(self):
        doomed = dist.new_group()
        with self.assertRaisesRegex(latecomer.Error, "blocks" if RANK == 0 else "bad arguments"):
            dist.all_gather_single(torch.ones(SIZE + (RANK == 0)), torch.ones(1), doomed)
