"""Callbacks that could pass for others, or see other data by timing. All ranks of a job of three run it."""

import functools
import itertools
import threading
import time
import unittest
from datetime import timedelta

import torch
import torch.distributed as dist
from order_on_every_rank import RANK, RANKS, SIZE, start, total
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.nn.parallel import DistributedDataParallel


class Places(unittest.TestCase):
    def assert_all_fail(self, *futures):
        for future in futures:  # The first rank to see the mismatch aborts the group.
            self.assertRaisesRegex(RuntimeError, "the calls differ|abort", future.wait)

    def test_one_more_callback_on_the_others_does_not_hide_a_failed_one_of_the_same_function(self):
        def add(value, fails_after=None):
            def callback(_):
                if value is None:
                    return None
                if RANK == 0 and fails_after is not None:
                    raise ValueError([start(value, doomed) for _ in range(fails_after)])
                return cause.then(lambda _: start(value, doomed)).wait() if is_nested else [
                    start(value, doomed) for _ in range(2)][-1]

            return cause.then(callback)

        for is_own_group, (is_nested, issued) in itertools.product((True, False), ((0, 0), (0, 1), (1, 0))):
            doomed = dist.new_group()
            cause = start(0, doomed if is_own_group else None)
            if RANK != 0:
                add(None)
            futures = add(1, fails_after=issued), add(2)
            if RANK == 0:
                add(None)
            self.assert_all_fail(futures[RANK == 0].wait())

    def test_nor_one_that_has_been_overtaken(self):
        def add(value):
            def callback(_):
                if RANK == 0 and value == 1:
                    later.wait()[0].wait()
                return value and start(value, doomed)

            return cause.then(callback)

        doomed, later = dist.new_group(), torch.futures.Future()
        if RANK != 0:  # So that rank 0's callbacks cannot run within their lines.
            dist.barrier()
        cause = start(0, doomed)
        if RANK != 0:
            add(None)
        futures = add(1), add(2)
        later.set_result([futures[1]])
        if RANK == 0:
            dist.barrier()
        self.assert_all_fail(futures[RANK == 0].wait())

    def test_nothing_takes_the_place_of_a_callback_that_failed_before_the_group_was_made(self):
        groups, is_made = [], threading.Event()
        if RANK == 0:  # So that the others' callbacks cannot run within their lines.
            dist.recv(torch.ones(1), 1), dist.recv(torch.ones(1), 2)
        early = start(0).then(lambda _: (RANK and is_made.wait(), start(1, groups[0]))[1])
        if RANK == 0:
            self.assertRaisesRegex(RuntimeError, "IndexError", early.wait)
        else:
            dist.send(torch.ones(1), 0)
        groups.append(dist.new_group())
        is_made.set()
        late = early.then(lambda _: start(2, groups[0]))
        self.assert_all_fail((early if RANK else late).wait())

    def test_no_callback_takes_the_place_of_what_a_failed_one_left_out_and_the_others_issue_themselves(self):
        doomed = dist.new_group()
        cause = start(0, doomed)
        if RANK == 0:
            self.assertRaises(RuntimeError, cause.then(lambda _: 1 / RANK and start(1, doomed)).wait)
        self.assert_all_fail(start(1, doomed) if RANK else cause.then(lambda _: start(2, doomed)).wait())

    def test_a_callback_that_runs_within_its_line_and_fails_is_not_replaced_by_the_next(self):
        def add(value):
            cause = torch.futures.Future()
            if is_ready := RANK == 0 and value == 1:
                cause.set_result(None)
            future = cause.then(lambda _: 1 / 0 if is_ready else start(value, doomed))
            is_ready or cause.set_result(None)
            return future

        doomed = dist.new_group()
        self.assert_all_fail((add(1), add(2))[RANK == 0].wait())

    def test_callbacks_cannot_swap_though_the_program_ends_one_future_and_a_thread_the_other(self):
        def callback(done):
            if threading.current_thread() is not threading.main_thread():
                has_started.set(), has_issued.wait()
            return start(done.value(), doomed)

        doomed, has_started, has_issued = dist.new_group(), threading.Event(), threading.Event()
        causes, own = [torch.futures.Future(), torch.futures.Future()], int(RANK == 0)
        futures = [cause.then(callback) for cause in causes]
        threading.Thread(target=causes[1 - own].set_result, args=[1 - own]).start()
        has_started.wait()
        causes[own].set_result(own)
        has_issued.set()
        self.assert_all_fail(*(future.wait() for future in futures))

    def test_a_spare_callback_that_fails_is_not_taken_for_a_later_one_that_fails_on_the_others(self):
        def add(value, fails):
            return cause.then(lambda _: 1 / 0 if fails else start(value, doomed))

        doomed = dist.new_group()
        cause = start(0, doomed)
        if RANK == 0:
            add(None, fails=True)
        cause = start(0, doomed)
        self.assert_all_fail((add(1, fails=RANK != 0), add(2, fails=False))[RANK != 0].wait())

    def test_callbacks_that_threads_start_cannot_swap_though_one_rank_has_one_more_of_their_function(self):
        def add(value):
            cause = torch.futures.Future()
            return cause, cause.then(lambda _: value and start(value, doomed))

        doomed = dist.new_group()
        spare = [add(None)] if RANK == 0 else []
        added = add(1), add(2)
        for cause, _ in *spare, added[RANK != 0]:
            thread = threading.Thread(target=cause.set_result, args=[None])
            thread.start(), thread.join()
        self.assert_all_fail(added[RANK != 0][1].wait())

    def test_nor_if_that_one_has_not_run(self):
        def add(value):
            cause = torch.futures.Future()
            return cause, cause.then(lambda _: value and start(value, doomed))

        doomed = dist.new_group()
        added = [add(value) for value in ((None, 1, 2) if RANK == 0 else (1, 2, None))]
        threading.Thread(target=added[1][0].set_result, args=[None]).start()
        self.assert_all_fail(added[1][1].wait())

    def test_callbacks_that_issue_nothing_do_not_count_though_they_are_of_the_same_function(self):
        group, cause = dist.new_group(), torch.futures.Future()
        cause.set_result(None)
        for value in [None] * RANK + [1]:
            last = cause.then(lambda _: value and total(value, group))
        self.assertEqual(last.wait(), SIZE)

    def test_the_program_may_end_its_own_futures_in_any_order(self):
        causes = [torch.futures.Future() for _ in range(4)]
        futures = [cause.then(lambda done: start(done.value()).then(lambda last: last.value()[0].item()))
                   for cause in causes]
        for value in 2, 3, 0, 1:
            time.sleep(0.01 if RANK == 0 else 0)
            causes[value].set_result(value)
        self.assertEqual([future.wait().wait() for future in futures], [value * SIZE for value in range(4)])

    def test_a_logger_that_fails_on_one_rank_harms_nothing(self):
        group = dist.new_group()
        for value in range(5):
            future = start(0, group)
            if RANK == 0:
                future.then(lambda _: 1 / RANK)
            self.assertEqual(future.then(lambda _: total(value, group)).wait() + total(1), (value + 1) * SIZE)

    def test_partial_functions_are_told_apart(self):
        doomed, causes = dist.new_group(), [torch.futures.Future(), torch.futures.Future()]
        if RANK == 0:
            causes[0].then(functools.partial(id))
        futures = [cause.then(functools.partial(lambda value, _: start(value, doomed), value))
                   for value, cause in enumerate(causes)]
        for cause in causes if RANK == 0 else causes[::-1]:
            cause.set_result(None)
        self.assert_all_fail(*(future.wait() for future in futures))

    def test_once_it_has_issued_its_collectives_a_callback_may_fail_on_one_rank(self):
        group, totals = dist.new_group(), []
        for value in range(3):
            start(0, group).then(lambda _, value=value: totals.append(total(value, group)) or 1 / RANK)
        total(0, group)
        self.assertEqual(totals, [0, SIZE, 2 * SIZE])

    def test_a_callback_of_an_ended_future_still_sees_the_collectives_before_its_line(self):
        first, own = start(0), torch.ones(1)
        first.wait()
        if RANK == 0:  # So that the others' sum cannot have ended at that line.
            dist.recv(torch.ones(1), 1), dist.recv(torch.ones(1), 2)
        dist.all_reduce(own, async_op=True)
        seen = first.then(lambda _: own.item())
        if RANK != 0:
            dist.send(torch.ones(1), 0)
        self.assertEqual(seen.wait(), SIZE)

    def test_a_collective_reads_what_the_callback_before_it_wrote_even_through_a_copy(self):
        def scatter(own):
            dist.reduce_scatter(own[:1], list(own))

        def gather(own):
            dist.all_gather([own, *(own.clone() for _ in RANKS[1:])], own)

        for own, call, factor in [(torch.ones(4)[::2], dist.all_reduce, SIZE),
                                  (torch.ones(2, dtype=torch.int8), dist.all_reduce, SIZE),
                                  (torch.ones(2).to_sparse(), dist.all_reduce, SIZE),
                                  (torch.ones(SIZE), scatter, SIZE), (torch.ones(20_000), gather, 1)]:
            if RANK == 1:
                time.sleep(0.05)
            start(0).then(lambda _: own.mul_(10))
            call(own)
            self.assertEqual(own.to_dense()[0], 10 * factor)


class CorrectPrograms(unittest.TestCase):
    def when_ended(self, group):
        cause = torch.futures.Future()
        return cause, cause.then(lambda done: total(done.value(), group))

    def end_on_a_thread(self, cause, future):
        threading.Thread(target=cause.set_result, args=[1]).start()
        self.assertEqual(future.wait(), SIZE)

    def test_all_ranks_may_drop_a_future_that_has_a_callback(self):
        group = dist.new_group()
        self.when_ended(group)
        self.end_on_a_thread(*self.when_ended(group))

    def test_a_thread_may_pass_a_callback_that_was_added_before_an_earlier_collective(self):
        group = dist.new_group()
        earlier = self.when_ended(group)
        dist.barrier(group)
        for each in self.when_ended(group), earlier:
            self.end_on_a_thread(*each)

    def test_it_does_not_matter_when_or_on_which_thread_a_future_ends(self):
        cause = torch.futures.Future()
        if RANK == 0:
            cause.set_result(1)
        future = cause.then(lambda done: total(done.value()))
        if RANK == 1:
            cause.set_result(1)
        if RANK == 2:
            self.end_on_a_thread(cause, future)
        self.assertEqual(future.wait(), SIZE)

    def test_a_callback_may_fail_on_all_ranks_before_or_after_its_collectives(self):
        def step(fails):
            def callback(_):
                assert fails != "before"
                result = start(0, group).then(lambda _: total(1, group)).wait()
                assert fails != "after"
                return result

            return start(0, group).then(callback).wait()

        for fails in "before", "after":
            group = dist.new_group()
            self.assertRaisesRegex(RuntimeError, "AssertionError", step, fails)
            self.assertEqual(step(None), SIZE)

    def test_ranks_may_go_on_from_different_lines_after_a_logger_has_failed(self):
        def fail():
            if RANK == 0:
                self.assertRaises(RuntimeError, ended.then(lambda _: 1 / RANK).wait)

        group = dist.new_group()
        ended = start(0, group)
        model = DistributedDataParallel(torch.nn.Linear(2, 2), process_group=group)
        optimizer = ZeroRedundancyOptimizer(model.parameters(), torch.optim.Adam, group)
        with model.join():
            for _ in range(1 + RANK):
                model(torch.ones(2)).sum().backward()
                fail()
        fail()
        optimizer.consolidate_state_dict(0)

    def test_a_nested_callback_of_another_group_may_use_the_group_of_the_one_that_waits_for_it(self):
        def callback(_):
            def back(_):
                return early.wait()[0].item() + start(1, one).then(lambda _: total(2, one)).wait()

            early = start(1, one)
            return behind_rank_0(other, back).wait()

        def behind_rank_0(group, callback):  # So that the others' callbacks cannot run within their lines.
            if RANK == 0:
                dist.recv(torch.ones(1), 1), dist.recv(torch.ones(1), 2)
            future = start(0, group).then(callback)
            if RANK != 0:
                dist.send(torch.ones(1), 0)
            return future

        one, other = (dist.new_group(timeout=timedelta(seconds=20)) for _ in range(2))
        future = behind_rank_0(one, callback)
        self.assertEqual((total(5, one), future.wait()), (5 * SIZE, 3 * SIZE))

    def test_a_logger_in_a_third_group_does_not_stop_a_callback_for_good(self):
        one, other, third = (dist.new_group(timeout=timedelta(seconds=20)) for _ in range(3))
        if RANK == 0:
            start(0, third).then(lambda _: None)
        self.assertEqual(start(0, one).then(lambda _: total(1, other)).wait(), SIZE)
        if RANK != 0:
            start(0, third)
        dist.barrier(third)


if __name__ == "__main__":
    unittest.main(failfast=True)
