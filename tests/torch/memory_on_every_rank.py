"""Two ranks run this. Which memory a call uses, and when it reads and writes that."""

import itertools
import threading
import time
import unittest
from unittest import mock

import latecomer
import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional
from every_rank import RANK, Test, in_turn, start


def behind(callback, action, group=None):
    """On rank 0, the callback runs only after the action, whose collectives are thus held. Rank 1's is idle."""
    def start_both():
        future = start(group).get_future().then(lambda _: RANK or callback())
        if RANK == 1:
            future.wait()
        return action()

    return in_turn(start_both)


def nothing():
    pass


class Inputs(Test):
    def test_that_of_a_reduce_scatter_may_be_written_behind_a_callback_too(self):
        def scatter_and_clear(call, own, total):
            work = call(total, own, async_op=True)
            own.zero_()
            return work

        for call in dist.reduce_scatter_single, lambda total, own, **how: dist.reduce_scatter(total, list(own), **how):
            own, total = torch.ones(2, 1), torch.zeros(1)
            behind(nothing, lambda call=call, own=own, total=total: scatter_and_clear(call, own, total)).wait()
            self.assertEqual(total.item(), 2)

    def test_or_freed(self):
        def scatter_and_free():
            work = dist.reduce_scatter_single(total, own, async_op=True)
            own.untyped_storage().resize_(0)
            return work

        own, total = torch.ones(2), torch.zeros(1)
        behind(nothing, scatter_and_free).wait()
        self.assertEqual(total.item(), 2)

    FUNCTIONAL = (lambda own: functional.all_gather_single(own, 0, dist.group.WORLD),
                  lambda own: functional.all_gather_into_tensor_coalesced([own], dist.group.WORLD)[0],
                  lambda own: functional.all_to_all_single(own, None, None, dist.group.WORLD),
                  lambda own: functional.reduce_scatter_single(own, "max", 0, dist.group.WORLD),
                  lambda own: functional.all_reduce(own, "max", dist.group.WORLD))

    def test_a_functional_collective_reads_its_own_at_its_line(self):
        for call, is_held in itertools.product(self.FUNCTIONAL, (False, True)):
            def steps(call=call):
                own = torch.empty(2)
                return [call(own.fill_(step)) for step in range(40)]

            results = behind(nothing, steps) if is_held else in_turn(steps)
            self.assertEqual([set(each.tolist()) for each in results], [{step} for step in range(40)])

    def test_also_if_it_is_called_from_cpp(self):
        scripted = torch.jit.CompilationUnit(f"""
def gather(own):
    return torch.ops._c10d_functional.all_gather_into_tensor(own, 2, "{dist.group.WORLD.group_name}")
""")
        own = torch.empty(2)
        results = behind(nothing, lambda: [scripted.gather(own.fill_(step)) for step in range(40)])
        self.assertEqual([set(functional.wait_tensor(each).tolist()) for each in results], [{step} for step in range(40)])

    def test_or_once_an_open_collective_of_any_group_has_written_it(self):
        calls = (*self.FUNCTIONAL, lambda own: functional.broadcast(own, 0, dist.group.WORLD),
                 lambda own: functional.all_gather_single(own.t(), 0, dist.group.WORLD),
                 lambda own: functional.reduce_scatter_single(own, "max", 1, dist.group.WORLD))
        for call, group in itertools.product(calls, (None, dist.new_group())):
            for _ in range(5):
                time.sleep(0.002 * RANK)
                dist.all_reduce(own := torch.ones(2, 50_000), group=group, async_op=True)
                self.assertTrue((call(own) == 2).all())


class Views(Test):
    CHANGES = (torch.Tensor.t_, lambda view: setattr(view, "data", torch.zeros(2, 2)),
               lambda view: view.set_(torch.zeros(2, 2)))

    def check(self, call, expected):
        """`call` returns a handle, and the tensor that gets the result. Its view is changed after it."""
        def call_and_change(memory, change):
            started = call(view := memory.t(), memory)
            change(view)
            return started

        for change in self.CHANGES:
            memory = torch.tensor([[1.0, 2], [3, 4]])
            work, result = behind(nothing, lambda memory=memory, change=change: call_and_change(memory, change))
            work.wait()
            self.assertEqual(result.tolist(), expected)

    def test_a_held_sum_keeps_the_view_of_its_call(self):
        self.check(lambda view, memory: (dist.all_reduce(view, async_op=True), memory), [[2, 4], [6, 8]])

    def test_so_does_the_copy_of_an_input_into_its_own_block(self):
        def gather(view, _memory):
            whole = torch.zeros(8 + 20_000)
            if RANK == 1:
                return dist.all_gather([whole[:4], whole[4:]], torch.zeros(20_004), async_op=True), whole[:4]
            return dist.all_gather([whole[:4], whole[4:]], view, async_op=True), whole[:4]

        self.check(gather, [1, 3, 2, 4])

    def test_and_a_broadcast_to_several_tensors(self):
        def broadcast(view, _memory):
            return dist.group.WORLD.broadcast([view, other := torch.zeros(2, 2)]), other

        self.check(broadcast, [[1, 3], [2, 4]])

    def test_a_sparse_sum_has_replaced_its_tensors_parts_when_its_call_returns(self):
        for _ in range(20):
            own = torch.tensor([[0, 1.0 + RANK], [0, 0]]).to_sparse()
            work = dist.all_reduce(own, async_op=True)
            was_completed = work.is_completed()
            own.t_(), work.wait()
            self.assertEqual((was_completed, own.to_dense().tolist()), (True, [[0, 0], [3, 0]]))

    def test_and_looks_at_them_only_after_earlier_callbacks(self):
        def view(tensor, plain=torch.view_as_real):
            seen.append(tensor._nnz())
            return plain(tensor)

        own, seen = torch.tensor([1j, 0]).to_sparse(), []
        behind(lambda: (time.sleep(0.1), own.add_(torch.tensor([0, 1j]).to_sparse())), nothing)
        with mock.patch("torch.view_as_real", view):
            dist.all_reduce(own)
        self.assertEqual((seen, own.to_dense().tolist()), ([2 - RANK], [2j, 1j]))


class Replacements(Test):
    CALLS = (lambda own, **how: dist.all_reduce(own, **how),
             lambda own, **how: dist.all_gather_single(own.new_zeros(4), own, **how),
             lambda own, **how: dist.all_gather_single(own, own.new_zeros(1), **how),
             lambda own, **how: dist.all_to_all_single(own.new_zeros(2), own, **how),
             lambda own, **how: dist.all_to_all_single(own, own.new_zeros(2), **how),
             lambda own, **how: dist.reduce_scatter_single(own, own.new_zeros(4), **how))

    def assert_refused(self, text, callback, call, own):
        group = dist.new_group(pg_options={"point_to_point": False})
        work = behind(callback, lambda: call(own, group=group, async_op=True), group)
        self.assertRaisesRegex(latecomer.Error, "" if RANK else text, work.wait)
        dist.destroy_process_group(group)

    def test_a_call_is_refused_if_an_earlier_callback_gives_its_tensor_other_data(self):
        for call, dtype in itertools.product(self.CALLS, (torch.float32, torch.int16)):
            own = torch.zeros(2, dtype=dtype)
            self.assert_refused("replaced", lambda own=own: setattr(own, "data", own + 1), call, own)

    def test_also_a_complex_one_or_another_part_of_its_storage(self):
        for dtype in torch.float32, torch.complex64:
            whole, own = torch.zeros(4, dtype=dtype), torch.zeros(2, dtype=dtype)
            own.data = whole[:2]
            self.assert_refused("replaced", lambda own=own, whole=whole: setattr(own, "data", whole[2:]), self.CALLS[0], own)

    def test_or_other_strides(self):
        for change in torch.Tensor.t_, lambda own: setattr(own, "data", own.t()):
            own = torch.zeros(2, 2)
            self.assert_refused("strides", lambda own=own, change=change: change(own), self.CALLS[0], own)

    def test_or_frees_a_tensor_that_goes_through_a_copy(self):
        for call in self.CALLS:
            own = torch.empty_strided([2], [2])
            self.assert_refused("resized", lambda own=own: own.untyped_storage().resize_(0), call, own)

    def test_but_a_callback_may_write_it(self):
        for step in 1, 2:
            own = torch.empty_strided([2], [step]).fill_(1)
            behind(lambda own=own: own.fill_(10), lambda own=own: dist.all_reduce(own, async_op=True)).wait()
            self.assertEqual(own.tolist(), [11, 11])

    def test_or_replace_its_data_before_the_call(self):
        def replace():
            own.data = torch.ones(1)
            has_replaced.set()
            has_called.wait()

        own, has_replaced, has_called = torch.zeros(1), threading.Event(), threading.Event()
        behind(replace, nothing)
        if RANK == 0:
            has_replaced.wait()
        work = dist.all_reduce(own, async_op=True)
        has_called.set(), work.wait()
        self.assertEqual(own.item(), 1)


class Messages(Test):
    def test_a_later_receive_into_one_tensor_is_not_undone_by_an_earlier_one(self):
        for source, tag, count in itertools.product((1, None), (0, 1), (1, 3)):
            if RANK == 1:
                for step in range(count):
                    dist.send(torch.full([2], step + 1), 0, tag=tag)
                dist.send(torch.full([1], 10), 0)
                continue
            latest = torch.zeros(2, dtype=torch.int64)
            earlier = [dist.irecv(latest, source, tag=tag) for _ in range(count)]
            dist.recv(latest[:1], source)
            self.assertEqual(latest.tolist(), [10, count])
            for work in earlier:
                work.wait()
            self.assertEqual(latest.tolist(), [10, count])

    def test_a_collective_fills_the_receives_of_earlier_sends_as_with_gloo(self):
        collectives = dist.barrier, lambda: start().get_future().wait()
        for source, collective, length, value in itertools.product((1, None), collectives, (1, 300_000), range(1, 11)):
            own, never = torch.full([length], RANK * value), torch.zeros(1)
            works = [] if RANK else [dist.irecv(never, 1, tag=1), dist.irecv(own, source)]
            RANK and dist.send(own, 0)
            collective()
            self.assertEqual((own[0], own[-1], never), (value, value, 0))
            dist.barrier(), RANK and dist.send(never, 0, tag=1)
            for work in works:
                work.wait()


if __name__ == "__main__":
    unittest.main(failfast=True, warnings="ignore")
