"""Tests that all ranks of a PyTorch job run together. jobs_test.py starts them."""

import contextlib
import copy
import functools
import itertools
import threading
import time
import unittest
import weakref
from datetime import timedelta

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed import ReduceOp
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks, powerSGD_hook
from torch.fx.experimental.proxy_tensor import make_fx
from torch.nn.parallel import DistributedDataParallel

import latecomer.torch

torch.set_num_threads(1)
dist.init_process_group("latecomer")
RANK, SIZE = dist.get_rank(), dist.get_world_size()
RANKS, LAST = range(SIZE), SIZE - 1
FLOATS = (torch.float64, torch.float32, torch.float16, torch.bfloat16)
UNSIGNED = (torch.uint64, torch.uint32, torch.uint16)
INTEGERS = (torch.int64, torch.int32, torch.int16, torch.int8, torch.uint8)
LENGTHS = (0, 3, 100_000)  # The last is long enough for a call for each block of a list.


def block(*key, length=50):
    """Small whole numbers, which add up exactly in any type."""
    random = torch.Generator().manual_seed(hash(key) % 2**32)
    return torch.randint(-3, 4, (length,), generator=random).float()


class Test(unittest.TestCase):
    def assert_same(self, actual, expected):
        torch.testing.assert_close(actual, expected, rtol=0, atol=0)


class SeveralTensorsOfARank(Test):
    def test_they_are_reduced_as_if_each_were_a_ranks(self):
        for dtype, op, function in [(torch.float32, ReduceOp.SUM, torch.add), (torch.cfloat, ReduceOp.SUM, torch.add),
                                    (torch.int8, ReduceOp.MAX, torch.maximum), (torch.bool, ReduceOp.SUM, torch.add),
                                    (torch.float64, ReduceOp.PRODUCT, torch.mul)]:
            for length in LENGTHS:
                inputs = [block(index, length=length).to(dtype) for index in range(2 * SIZE)]
                own = [each.clone() for each in inputs[RANK::SIZE]]
                dist.group.WORLD.allreduce(own, op).wait()
                self.assert_same(own, [functools.reduce(function, inputs)] * 2)

    def test_their_sum_and_average_are_rounded_once(self):
        huge = {0: 1e300, 1: -1e300}.get(RANK, 0)
        for op, expected in (ReduceOp.SUM, SIZE), (ReduceOp.AVG, 0.5):
            own = torch.tensor([huge, 1], dtype=torch.float64)
            dist.group.WORLD.allreduce(list(own), op).wait()
            self.assertEqual(own.tolist(), [expected] * 2)

    def test_sparse_ones(self):
        inputs = [block(index).relu() for index in range(3 * SIZE)]
        own = [each.to_sparse() for each in inputs[RANK::SIZE]]
        dist.group.WORLD.allreduce(own).wait()
        self.assert_same([each.to_dense() for each in own], [sum(inputs)] * 3)

    def test_broadcast(self):
        options, own = dist.BroadcastOptions(), [block(RANK, index) for index in range(3)]
        options.rootRank, options.rootTensor = LAST, 1
        dist.group.WORLD.broadcast(own, options).wait()
        self.assert_same(own, [block(LAST, 1)] * 3)

    def test_all_gather(self):
        lists = [list(each) for each in torch.zeros(2, 2 * SIZE, 50)]
        dist.group.WORLD.allgather(lists, [block(RANK, 0), block(RANK, 1)]).wait()
        self.assert_same(lists, [[block(rank, index) for rank in RANKS for index in (0, 1)]] * 2)

    def test_mistakes_are_errors(self):
        group = dist.new_group()
        self.assertRaisesRegex(RuntimeError, "same type", group.allreduce, [torch.ones(1), torch.ones(2)])
        self.assertRaisesRegex(RuntimeError, "not defined", group.allreduce, list(torch.ones(2).int()), ReduceOp.AVG)
        with self.assertRaises(latecomer.Error):
            group.allreduce(list(torch.ones(2, 3) if RANK else torch.ones(3, 2))).wait()


class Reductions(Test):
    def test_every_type_and_operation(self):
        arithmetic = {ReduceOp.SUM: torch.add, ReduceOp.PRODUCT: torch.mul,
                      ReduceOp.MIN: torch.minimum, ReduceOp.MAX: torch.maximum}
        bitwise = {ReduceOp.BAND: torch.bitwise_and, ReduceOp.BOR: torch.bitwise_or,
                   ReduceOp.BXOR: torch.bitwise_xor}
        for dtype in *FLOATS, *INTEGERS, torch.bool:
            inputs = [block(rank).to(dtype) if dtype in FLOATS else (block(rank).long() * 50).to(dtype)
                      for rank in RANKS]
            for op, function in {**arithmetic, **({} if dtype in FLOATS else bitwise)}.items():
                own = inputs[RANK].clone()
                dist.all_reduce(own, op)
                self.assert_same(own, functools.reduce(function, inputs))

    def test_sums_and_averages_are_rounded_once(self):
        for dtype in FLOATS:
            huge = torch.finfo(dtype).max
            own = torch.tensor([(huge, 0.25, -huge)[RANK] if RANK < 3 else 0, huge], dtype=dtype)
            total, average = own.clone(), own.clone()
            dist.all_reduce(total)
            dist.all_reduce(average, ReduceOp.AVG)
            self.assert_same(total, torch.tensor([0.25, torch.inf], dtype=dtype))
            self.assert_same(average, torch.tensor([0.25 / SIZE, huge], dtype=dtype))

    def test_reduce_of_complex_numbers(self):
        inputs = [torch.complex(block(rank, 0), block(rank, 1)) for rank in RANKS]
        own = inputs[RANK].clone()
        dist.reduce(own, LAST)
        self.assert_same(own, sum(inputs) if RANK == LAST else inputs[RANK])

    def test_reduce_scatter(self):
        for length, (op, function) in itertools.product(LENGTHS, [(ReduceOp.SUM, torch.add),
                                                                  (ReduceOp.PRODUCT, torch.mul)]):
            blocks = [block(RANK, to, length=length) for to in RANKS]
            expected = functools.reduce(function, [block(rank, RANK, length=length) for rank in RANKS])
            outputs = torch.empty(2, length)
            dist.reduce_scatter(outputs[0], blocks, op)
            dist.reduce_scatter_tensor(outputs[1], torch.cat(blocks), op)
            self.assert_same(outputs, expected.expand(2, -1))

    def test_sparse_sums_are_rounded_once(self):
        def dense(rank):
            rows = block(rank, length=40).view(20, 2) * (block(rank, 1, length=20) > 1).view(20, 1)
            rows[0] = (1e30, 0.25, -1e30)[rank] if rank < 3 else 0
            return rows * (rank != 3)

        expected = sum(dense(rank) for rank in RANKS)
        expected[0] = 0.25
        for dimensions in 1, 2:
            own, empty = dense(RANK).to_sparse(dimensions), torch.zeros(3, 2).to_sparse(dimensions)
            dist.all_reduce(own)
            dist.all_reduce(empty)
            self.assert_same(own.to_dense(), expected)
            self.assertEqual(empty._nnz(), 0)

    def test_views_and_parameters(self):
        matrix = nn.Parameter(torch.ones(4, 6))
        dist.all_reduce(matrix[:, ::2])
        dist.broadcast(matrix.t(), LAST)
        self.assert_same(matrix.data, torch.tensor([SIZE, 1.0]).repeat(4, 3))

    def test_negated_and_conjugated_views(self):
        for group in dist.group.WORLD, dist.new_group(backend="gloo"):
            whole = torch.empty(SIZE)
            dist.all_gather_single(whole, torch.tensor([1j]).conj().imag, group)
            self.assert_same(whole, -torch.ones(SIZE))
        number = torch.tensor([1j])
        dist.all_reduce(number.conj().imag)
        dist.group.WORLD.allreduce([number.conj()]).wait()
        self.assert_same(number, torch.tensor([SIZE * SIZE * 1j]))

    def test_unsigned_integers(self):
        for dtype in UNSIGNED:
            dist.all_reduce(own := torch.tensor([torch.iinfo(dtype).max, 1], dtype=dtype))
            self.assertEqual(own.tolist(), [torch.iinfo(dtype).max + 1 - SIZE, SIZE])

    def test_the_library_is_given_the_tensor_itself(self):
        def copies_of(own):
            with torch.profiler.profile() as profile:
                dist.all_reduce(own)
            names = [event.name for event in profile.events()]
            self.assertIn("latecomer:all_reduce", names)
            return names.count("aten::copy_")

        own = torch.ones(1000, dtype=torch.bfloat16)
        self.assertEqual((copies_of(own), copies_of(own[::2])), (0, 2))


class Movement(Test):
    def test_all_gather(self):
        for lengths in *([length] * SIZE for length in LENGTHS), RANKS:
            expected = [block(rank, length=length) for rank, length in enumerate(lengths)]
            outputs = [torch.empty(length) for length in lengths]
            dist.all_gather(outputs, expected[RANK].clone())
            self.assert_same(outputs, expected)
        whole = torch.empty(SIZE, 50)
        dist.all_gather_into_tensor(whole, block(RANK))
        self.assert_same(whole, torch.stack([block(rank) for rank in RANKS]))

    def test_the_coalesced_and_single_forms(self):
        expected = [[block(rank, length=length) for length in LENGTHS] for rank in RANKS]
        outputs = [[torch.empty(length) for length in LENGTHS] for _ in RANKS]
        dist.all_gather_coalesced(outputs, expected[RANK])
        self.assert_same(outputs, expected)
        dist.gather_single(block(RANK), whole := torch.empty(50 * SIZE) if RANK == LAST else None, LAST)
        self.assert_same(whole, torch.cat([block(rank) for rank in RANKS]) if RANK == LAST else None)

    def test_gather_and_scatter(self):
        for length in LENGTHS:
            own, expected = torch.empty(length), [block(rank, length=length) for rank in RANKS]
            dist.scatter(own, expected if RANK == 1 else None, src=1)
            self.assert_same(own, expected[RANK])
            outputs = [torch.empty(length) for _ in RANKS] if RANK == LAST else None
            dist.gather(own, outputs, dst=LAST)
            self.assert_same(outputs, expected if RANK == LAST else None)

    def test_all_to_all(self):
        for length_of in lambda *_: 1_200_000, lambda source, to: (2 * source + to) % 4:
            sent = [block(RANK, to, length=length_of(RANK, to)) for to in RANKS]
            expected = [block(source, RANK, length=length_of(source, RANK)) for source in RANKS]
            outputs = [torch.empty_like(each) for each in expected]
            dist.all_to_all(outputs, sent)
            self.assert_same(outputs, expected)
            whole = torch.empty_like(torch.cat(expected))
            rows = [[len(each) for each in side] for side in (expected, sent)]
            dist.all_to_all_single(whole, torch.cat(sent), *(rows if len(set(rows[0])) > 1 else ()))
            self.assert_same(whole, torch.cat(expected))

    def test_objects(self):
        expected, objects = [{"rank": "x" * 100 * rank} for rank in RANKS], [None] * SIZE
        dist.all_gather_object(objects, expected[RANK])
        self.assertEqual(objects, expected)
        objects = [None] * SIZE if RANK == 0 else None
        dist.gather_object(expected[RANK], objects)
        self.assertEqual(objects, expected if RANK == 0 else None)
        objects = [expected[RANK]]
        dist.broadcast_object_list(objects, src=LAST)
        self.assertEqual(objects, [expected[LAST]])
        dist.scatter_object_list(objects, expected)
        self.assertEqual(objects, [expected[RANK]])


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
        self.assertTrue(ended.wait(60) and work.is_completed())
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


class DataParallel(Test):
    def network(self):
        torch.manual_seed(RANK)  # DDP starts by sending rank 0's weights and buffers.
        return nn.Sequential(nn.Linear(50, 300), nn.BatchNorm1d(300), nn.Linear(300, 300)).double()

    def gradients(self, model, rank):
        model.zero_grad()
        model(block(rank, length=200).view(4, 50).double()).square().sum().backward()
        return nn.utils.parameters_to_vector(each.grad for each in model.parameters())

    def test_gradients_are_the_average(self):
        for options in {}, {"find_unused_parameters": True}, {"gradient_as_bucket_view": True}:
            model = DistributedDataParallel(self.network(), bucket_cap_mb=0.1, **options)
            alone = copy.deepcopy(model.module)
            expected = sum(self.gradients(alone, rank) for rank in RANKS) / SIZE
            for _ in range(3):
                torch.testing.assert_close(self.gradients(model, RANK), expected)

    def test_parameters_that_some_ranks_leave_unused(self):
        for option in "find_unused_parameters", "static_graph":
            network = nn.Linear(3, 1)
            network.spare = nn.Parameter(torch.ones(1))
            if RANK == 0:
                network.register_forward_hook(lambda module, _, output: output + module.spare)
            model = DistributedDataParallel(network, **{option: True})
            for _ in range(3):
                model.zero_grad()
                model(torch.ones(3)).sum().backward()
                self.assert_same(network.spare.grad, torch.tensor([1 / SIZE]))

    def test_sparse_gradients(self):
        model = DistributedDataParallel(nn.Embedding(50, 3, sparse=True))
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        expected = torch.zeros(50, 3)
        expected[:SIZE], expected[40] = 1 / SIZE, 2
        for _ in range(3):
            optimizer.zero_grad()
            model(torch.tensor([RANK, 40, 40])).sum().backward()
            torch.testing.assert_close(model.module.weight.grad.to_dense(), expected)
            optimizer.step()

    def test_hooks_that_wait_within_callbacks(self):
        power = powerSGD_hook.PowerSGDState(None, start_powerSGD_iter=2)
        for state, hook in (None, default_hooks.fp16_compress_hook), (power, powerSGD_hook.powerSGD_hook):
            model = DistributedDataParallel(self.network())
            model.register_comm_hook(state, hook)
            for _ in range(3):
                own = self.gradients(model, RANK)
            first = own.clone()
            dist.broadcast(first, 0)
            self.assert_same(own, first)

    def test_ranks_with_less_data_can_join(self):
        model = DistributedDataParallel(self.network())
        with model.join():
            for _ in range(1 + RANK):
                self.gradients(model, RANK)


if __name__ == "__main__":
    unittest.main(failfast=True, warnings="ignore")
