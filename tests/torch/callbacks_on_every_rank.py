"""Programs that other ways of ordering callbacks have got wrong. All ranks of a job of four run it."""

import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

import torch
import torch.distributed as dist
from order_on_every_rank import RANK, SIZE, start, total
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import allreduce_hook
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.futures import Future
from torch.nn.parallel import DistributedDataParallel


def new_group(ranks=None):
    return dist.new_group(ranks, pg_options={"point_to_point": False})


def rows_and_columns():
    return [new_group([0, 1]), new_group([2, 3])][RANK // 2], [new_group([0, 2]), new_group([1, 3])][RANK % 2]


def end_on_a_thread(cause, value):
    (thread := threading.Thread(target=cause.set_result, args=[value])).start()
    thread.join()


def model_in(group):
    return DistributedDataParallel(torch.nn.Linear(1, 1), process_group=group)


def gradient_of(model, factor=1.0):
    model.zero_grad()
    (model(torch.ones(1)).sum() * factor).backward()
    return model.module.bias.grad.item()


class Correct(unittest.TestCase):
    def test_a_late_rank_only_slows_callbacks_of_two_groups_that_use_a_third(self):
        def two_level(value, first, second):
            return start(value, first).then(lambda done: total(done.value()[0], second) if RANK in (0, 3) else None)

        (row, column), diagonal, apart = rows_and_columns(), new_group([0, 3]), new_group([0, 3])
        if RANK < 2:  # So that the rows differ in their counts.
            dist.barrier(row)
        if RANK == 1:
            time.sleep(4)
        futures = two_level(1, row, diagonal), two_level(100, column, diagonal), two_level(7, column, apart)
        self.assertEqual(torch.futures.wait_all(futures), [4, 400, 28] if RANK in (0, 3) else [None] * 3)

    def test_a_callback_of_two_levels_may_raise_on_all_ranks(self):
        row, column = rows_and_columns()
        if RANK < 2:
            dist.barrier(row)
        for divisor in 1, 0, 1:
            future = start(1, row).then(lambda done: total(done.value()[0].item() / divisor, column))
            if divisor:
                self.assertEqual(future.wait(), 4)
            else:
                self.assertRaisesRegex(RuntimeError, "ZeroDivisionError", future.wait)

    def test_a_hook_may_sum_in_rows_and_then_in_columns(self):
        def chained(_, bucket):
            own = bucket.buffer()
            return (dist.all_reduce(own, group=row, async_op=True).get_future()
                    .then(lambda _: dist.all_reduce(own, group=column))
                    .then(lambda _: dist.broadcast(own, RANK // 2 * 2, row) or own))

        def promised(_, bucket):
            def across(_):
                dist.all_reduce(own, group=column, async_op=True).get_future().then(back)

            def back(_):
                dist.broadcast(own, RANK // 2 * 2, row, True).get_future().then(lambda _: result.set_result(own))

            own, result = bucket.buffer(), Future()
            dist.all_reduce(own, group=row, async_op=True).get_future().then(across)
            return result

        for hook in chained, promised:
            row, column = rows_and_columns()
            (model := model_in(new_group())).register_comm_hook(None, hook)
            self.assertEqual([gradient_of(model) for _ in range(3)], [SIZE] * 3)

    def test_a_hook_may_raise_on_all_ranks_to_skip_a_step(self):
        def hook(is_nested, bucket):
            def second(_):
                if is_nested:
                    start(0, group).then(lambda _: total(0, group)).wait()
                if not own.isfinite().all():
                    raise OverflowError("skip it")
                return total(0, group) or own

            dist.all_reduce(own := bucket.buffer(), group=group)
            return start(0, group).then(second)

        for is_nested in False, True:
            (model := model_in(group := new_group())).register_comm_hook(is_nested, hook)
            self.assertRaisesRegex(RuntimeError, "skip it", gradient_of, model, 1.0 if RANK else float("inf"))
            self.assertEqual(gradient_of(model), SIZE)

    def test_join_goes_on_after_a_hooks_logger_has_failed_on_one_rank(self):
        def hook(group, bucket):
            (future := allreduce_hook(group, bucket)).then(lambda _: 1 / RANK)
            return future

        (model := model_in(group := new_group())).register_comm_hook(group, hook)
        with model.join():
            gradients = [gradient_of(model) for _ in range(1 + RANK)]
        self.assertEqual(gradients, [(SIZE - step) / SIZE for step in range(1 + RANK)])

    def test_ranks_may_issue_from_different_lines_after_an_unrelated_callback_has_failed(self):
        model = model_in(group := new_group())
        optimizer = ZeroRedundancyOptimizer(model.parameters(), torch.optim.Adam, process_group=group)
        gradient_of(model), optimizer.step()
        if RANK == 0:
            (cause := Future()).then(lambda _: 1 / 0)
            cause.set_result(None)
        optimizer.consolidate_state_dict(0)
        if RANK == 0:
            dist.gather(torch.ones(1), list(torch.ones(SIZE, 1)), group=group)
        else:
            dist.gather(torch.ones(1), group=group)

    def test_the_programs_future_may_have_ended_early_on_one_rank(self):
        group, cause = new_group(), Future()
        if RANK == 0:
            cause.set_result(1)
        future = cause.then(lambda done: total(done.value(), group))
        if RANK != 0:
            cause.set_result(1)
        self.assertEqual(future.wait(), SIZE)

    def test_any_thread_may_add_the_callback_and_any_may_end_its_future(self):
        group = new_group()
        with ThreadPoolExecutor(1) as one, ThreadPoolExecutor(1) as other:
            for ender in one, other if RANK else one, other:
                future = one.submit((cause := Future()).then, lambda done: total(done.value(), group)).result()
                ender.submit(cause.set_result, 1)
                self.assertEqual(future.wait(), SIZE)

    def test_a_load_that_has_failed_on_all_ranks_may_be_tried_again(self):
        group, causes = new_group(), (Future(), Future())
        futures = [cause.then(lambda done: total(done.wait(), group)) for cause in causes]
        causes[0].set_exception(OSError())
        end_on_a_thread(causes[1], 1)
        self.assertEqual(futures[1].wait(), SIZE)

    def test_a_callback_of_collectives_alone_may_pass_one_of_its_function(self):
        def add(first, group):
            return torch.futures.collect_all([first, ended]).then(id).then(lambda _: total(1, group))

        slow, (quick, one, other) = new_group(), [new_group([1, 2, 3]) for _ in range(3)]
        (ended := start(0)).wait()
        if RANK == 0:  # It comes to the slow group only after the others have passed.
            dist.barrier(), total(0, slow)
            return
        first = add(start(0, slow), one)
        try:
            self.assertEqual(add(start(0, quick), other).wait(), 3)
        finally:
            dist.barrier()
        self.assertEqual(first.wait(), 3)


class Wrong(unittest.TestCase):
    """Different collectives would be summed with each other."""

    def setUp(self):
        self.doomed = new_group()

    def assert_fails(self, future):  # The first rank to see the mismatch aborts the group.
        self.assertRaisesRegex(RuntimeError, "the calls differ|abort", future.wait)

    def test_a_failed_callback_is_noticed_though_the_others_have_none_and_issue_its_collective_themselves(self):
        for issued, next_is_a_callback in (0, False), (1, False), (0, True):
            doomed = new_group()
            first = start(0, doomed)
            if RANK != 0:
                self.assert_fails([start(1, doomed) for _ in range(issued + 1)][-1])
                continue
            first.then(lambda _: [start(1, doomed) for _ in range(issued)] + 1 / 0)
            self.assert_fails(first.then(lambda _: total(10, doomed)) if next_is_a_callback else start(10, doomed))

    def test_futures_cannot_swap_though_the_ranks_have_different_spare_ones(self):
        causes = [Future() for _ in range(3)]
        futures = [cause.then(lambda done: total(done.value(), self.doomed)) for cause in causes]
        causes[1].set_result(10 if RANK else 1)  # Rank 0's spare one is the first, and the others' is the last.
        self.assert_fails(futures[1])

    def test_nor_through_a_chain_or_a_nested_callback(self):
        def outer(done):
            return done.then(lambda _: total(done.value(), self.doomed)).wait()

        causes = [Future() for _ in range(3)]
        futures = [cause.then(lambda done: done.value()).then(outer) for cause in causes]
        causes[1].set_result(10 if RANK else 1)
        self.assert_fails(futures[1])

    def test_nor_if_they_have_the_same_spare_ones(self):
        causes = [Future() for _ in range(4)]
        futures = [cause.then(lambda done: done.value() and total(done.value(), self.doomed)) for cause in causes]
        spare, summed = (0, 2) if RANK else (3, 1)
        causes[spare].set_result(0), causes[summed].set_result(summed)
        self.assert_fails(futures[summed])

    def test_nor_if_one_is_ended_by_a_thread_that_is_slow(self):
        def consume(done):
            if threading.current_thread() is not threading.main_thread():
                return has_started.set() or may_return.wait()
            return total(done.value(), self.doomed)

        has_started, may_return, causes = threading.Event(), threading.Event(), (Future(), Future())
        futures, own = [cause.then(consume) for cause in causes], int(RANK == 0)
        threading.Thread(target=causes[1 - own].set_result, args=[1 - own]).start()
        has_started.wait(), causes[own].set_result(own), may_return.set()
        self.assert_fails(futures[own])

    def test_nor_after_one_rank_has_issued_from_a_callback_what_the_others_have_issued_themselves(self):
        def add():
            return (cause := Future()), cause.then(lambda done: total(done.value(), self.doomed))

        first = start(0, self.doomed)
        (start(1, self.doomed) if RANK else first.then(lambda _: total(1, self.doomed))).wait()
        cause, future = [add(), dist.barrier(self.doomed), add()][0 if RANK else 2]
        end_on_a_thread(cause, RANK)
        self.assert_fails(future)

    def test_nothing_takes_the_place_of_a_callback_that_has_failed_within_its_line(self):
        for fails in True, False:
            cause = Future()
            if fails and RANK == 0:
                cause.set_result(None)
            future = cause.then(lambda _: 1 / 0 if fails and RANK == 0 else total(1, self.doomed))
            if not cause.done():
                cause.set_result(None)
        self.assert_fails(future)

    def test_nor_of_one_that_has_failed_between_two_sums(self):
        def consume(done):
            total(0, self.doomed)
            if done.value() == "later":
                causes[0].set_result("earlier")
            elif RANK == 0:
                raise OSError
            return total(1, self.doomed)

        causes = Future(), Future()
        futures = [cause.then(consume) for cause in causes]
        causes[1].set_result("later")
        self.assert_fails(futures[1])

    def test_nor_of_one_that_has_failed_in_a_row_with_fewer_collectives(self):
        def across(done):
            if RANK == 0 and done.value()[0] == 2:
                raise OSError
            return total(done.value()[0], column) if RANK % 2 == 0 else None

        row, column = rows_and_columns()
        if RANK >= 2:
            dist.barrier(row)
        futures = [start(value, row).then(across) for value in (1, 100)]
        self.assertIsNone(futures[1].wait()) if RANK % 2 else self.assert_fails(futures[RANK == 0])


if __name__ == "__main__":
    unittest.main(failfast=True)
