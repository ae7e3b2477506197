"""Callbacks that could pass for others, or see other data by timing. All ranks of a job of three run it."""

import functools
import itertools
import threading
import time
import unittest

import latecomer.torch
import torch
import torch.distributed as dist
from order_on_every_rank import RANK, RANKS, SIZE, start, total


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

    def test_one_that_still_runs_on_another_thread_on_one_rank_does_not_count_as_skipped(self):
        group, has_started, has_summed = dist.new_group(), threading.Event(), threading.Event()
        causes = torch.futures.Future(), torch.futures.Future()
        start(0).then(lambda _: 1 / RANK)
        dist.barrier()
        steps = lambda: has_started.set() or RANK or has_summed.wait(), lambda: total(1, group)
        futures = [cause.then(lambda _, step=step: step()) for cause, step in zip(causes, steps)]
        threading.Thread(target=causes[0].set_result, args=[None]).start()
        (has_started if RANK == 0 else futures[0]).wait()
        causes[1].set_result(None)
        has_summed.set()
        self.assertEqual(torch.futures.wait_all(futures)[1], SIZE)

    def test_a_callback_of_a_future_that_has_ended_unseen_still_sees_the_collectives_before_its_line(self):
        first, own = start(0), torch.ones(1)
        while not latecomer.torch._futures._plain_done(first):
            time.sleep(0.001)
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


if __name__ == "__main__":
    unittest.main(failfast=True)
