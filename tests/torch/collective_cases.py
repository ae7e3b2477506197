"""What each collective gives, for on_every_rank.py."""

import functools
import itertools

import latecomer
import torch
import torch.distributed as dist
from every_rank import (
    FLOATS,
    INTEGERS,
    LAST,
    LENGTHS,
    RANK,
    RANKS,
    SIZE,
    UNSIGNED,
    Test,
    block,
)
from torch import nn
from torch.distributed import ReduceOp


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
