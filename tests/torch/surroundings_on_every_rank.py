"""Two ranks run this. What a program does around a collective changes neither its result nor anything else."""

import gc
import itertools
import signal
import time
import unittest
from datetime import timedelta
from unittest import mock

import latecomer
import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional
from every_rank import RANK, Test, in_turn, start
from torch.distributed import distributed_c10d as c10d
from torch.distributed._shard import sharded_tensor
from torch.distributed._shard.sharding_spec import ChunkShardingSpec
from torch.multiprocessing.reductions import StorageWeakRef


class Profiler(Test):
    def test_no_record_outlives_its_call(self):
        def transfer():
            return (dist.isend if RANK else dist.irecv)(torch.ones(1), 1 - RANK)

        def start_both():
            works = start(), transfer()
            with torch.profiler.record_function("returned"):
                return works

        with torch.profiler.profile() as profile:
            for work in in_turn(start_both):
                work.wait()
        ends = {event.name: event.time_range.end for event in reversed(profile.events())}  # The first of each name.
        self.assertLessEqual(max(ends["latecomer:all_reduce"], ends.get("gloo:recv", 0)), ends["returned"])


class Callbacks(Test):
    def test_a_kept_future_of_a_callback_does_not_keep_the_collectives_tensor(self):
        own = torch.ones(1)
        storage = StorageWeakRef(own.untyped_storage())
        (kept := dist.all_reduce(own, async_op=True).get_future().then(lambda _: 7)).wait()
        del own
        dist.barrier(), gc.collect()
        self.assertEqual((kept.value(), storage.expired()), (7, True))

    def test_a_handle_is_complete_only_after_the_callbacks_of_its_future(self):
        def note_slowly(seen):
            return lambda _: (time.sleep(0.05), seen.append(1))

        def start_with_callbacks(seen):
            (work := start()).get_future().then(note_slowly(seen)).add_done_callback(note_slowly(seen))
            return work, seen

        for is_complete in (lambda work: work.wait()), (lambda work: work.is_completed()):
            work, seen = in_turn(lambda: start_with_callbacks([]))
            while not is_complete(work):
                time.sleep(0.001)
            self.assertEqual(seen, [1, 1])

    def test_that_of_a_future_which_is_known_to_have_ended_runs_within_its_line(self):
        def poll(condition):
            while not condition():
                time.sleep(0.001)

        def add_behind_an_open_collective(future):
            seen, later = [], start()
            future.then(lambda _: seen.append(1)).add_done_callback(lambda _: seen.append(2))
            return seen[:], later

        other = dist.new_group()
        for learn in (lambda work, future: work.wait(), lambda work, future: future.wait(),
                      lambda work, future: poll(work.is_completed), lambda work, future: poll(future.done),
                      lambda work, future: future.then(id).wait(), lambda work, future: dist.barrier(),
                      lambda work, future: torch.futures.collect_all([future, start(other).get_future()]).wait()):
            learn(work := start(), future := work.get_future())
            seen, later = in_turn(lambda future=future: add_behind_an_open_collective(future))
            later.wait()
            self.assertEqual(seen, [1, 2])

    def test_its_collectives_keep_their_places_behind_those_of_earlier_callbacks(self):
        def total(value, group):
            dist.all_reduce(own := torch.tensor(value), group=group)
            return own.item()

        for group in None, dist.new_group():
            (ended := start().get_future()).wait()
            earlier = in_turn(lambda group=group: start().get_future().then(lambda _: total(1, group)))
            if RANK == 1:
                earlier.wait()
            self.assertEqual((ended.then(lambda _, group=group: total(10, group)).wait(), earlier.wait()), (20, 2))

    def test_one_may_wait_for_a_callback_of_another_group_that_uses_its_own(self):
        def inner(_):
            first = dist.all_reduce(sums[0], group=one, async_op=True)
            wait(dist.all_reduce(sums[1], group=one, async_op=True)), first.wait()

        def outer(_):
            time.sleep(0.05 * (RANK == late))
            future = (work := start(other)).get_future().then(inner)
            (work if by_handle else future).wait()

        def wait(work):
            (work if by_handle else work.get_future()).wait()

        one, other = (dist.new_group(timeout=timedelta(seconds=30)) for _ in range(2))
        for by_handle, late in itertools.product((False, True), (0, 1)):
            sums = [torch.tensor(value) for value in (1, 10, 100)]
            time.sleep(0.05 * RANK)
            start(one).get_future().then(outer)
            dist.all_reduce(sums[2], group=one)
            self.assertEqual(sums, [2, 20, 200])

    def test_a_sum_behind_one_that_moves_its_storage_is_refused(self):
        def start_both():
            start(group).get_future().then(lambda _: RANK or own.untyped_storage().resize_(8000))
            return dist.all_reduce(own, group=group, async_op=True)

        own, group = torch.zeros(1000), dist.new_group()
        self.assertRaisesRegex(latecomer.Error, "" if RANK else "resized", in_turn(start_both).wait)

    def test_none_runs_within_a_later_call_of_the_program(self):
        other, seen = dist.new_group(), set()
        for step in range(300):
            time.sleep(0.002 * (RANK == step % 2))
            both = torch.futures.collect_all([start(other).get_future(), start().get_future()])
            mode = both.then(lambda _: torch.is_autocast_enabled("cpu"))
            with torch.autocast("cpu"):
                dist.barrier()
            seen.add(mode.wait())
        self.assertEqual(seen, {False})


class Results(Test):
    def test_a_product_keeps_denormals_on_threads_that_flush_them(self):
        for length, count in (1, 1), (100_000, 1), (100_000, 2):
            own = [torch.full([length], value) for value in (1e-20, 1.0)[:count]]
            expected = own[0] * own[0]
            torch.set_flush_denormal(True), torch.set_num_threads(2)
            dist.group.WORLD.allreduce(own, self.blocking(dist.ReduceOp.PRODUCT))
            torch.set_flush_denormal(False), torch.set_num_threads(1)
            self.assert_same(own[0], expected)

    def blocking(self, op):
        options = dist.AllreduceOptions()
        options.reduceOp, options.asyncOp = op, False
        return options

    def test_a_sparse_sum_reaches_the_tensor_of_which_it_was_given_a_view(self):
        views = [(dtype, view) for dtype in (torch.float32, torch.complex64)
                 for view in (lambda x: x, lambda x: x.data, torch.detach)]
        views += [(torch.complex128, view) for view in (torch.view_as_real, lambda x: torch.view_as_real(x).detach(),
                                                        lambda x: torch.view_as_real(x.data))]
        for (dtype, view), is_inference in itertools.product(views, (False, True)):
            with torch.inference_mode(is_inference):
                unit = torch.tensor(1 + 2j if dtype.is_complex else 1, dtype=dtype)
                own = (torch.tensor([1, RANK, 0]) * unit).to_sparse()
                values = own.values()
                dist.all_reduce(view(own), async_op=True).wait()
                self.assert_same(own.to_dense(), torch.tensor([2, 1, 0]) * unit)
                self.assert_same(values, unit.expand(1 + RANK))

    def test_and_the_real_one_of_a_complex_view(self):
        for is_inference in False, True:
            with torch.inference_mode(is_inference):
                own = torch.tensor([[1.0, 2], [RANK, RANK]]).to_sparse(1)
                dist.all_reduce(torch.view_as_complex(own))
                self.assertEqual(own.to_dense().tolist(), [[2, 4], [1, 1]])

    def test_for_as_long_as_the_two_share_their_values(self):
        for is_inference in False, True:
            with torch.inference_mode(is_inference):
                view = torch.view_as_complex(own := torch.ones(1, 2).to_sparse(1))
                dist.all_reduce(view), dist.all_reduce(view)
                self.assertEqual(own.to_dense().tolist(), [[4, 4]])
                own.copy_(own * 2), dist.all_reduce(view), dist.all_reduce(view)
                self.assertEqual(own.to_dense().tolist(), [[8, 8]])

    def test_a_complex_sparse_sum_takes_what_earlier_turns_leave(self):
        def one_at(index):
            return (torch.arange(3) == index).to(torch.complex128).to_sparse()

        def add_and_sum(own):
            start().get_future().then(lambda _: (time.sleep(0.1), own.add_(one_at(2))))
            return own

        for is_inference in False, True:
            with torch.inference_mode(is_inference):
                time.sleep(0.1 * RANK)
                dist.all_reduce(own := one_at(RANK), async_op=True), dist.all_reduce(own)
                self.assertEqual(own.to_dense().tolist(), [2, 2, 0])
        dist.all_reduce(own := in_turn(lambda: add_and_sum(one_at(RANK))))
        self.assertEqual(own.to_dense().tolist(), [1, 1, 2])

    def test_a_sparse_sum_reaches_a_tensor_whose_parts_the_program_holds(self):
        for part in torch.Tensor._values, torch.Tensor._indices:
            with torch.inference_mode():
                _held = part(own := torch.tensor([RANK, 1 - RANK]).to_sparse())
                dist.all_reduce(own.detach())
                self.assertEqual(own.to_dense().tolist(), [1, 1])

    def test_a_message_that_is_wider_or_longer_than_its_tensor_is_an_error(self):
        for sent in torch.ones(4, dtype=torch.float64), torch.ones(4, dtype=torch.complex128), torch.ones(5):
            if RANK:
                dist.send(sent, 0)
            else:
                self.assertRaisesRegex(RuntimeError, "the tensor to receive", dist.recv, torch.ones(4), 1)

    def test_a_receive_from_any_rank_ignores_the_exits_of_an_earlier_run(self):
        with mock.patch("latecomer.torch._leaving._exits", "latecomer/of-an-earlier-run"):
            latecomer.torch._leaving.announce()
            own = torch.tensor(RANK)
            (time.sleep(1.5), dist.send(own, 0)) if RANK else dist.recv(own)
        self.assertEqual(own, 1)

    def test_types_of_under_a_byte_are_moved(self):
        for dtype in torch.int4, torch.uint1:
            rows = torch.full([3, 2], RANK, dtype=torch.uint8)
            dist.all_gather(list(rows.T.view(dtype)), rows[:, 0].view(dtype))
            self.assertEqual(rows.tolist(), [[0, 1]] * 3)
            dist.send(rows[:2, 1].view(dtype), 0) if RANK else dist.recv(rows[:, 0].view(dtype), 1)
            self.assertEqual(rows[:, 0].tolist(), [1 - RANK, 1 - RANK, 0])

    def test_a_rank_without_a_shard_has_its_sharded_tensor_on_the_cpu(self):
        whole = sharded_tensor.ones(ChunkShardingSpec(0, ["rank:0/cpu"]), 2, 2)
        self.assertEqual((whole.device.type, whole.to(torch.float64).dtype), ("cpu", torch.float64))

    def test_a_sparse_tensor_needs_no_dimension(self):
        for values in (0.0, 0.0), (0.0, 2.0), (1.0, 2.0):
            dist.all_reduce(own := torch.tensor(values[RANK]).to_sparse())
            self.assertEqual(own.to_dense().item(), sum(values))

    def test_a_signals_handler_is_not_in_inference_mode_during_a_sparse_sum(self):
        modes = []
        signal.signal(signal.SIGALRM, lambda *_: modes.append(torch.is_inference_mode_enabled()))
        signal.setitimer(signal.ITIMER_REAL, 0.05)
        time.sleep(0.4 * RANK)
        dist.all_reduce(torch.ones(2).to_sparse())
        while not modes:
            time.sleep(0.01)
        self.assertEqual(modes, [False])

    def test_one_that_raises_during_a_receive_loses_no_message(self):
        def interrupt(*_):
            raise KeyboardInterrupt

        def receive():
            signal.setitimer(signal.ITIMER_REAL, 0.1)
            work.wait(), time.sleep(10)

        own = torch.tensor(RANK)
        if RANK:
            dist.barrier(), time.sleep(0.5), dist.send(own, 0)
        else:
            signal.signal(signal.SIGALRM, interrupt)
            work = dist.irecv(own, 1)
            dist.barrier(), self.assertRaises(KeyboardInterrupt, receive)
            work.wait(timedelta(seconds=30))
        self.assertEqual(own, 1)

    def test_a_copy_into_an_output_does_not_break_the_backward_pass(self):
        for call in dist.all_reduce, lambda own: dist.recv(own, 0) if RANK else dist.send(own, 1):
            weight, inputs = torch.ones(2, requires_grad=True), torch.ones(2, 2)
            loss = weight @ inputs[:, 0]
            call(inputs[:, 1])
            loss.backward()
            self.assert_same(weight.grad, torch.ones(2))

    def test_a_call_writes_the_memory_that_its_tensor_had(self):
        def start_and_replace(call, own):
            work, own.data = call(own), other
            return work, [torch.zeros(own.numel()) for _ in range(100)]

        other = torch.zeros(1000)
        for call, step in itertools.product((lambda own: dist.all_reduce(own, async_op=True),
                                             lambda own: (dist.isend if RANK else dist.irecv)(own, 1 - RANK)), (1, 2)):
            own = torch.empty_strided([1000], [step]).fill_(1)
            work, newer = in_turn(lambda call=call, own=own: start_and_replace(call, own))
            work.wait()
            self.assertFalse(any(each.any() for each in (other, *newer)))

    def test_the_input_of_a_reduce_scatter_may_be_written_once_the_call_has_returned(self):
        def scatter(step):
            if step == 30:
                start().get_future().then(id)
            return functional.reduce_scatter_single(own.fill_(step), "sum", 0, dist.group.WORLD)

        own = torch.empty(2)
        sums = in_turn(lambda: list(map(scatter, range(40))))
        self.assertEqual([each.item() for each in sums], list(range(0, 80, 2)))

    def test_a_receive_has_arrived_once_a_later_one_of_its_rank_and_tag_has(self):
        rows = torch.full([3, 1], RANK)
        works = [(dist.isend if RANK else dist.irecv)(row, 1 - RANK) for row in rows]
        for work in works if RANK else works[-1:]:
            work.wait()
        self.assertEqual(rows.tolist(), [[1]] * 3)

    def test_or_any_later_message_of_its_sender(self):
        for source in 1, None:
            own = torch.full([1000], RANK)
            work = dist.send(own, 0, tag=1) if RANK else dist.irecv(own, source, tag=1)
            (dist.send if RANK else dist.recv)(torch.ones(1), 1 - RANK, tag=2)
            total = own.sum().item()
            RANK or work.wait()
            self.assertEqual(total, 1000)

    def test_a_completed_work_has_its_value(self):
        for _ in range(2000):
            future = (work := start()).get_future()
            while not work.is_completed():
                time.sleep(0)
            self.assertTrue(future.done())


class Chains(Test):
    """Calls on the memory of open ones give the result of the order of issue, though some go through copies."""

    LAYOUTS = ((torch.float32, 1), (torch.float32, 2), (torch.int16, 1))
    CALLS = (lambda x, y, **how: dist.broadcast(x, 1, **how),
             lambda x, y, **how: dist.all_reduce(x, **how),
             lambda x, y, **how: dist.all_reduce(x, dist.ReduceOp.PRODUCT, **how),
             lambda x, y, **how: dist.all_gather([x[:1], x[1:]], y[:1], **how),
             lambda x, y, **how: dist.all_gather_single(y, x[1:], **how),
             lambda x, y, **how: dist.all_to_all_single(y, x, **how))

    def tensors(self, dtype, step):
        return [torch.empty_strided([2], [step], dtype=dtype).copy_(torch.tensor([1, 2]) + RANK + first) for first in (0, 4)]

    def test_any_two_calls_and_a_third(self):
        def chain(calls, tensors, is_behind_a_callback):
            if is_behind_a_callback:
                start().get_future().then(id)
            return [call(*tensors, async_op=True) for call in calls]

        for layout, *calls, is_behind in itertools.product(self.LAYOUTS, self.CALLS, self.CALLS, (False, True)):
            calls.append(calls[0])
            expected, actual = self.tensors(*layout), self.tensors(*layout)
            for call in calls:
                call(*expected)
            in_turn(lambda calls=calls, actual=actual, is_behind=is_behind: chain(calls, actual, is_behind))[-1].wait()
            self.assert_same(actual, expected)

    def test_also_from_a_callback_that_another_groups_waits_for(self):
        def inner(_):
            dist.broadcast(own, 1, one, async_op=True), dist.all_reduce(own, group=one)

        def outer(_):
            future = start(other).get_future().then(inner)
            time.sleep(0.3), future.wait()

        one, other = (dist.new_group(timeout=timedelta(seconds=30)) for _ in range(2))
        own = torch.empty_strided([2], [2]).fill_(RANK + 1)
        in_turn(lambda: start(one).get_future().then(outer)).wait()
        self.assertEqual(own.tolist(), [4, 4])

    def test_a_reduce_scatter_takes_an_open_calls_output_and_then_leaves_its_input_to_the_program(self):
        own, other, totals = torch.ones(2, dtype=torch.int16), torch.ones(2), torch.zeros(1)
        time.sleep(0.1 * RANK)
        dist.all_reduce(own, async_op=True)
        dist.reduce_scatter_single(total := own.new_zeros(1), own, async_op=True)
        dist.all_reduce(own, async_op=True), dist.all_reduce(own, async_op=True)
        work = dist.reduce_scatter_single(totals, other, async_op=True)
        other.zero_(), work.wait()
        self.assertEqual((total.item(), totals.item()), (4, 2))

    def test_it_blocks_for_no_call_that_leaves_its_input_alone(self):
        def start_all(whole, total):
            for part in whole[..., 0], whole[..., 1:3], whole[..., 2]:
                dist.all_reduce(part, async_op=True)
            work = dist.reduce_scatter_single(total, whole[..., 3], async_op=True)
            whole[..., 3] = 0
            return work

        for shape in [2], [2, 3], [2, 3, 2]:
            whole, total = torch.ones(*shape, 4), torch.zeros(1, *shape[1:])
            in_turn(lambda whole=whole, total=total: start_all(whole, total)).wait()
            self.assert_same(whole, torch.tensor([2.0, 2, 4, 0]).expand_as(whole))
            self.assert_same(total, torch.full_like(total, 2))


class Kinds(Test):
    def test_calls_that_only_begin_alike_are_a_mismatch_on_both_ranks(self):
        def one(dtype=torch.float32):
            return torch.ones(20_000, dtype=dtype)

        def two():
            return [one(), one()]

        def coalesced(*dtypes):
            return lambda group: group.allreduce_coalesced(list(map(one, dtypes))).wait()

        for calls in [(lambda g: dist.all_reduce(one(), group=g), coalesced(torch.float32, torch.float32)),
                      (lambda g: dist.reduce(one(), 0, group=g), lambda g: dist.reduce_scatter(one(), two(), group=g)),
                      (lambda g: dist.broadcast(one(), 0, g), lambda g: dist.all_gather(two(), one(), g)),
                      (dist.barrier, lambda g: dist.all_reduce(one().to_sparse(), group=g)),
                      (lambda g: dist.gather(one(), two(), 0, g), lambda g: dist.scatter(one(), two(), 1, g)),
                      (coalesced(torch.int8, torch.int32), coalesced(torch.int32, torch.int8))]:
            self.assert_mismatch(calls[RANK])

    def assert_mismatch(self, call):
        with self.assertRaises(latecomer.Error) as caught:
            call(dist.new_group(pg_options={"point_to_point": False}))
        self.assertEqual(caught.exception.cause, "mismatch")

    def test_a_complex_tensor_does_not_match_twice_as_many_reals(self):
        for is_inference in False, True:
            with torch.inference_mode(is_inference):
                own = torch.ones(2) if RANK else torch.tensor([1j])
                self.assert_mismatch(lambda g, own=own: dist.all_reduce(own, group=g))
                self.assert_mismatch(lambda g, own=own: dist.broadcast(tensor=own, src=0, group=g))
                self.assert_mismatch(lambda g, own=own: dist.all_gather([own.clone(), own.clone()], own, g))

    def test_but_a_real_view_matches_either(self):
        for other, is_inference in itertools.product((torch.tensor([1 + 1j]), torch.ones(1, 2)), (False, True)):
            with torch.inference_mode(is_inference):
                dist.all_reduce(own := torch.view_as_real(torch.tensor([1 + 1j])) if RANK else other.clone())
                self.assertEqual(own.view(torch.float32).flatten().tolist(), [2, 2])

    def test_and_so_does_a_part_of_one(self):
        with torch.inference_mode():
            whole = torch.tensor([1j, 1 + 1j])
            dist.all_reduce(torch.view_as_real(whole)[1:] if RANK else whole[1:])
            self.assertEqual(whole.tolist(), [1j, 2 + 2j])

    def test_an_expanded_output_is_refused_before_any_rank_has_succeeded(self):
        def broadcast(group):
            if RANK:
                self.assertRaisesRegex(latecomer.ArgumentError, "expanded", dist.broadcast, own, 0, group)
            dist.broadcast(own.clone() if RANK else own, 0, group)

        own = torch.ones(1).expand(2)
        self.assert_mismatch(broadcast)


class MonitoredBarrier(Test):
    def test_it_leaves_the_programs_messages_alone(self):
        group, message = dist.new_group(), torch.full([3], RANK)
        work = None if RANK else dist.irecv(message, 1, group)
        dist.monitored_barrier(group, timedelta(minutes=1))
        dist.send(message, 0, group) if RANK else work.wait()
        self.assertEqual(message.tolist(), [1] * 3)

    def test_ours_at_a_groups_start_takes_any_timeout(self):
        group = dist.new_group(timeout=timedelta(days=365_000), pg_options={"point_to_point": True})
        dist.all_reduce(own := torch.ones(1), group=group)
        self.assertEqual(own, 2)

    def test_it_waits_for_longer_than_gloo_had_to_connect(self):
        dist.barrier()
        with mock.patch("latecomer.torch._point_to_point._TIME_TO_CONNECT", timedelta(seconds=5)):
            group = dist.new_group()
        time.sleep(5.5 * (RANK == 0))
        self.assertIsNone(dist.monitored_barrier(group))


class Module(torch.nn.Module):
    def __init__(self, call):
        super().__init__()
        self.call = call

    def forward(self, x):
        self.call(y := x * 2, constant := torch.zeros(4))
        return y + (constant + 0).sum()


class Tracers(Test):
    def test_vmap_waits_for_each_row(self):
        rows, world = torch.arange(8.0).view(4, 2) + 10 * RANK, dist.group.WORLD
        for call in (lambda x: functional.all_reduce(x, "sum", world) + 0,
                     lambda x: functional.broadcast(x.contiguous(), 1, world) + 0,
                     lambda x: functional.all_gather_single(x, 0, world) + 0,
                     lambda x: functional.reduce_scatter_single(x, "sum", 0, world) + 0):
            time.sleep(0.05 * RANK)
            self.assert_same(torch.vmap(call, 1)(rows), torch.stack([call(row) for row in rows.T]))

    def test_symbolic_trace_keeps_a_collective_or_raises(self):
        for call in (lambda y, constant: dist.all_reduce(constant), lambda y, constant: dist.barrier(),
                     lambda y, constant: dist.all_gather_single(constant, y)):
            self.assertRaisesRegex(latecomer.ArgumentError, "would drop", torch.fx.symbolic_trace, Module(call))
        kept = torch.fx.symbolic_trace(Module(lambda y, constant: dist.broadcast(y, 1)))
        self.assertEqual(kept(torch.tensor([RANK])).tolist(), [2])

    def test_a_strict_export_does_not_take_data_for_a_constant(self):
        def export(call):
            return torch.export.export(Module(call), (torch.ones(1),), strict=True).module()

        for call in lambda y, _: dist.all_reduce(y.data), lambda y, _: dist.all_reduce(y.data.view(-1)):
            self.assertRaisesRegex(latecomer.ArgumentError, "x.data", export, call)
        self.assertEqual(export(lambda y, _: dist.all_reduce(y.detach()))(torch.ones(1)).tolist(), [4])


class OtherBackEnds(Test):
    def test_a_second_world_can_be_made_with_keywords(self):
        for backend in "gloo", "latecomer":
            group, _ = c10d._new_process_group_helper(2, 1 - RANK, [], backend, c10d._get_default_store(),
                                                      group_name=backend, timeout=timedelta(minutes=1))
            c10d._world.pg_group_ranks[group] = {0: 1, 1: 0}
            dist.broadcast(own := torch.tensor(RANK), group=group, group_src=0)
            self.assertEqual(own, 1)

    def test_one_may_be_a_subclass_of_process_group(self):
        class Own(dist.ProcessGroup):
            def getBackendName(self):
                return "own"

        dist.Backend.register_backend("own", lambda _store, rank, size, _timeout: Own(rank, size), devices=["cpu"])
        self.assertEqual(dist.new_group(backend="own").rank(), RANK)

    def test_coalescing_compiles_into_one_graph(self):
        def total(x):
            with dist._coalescing_manager():
                dist.all_reduce(y := x * 2)
            return y

        self.assertEqual(torch.compile(total, backend="aot_eager", fullgraph=True)(torch.ones(1)).tolist(), [4])


if __name__ == "__main__":
    unittest.main(failfast=True, warnings="ignore")
