"""What must not depend on timing or on where tensors lie. All ranks of a job of three run it."""

import gc
import itertools
import random
import threading
import time
import unittest
import weakref
from datetime import timedelta

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks as hooks
from torch.distributed.algorithms.ddp_comm_hooks import post_localSGD_hook as local
from torch.distributed.algorithms.ddp_comm_hooks import powerSGD_hook as power
from torch.nn.parallel import DistributedDataParallel

import latecomer.torch

torch.set_num_threads(1)
dist.init_process_group("latecomer")
RANK, SIZE = dist.get_rank(), dist.get_world_size()
RANKS = range(SIZE)
# The batched hook fails on any back end, by passing one matrix where a batch is expected.
power._orthogonalize = lambda matrices, *rest, plain=power._orthogonalize: plain(
    matrices[None] if matrices.dim() == 2 else matrices, *rest)


def start(value, group=None):
    return dist.all_reduce(torch.tensor([float(value)]), group=group, async_op=True).get_future()


def total(value, group=None):
    return start(value, group).wait()[0].item()


def dawdle():
    time.sleep(random.choice((0, 0, 0.002)))


class Test(unittest.TestCase):
    def assert_same(self, actual, expected):
        torch.testing.assert_close(actual, expected, rtol=0, atol=0)


class Order(Test):
    def test_a_collective_ends_only_after_the_outputs_of_earlier_ones_are_written(self):
        for step in range(1, 100):
            outputs = torch.zeros(SIZE, 15_000)
            work = dist.all_gather(list(outputs), torch.full((15_000,), float(step)), async_op=True)
            dist.barrier()
            self.assertTrue(work.is_completed() and (outputs == step).all())

    def test_callbacks_issue_collectives_where_they_were_added(self):
        def chain(value):
            future = start(0)
            for each in value + 1, value + 2:
                dawdle()
                future = future.then(lambda _, each=each: dawdle() or totals.append((each, total(each))))
            return torch.futures.collect_all([future, start(0)]).then(lambda _: total(value + 3))

        totals = []
        last = torch.futures.wait_all([chain(10 * number) for number in range(30)])
        self.assertEqual(last, [(10 * number + 3) * SIZE for number in range(30)])
        self.assertEqual(totals, sorted((each, each * SIZE) for each, _ in totals))

    def test_a_callback_may_wait_for_collectives_that_were_issued_before_or_after_it_was_added(self):
        for _ in range(10):
            dawdle()
            first, second = start(1), start(2)
            if RANK == 0:
                first.add_done_callback(lambda _: None)
            waiting = first.then(lambda _: second.wait()[0].item() + total(3))
            self.assertEqual(waiting.wait(), 5 * SIZE)
        later = torch.futures.Future()
        if RANK == 0:  # So that the callback cannot run within its own line.
            dist.recv(torch.ones(1), 1), dist.recv(torch.ones(1), 2)
            start(1), start(2), total(3)
        else:
            waiting = start(1).then(lambda _: later.wait()[0].wait()[0].item() + total(3))
            later.set_result([start(2)])
            dist.send(torch.ones(1), 0)
            self.assertEqual(waiting.wait(), 5 * SIZE)

    def test_a_callback_never_runs_before_its_future_has_ended(self):
        if RANK == 0:  # So that no callback can run within its own line.
            dist.recv(torch.ones(1), 1), dist.recv(torch.ones(1), 2)
            start(1), total(2)
        else:
            later = torch.futures.Future()
            chained = start(1).then(lambda _: later.wait()[0].wait()).then(lambda _: None)
            later.set_result([start(2)])
            dist.send(torch.ones(1), 0)
            self.assertRaisesRegex(RuntimeError, "waits for a later collective", chained.wait)
        dist.barrier()

    def assert_all_fail(self, *futures):
        for future in futures:  # The first rank to see the mismatch aborts the group.
            self.assertRaisesRegex(RuntimeError, "the calls differ|abort", future.wait)

    def test_a_callback_that_waits_for_a_later_collective_on_some_ranks_cannot_swap_with_it(self):
        def callback(_):
            if RANK != 0:
                later.wait()[0].wait()
            return total(3, doomed)

        doomed, later = dist.new_group(), torch.futures.Future()
        if RANK == 0:  # So that the others' callbacks cannot run within their lines.
            dist.barrier()
        own = start(1, doomed).then(callback)
        later.set_result([start(2, doomed)])
        if RANK != 0:
            dist.barrier()
        self.assert_all_fail(later.value()[0], own)

    def test_a_callback_that_is_brought_forward_does_not_wait_for_one_that_waits_for_it(self):
        second, third, later = dist.new_group(), dist.new_group(), torch.futures.Future()
        if RANK == 0:  # So that the others' callbacks cannot run within their lines.
            dist.recv(torch.ones(1), 1), dist.recv(torch.ones(1), 2)
        first = start(0)
        first.then(lambda _: RANK and later.wait()[0].wait())
        between = start(0, second).then(lambda _: total(1, third))
        last = first.then(lambda _: total(2, third))
        later.set_result([start(0)])
        if RANK != 0:
            dist.send(torch.ones(1), 0)
        self.assert_all_fail(between, last)

    def test_nothing_takes_the_place_of_a_callback_that_fails_on_one_rank(self):
        for is_own_group in True, False:
            doomed = dist.new_group()
            cause = start(0, doomed if is_own_group else None)
            cause.then(lambda _: 1 / RANK and start(1, doomed))
            self.assert_all_fail(cause.then(lambda _: start(2, doomed)).wait())

    def test_a_failed_callback_does_not_harm_those_that_some_ranks_have_also_used_in_a_subgroup(self):
        def chain(group):
            return start(0, group).then(lambda _: start(1, group).then(lambda _: total(2, group)).wait()).wait()

        pair, everyone, unrelated = dist.new_group([0, 1]), dist.new_group(), torch.futures.Future()
        if RANK < 2:
            chain(pair)
        unrelated.then(lambda _: 1 / RANK)
        unrelated.set_result(None)
        self.assertEqual(chain(everyone), total(2))

    def test_callbacks_of_two_groups_may_use_a_third(self):
        groups = dist.new_group(), dist.new_group()
        futures = [start(0, groups[each % 2]).then(lambda _, each=each: dawdle() or total(each))
                   for each in range(30)]
        self.assertEqual([future.wait() for future in futures], [each * SIZE for each in range(30)])

    def test_a_callback_that_races_with_the_program_in_another_group_is_a_mismatch(self):
        ours, homemade = start(0), torch.futures.Future()
        homemade.set_result(ours.wait())
        for cause in ours, homemade:
            doomed = dist.new_group()
            futures = [start(1, doomed)] if RANK == 0 else []
            futures.append(cause.then(lambda _: total(2, doomed)))
            futures += [] if RANK == 0 else [start(1, doomed)]
            for future in futures:
                self.assertRaisesRegex(RuntimeError, "the calls differ", future.wait)

    def test_callbacks_that_one_callback_has_added_cannot_take_each_others_places(self):
        doomed, causes = dist.new_group(), [torch.futures.Future(), torch.futures.Future()]
        futures = start(0).then(lambda _: [cause.then(lambda _, value=value: start(value, doomed))
                                           for value, cause in enumerate(causes)]).wait()
        for cause in causes[::-1] if RANK == 0 else causes:
            cause.set_result(None)
        for future in futures:
            self.assertRaisesRegex(RuntimeError, "the calls differ", future.wait().wait)

    def test_nor_the_place_of_the_one_that_added_them(self):
        def outer(_):
            if RANK == 0:  # Here it runs within its line, and so the inner one cannot.
                inner = start(0).then(lambda _: has_started.wait() and start(1, doomed))
                dist.send(torch.ones(1), 1), dist.send(torch.ones(1), 2)
            else:
                dist.recv(torch.ones(1), 0)
                inner = start(0).then(lambda _: start(1, doomed))
                inner.wait()
            own = start(2, doomed)
            has_started.set()
            return inner, own

        doomed, has_started, first = dist.new_group(), threading.Event(), start(0)
        first.wait()
        inner, own = first.then(outer).wait()
        for future in inner.wait(), own:
            self.assertRaisesRegex(RuntimeError, "the calls differ", future.wait)

    def test_callbacks_that_only_one_rank_has_added_disturb_no_others(self):
        other, homemade = dist.new_group(), torch.futures.Future()
        homemade.set_result(None)
        for cause in homemade, start(0):
            if RANK == 0:
                cause.add_done_callback(lambda _: None)
            self.assertEqual(cause.then(lambda _: total(1, other)).wait(), SIZE)
            nested = cause.then(lambda _: start(0, other).then(lambda _: total(2, other)))
            self.assertEqual(nested.wait().wait(), 2 * SIZE)

    def test_a_callback_that_waits_for_the_program_to_pass_a_later_collective_fails_the_group(self):
        dist.barrier()
        doomed, passed = dist.new_group(timeout=timedelta(seconds=3)), threading.Event()
        if RANK == 0:
            dist.barrier()
        first = start(1, doomed)
        if RANK != 0:
            first.then(lambda _: passed.wait())
            dist.barrier()
        self.assertRaisesRegex(RuntimeError, "callback has not returned" if RANK else "ranks? [12]", total, 2, doomed)
        passed.set()

    def test_the_callback_behind_such_a_one_cannot_take_its_place_in_another_group(self):
        def stuck(_):
            if RANK == 0:
                overtaken.wait()
            return start(1, other)

        dist.barrier()
        doomed, other = dist.new_group(timeout=timedelta(seconds=3)), dist.new_group()
        overtaken = threading.Event()
        if RANK != 0:  # So that rank 0's callbacks cannot run within their lines.
            dist.barrier()
        first = start(0, doomed)
        futures = first.then(stuck), first.then(lambda _: (start(2, other), overtaken.set())[0])
        if RANK == 0:
            dist.barrier()
        for future in futures:
            self.assertRaisesRegex(RuntimeError, "the calls differ", future.wait().wait)

    def test_works_and_futures_let_go_of_their_tensors(self):
        own = torch.ones(3)
        dist.all_reduce(own, async_op=True).get_future().then(lambda done: done.value()).wait()
        dist.all_reduce(own, async_op=True)
        own = weakref.ref(own)
        dist.barrier(), dist.barrier(), gc.collect()
        self.assertIsNone(own())


class Hooks(Test):
    def gradients(self, prepare, delay=dawdle):
        torch.manual_seed(0)
        layers = [nn.Linear(40, 40) for _ in range(10)]
        layers += [nn.Linear(40, 7000)]  # The first bucket takes a megabyte, whatever is asked.
        model = DistributedDataParallel(nn.Sequential(*layers), bucket_cap_mb=0.005)
        for layer in layers:
            layer.weight.register_hook(lambda _: delay())
        prepare(model)
        torch.manual_seed(RANK)
        history = []
        for _ in range(5):
            model.zero_grad()
            model(torch.randn(4, 40)).square().sum().backward()
            history += [each.grad.flatten().clone() for each in model.parameters()]
        return torch.cat(history)

    def test_the_stock_ones_give_what_they_would_if_each_bucket_were_waited_for(self):
        def compression():
            return power.PowerSGDState(None, start_powerSGD_iter=2, min_compression_rate=0.5)

        def one_at_a_time(hook):
            return lambda state, bucket: (future := hook(state, bucket), future.wait())[0]

        for state, hook in [(compression, power.powerSGD_hook), (compression, power.batched_powerSGD_hook),
                            (lambda: None, hooks.fp16_compress_wrapper(hooks.allreduce_hook)),
                            (lambda: None, hooks.allreduce_hook), (lambda: None, hooks.fp16_compress_hook),
                            (lambda: local.PostLocalSGDState(None, dist.group.WORLD, 2),
                             local.post_localSGD_hook)]:
            expected = self.gradients(lambda model: model.register_comm_hook(state(), one_at_a_time(hook)),
                                      delay=lambda: None)
            dist.broadcast(expected, 0)
            self.assert_same(self.gradients(lambda model: model.register_comm_hook(state(), hook)), expected)

    def test_the_built_in_ones(self):
        for kind, hook in [(dist.BuiltinCommHookType.ALLREDUCE, hooks.allreduce_hook),
                           (dist.BuiltinCommHookType.FP16_COMPRESS, hooks.fp16_compress_hook)]:
            self.assert_same(self.gradients(lambda model: model._register_builtin_comm_hook(kind)),
                             self.gradients(lambda model: model.register_comm_hook(None, hook)))

    def test_join_may_divide_by_the_ranks_that_are_left(self):
        model = DistributedDataParallel(nn.Linear(1, 1))
        with model.join(divide_by_initial_world_size=False):
            for _ in range(1 + RANK):
                model.zero_grad()
                model(torch.ones(1)).sum().backward()
                self.assert_same(model.module.bias.grad, torch.ones(1))

    def test_a_work_that_only_cpp_holds_ends_however_many_others_there_are(self):
        group, own = dist.new_group(), torch.full((70, 300), float(RANK))
        for _ in range(70):
            dist.barrier(group, async_op=True)
        dist._broadcast_coalesced(group, list(own), 1000, 1)
        self.assert_same(own, torch.ones_like(own))


class Overlaps(Test):
    """Inputs and outputs are windows of one tensor, in many arrangements."""

    def check(self, call, inputs, outputs, expected):
        """`expected` makes this rank's outputs from every rank's inputs."""
        choices = random.Random(0)
        for length, _ in itertools.product((4, 300_000), range(8)):
            starts = [[[choices.randrange(5) * length // 2 for _ in range(count)] for count in (inputs, outputs)]
                      for _ in RANKS]
            memory = [torch.arange(3.0 * length) % 1001 + 2000 * rank for rank in RANKS]

            def windows(whole, rank, side):
                return [whole[first:first + length] for first in starts[rank][side]]

            result = memory[RANK].clone()
            values = expected([windows(memory[rank], rank, 0) for rank in RANKS])
            for window, value in zip(windows(result, RANK, 1), values):
                window.copy_(value)
            call(windows(memory[RANK], RANK, 0), windows(memory[RANK], RANK, 1))
            self.assertTrue(torch.equal(memory[RANK], result), starts)

    def test_all_gather(self):
        self.check(lambda ins, outs: dist.all_gather(outs, ins[0]), 1, SIZE, lambda each: sum(each, []))

    def test_reduce_scatter(self):
        self.check(lambda ins, outs: dist.reduce_scatter(outs[0], ins), SIZE, 1,
                   lambda each: [sum(ins[RANK] for ins in each)])

    def test_all_to_all_gather_and_scatter(self):
        self.check(lambda ins, outs: dist.all_to_all(outs, ins), SIZE, SIZE,
                   lambda each: [ins[RANK] for ins in each])
        self.check(lambda ins, outs: dist.gather(ins[0], outs if RANK == 1 else None, 1), 1, SIZE,
                   lambda each: sum(each, []) if RANK == 1 else [])
        self.check(lambda ins, outs: dist.scatter(outs[0], ins if RANK == 1 else None, 1), SIZE, 1,
                   lambda each: [each[1][RANK]])

    def test_the_forms_for_one_tensor(self):
        for length, halves in itertools.product((4, 300_000), range(2 * SIZE - 1)):
            wholes = [torch.arange(1.0 * SIZE * length) % 1001 + rank for rank in RANKS]
            part = slice(halves * length // 2, (halves + 2) * length // 2)
            gathered, scattered, swapped = (wholes[RANK].clone() for _ in range(3))
            dist.all_gather_into_tensor(gathered, gathered[part])
            dist.reduce_scatter_tensor(scattered[part], scattered)
            dist.all_to_all_single(swapped, swapped)
            self.assertTrue(torch.equal(gathered, torch.cat([whole[part] for whole in wholes])))
            self.assertTrue(torch.equal(scattered[part], sum(wholes).chunk(SIZE)[RANK]))
            self.assertTrue(torch.equal(swapped, torch.cat([whole.chunk(SIZE)[RANK] for whole in wholes])))

    def test_a_tensor_that_is_listed_twice_is_summed_once(self):
        own = torch.ones(3_000_000)
        dist.group.WORLD.allreduce_coalesced([own, own[5:], own]).wait()
        self.assertTrue((own == SIZE).all())


class Types(Test):
    def test_that_differ_are_a_mismatch_on_every_rank(self):
        calls = [lambda own, group: dist.broadcast(own, 0, group),
                 lambda own, group: dist.all_gather([own.clone() for _ in RANKS], own, group),
                 lambda own, group: dist.all_to_all_single(own.clone(), own, group=group),
                 lambda own, group: dist.scatter(own, [own] * SIZE if RANK == 0 else None, 0, group),
                 lambda own, group: dist.all_reduce(own, dist.ReduceOp.PRODUCT, group),
                 lambda own, group: dist.all_reduce(own, dist.ReduceOp.MAX, group)]
        pairs = (torch.float32, torch.int32), (torch.float16, torch.bfloat16), (torch.int8, torch.uint8)
        for call, dtypes in [*itertools.product(calls, pairs), (calls[-1], (torch.int16, torch.int32))]:
            doomed = dist.new_group(pg_options={"point_to_point": False})
            with self.assertRaises(latecomer.Error, msg=dtypes) as caught:
                call(torch.ones(SIZE, dtype=dtypes[RANK == 1]), doomed)
            self.assertEqual(caught.exception.cause, "mismatch")
            dist.destroy_process_group(doomed)

    def test_that_differ_are_an_error_for_whoever_receives(self):
        for dtype, shape in itertools.product((torch.complex128, torch.bool, torch.float32), ((), (0,), (2, 3))):
            own = torch.full(shape, RANK, dtype=dtype)
            if RANK == 1:
                dist.send(own, 0), dist.send(own, 0)
            if RANK == 0:
                dist.recv(own, 1)
                self.assert_same(own, torch.ones_like(own))
                other = torch.empty(12 * own.element_size(), dtype=torch.int8)
                self.assertRaisesRegex(latecomer.Error, "torch.int8, but", dist.recv, other, 1)


if __name__ == "__main__":
    unittest.main(failfast=True)
