"""Two ranks run this. Every collective's plain, blocking result is the reference for its other forms."""

import gc
import time
import unittest
from datetime import timedelta

import latecomer.torch
import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional
from torch._export.verifier import SpecViolationError
from torch._subclasses import FakeTensorMode
from torch._subclasses.fake_tensor import UnsupportedOperatorException
from torch.fx.experimental.proxy_tensor import make_fx
from torch.fx.passes.fake_tensor_prop import FakeTensorProp

dist.init_process_group("latecomer", timeout=timedelta(seconds=120))
RANK = dist.get_rank()


def transfer(x, y, async_op):
    if RANK == 1:
        return dist.send(x, 0)
    return dist.irecv(y, 1) if async_op else dist.recv(y, 1)


# Each reads x or y, and writes y on rank 0 at least.
CALLS = {
    "all_reduce": lambda x, y, **how: dist.all_reduce(y, **how),
    "maximum_of_a_column": lambda x, y, **how: dist.all_reduce(y[::2], dist.ReduceOp.MAX, **how),
    "all_reduce_coalesced": lambda x, y, **how: dist.all_reduce_coalesced([x, y], **how),
    "reduce": lambda x, y, **how: dist.reduce(y, 0, **how),
    "broadcast": lambda x, y, **how: dist.broadcast(y, 1, **how),
    "all_gather": lambda x, y, **how: dist.all_gather([y[:2], y[2:]], x[:2], **how),
    "all_gather_single": lambda x, y, **how: dist.all_gather_single(y, x[:2], **how),
    "reduce_scatter": lambda x, y, **how: dist.reduce_scatter(y[:2], [x[:2], x[2:]], **how),
    "reduce_scatter_single": lambda x, y, **how: dist.reduce_scatter_single(y[:2], x, **how),
    "gather": lambda x, y, **how: dist.gather(x[:2], None if RANK else [y[:2], y[2:]], 0, **how),
    "scatter": lambda x, y, **how: dist.scatter(y[:2], [x[:2], x[2:]] if RANK else None, 1, **how),
    "all_to_all": lambda x, y, **how: dist.all_to_all([y[:2], y[2:]], [x[:2], x[2:]], **how),
    "all_to_all_single": lambda x, y, **how: dist.all_to_all_single(y, x, **how),
    "transfer": transfer,
}
KEPT_BY_MAKE_FX = set(CALLS) - {"all_reduce_coalesced", "transfer"}
KEPT_BY_EXPORT = {"all_reduce", "maximum_of_a_column", "all_gather", "all_gather_single", "reduce_scatter",
                  "reduce_scatter_single", "all_to_all_single"}
# The class and text of each tracer's refusals. All but the first are PyTorch's own.
REFUSALS_OF_MAKE_FX = {latecomer.ArgumentError: "outside the traced function",
                       UnsupportedOperatorException: "c10d.allreduce_coalesced_"}
REFUSALS_OF_JIT = {RuntimeError: "ProcessGroup .* not part of the active trace|unsupported input list type"}
REFUSALS_OF_EXPORT = {**REFUSALS_OF_MAKE_FX, SpecViolationError: "invalid val field .*ScriptObject",
                      AttributeError: "ProcessGroup .* '__obj_flatten__'"}
REFUSALS_OF_ASYNC_EXPORT = {**REFUSALS_OF_EXPORT, AssertionError: "Can't remap async version",
                            ValueError: "both 'src' and 'group_src'"}


def data():
    return torch.arange(4.0) + 10 * RANK


class Model(torch.nn.Module):
    def __init__(self, call, is_async=False):
        super().__init__()
        self.call, self.is_async = call, is_async

    def forward(self, x):
        y = x * 2
        work = self.call(x + 1, y, async_op=self.is_async)
        if self.is_async and work:
            work.wait()
        return y + 0


class WaitTensor(unittest.TestCase):
    def start_early(self, call):
        """Rank 0 gets here while its output cannot be ready."""
        dist.barrier()
        time.sleep(0.05 * RANK)
        y = data() * 2
        with functional.allow_inflight_collective_as_graph_input_ctx():
            return y, call(data() + 1, y, async_op=True)

    def tearDown(self):
        self.assertEqual(torch._C._distributed_c10d._get_work_registry_size(), 0)

    def test_it_waits_for_every_call_though_the_handle_is_gone(self):
        def finish(y):
            return functional.wait_tensor(y) + 0

        compiled = torch.compile(finish, fullgraph=True, backend="aot_eager")
        compiled(data())
        for name, call in CALLS.items():
            for wait in finish, compiled:
                with self.subTest(name):
                    expected = Model(call)(data())
                    y = self.start_early(call)[0]
                    gc.collect(0)
                    self.assertEqual(wait(y).tolist(), expected.tolist())

    def test_a_handles_wait_leaves_nothing_registered_and_spares_a_later_call(self):
        y, first = self.start_early(CALLS["all_reduce"])
        time.sleep(0.2 * RANK)
        with functional.allow_inflight_collective_as_graph_input_ctx():
            dist.broadcast(y[:0], 1, async_op=True)
            last = dist.broadcast(y[:0], 1, async_op=True)
            first.wait()
            functional.wait_tensor(y)
            self.assertTrue(last.is_completed())
            dist.all_reduce(y)
            self.assertEqual(functional.all_reduce(y, "sum", dist.group.WORLD).tolist(), [80, 96, 112, 128])

    def test_a_transfer_may_be_waited_for_in_both_ways(self):
        y, work = self.start_early(transfer)
        functional.wait_tensor(y)
        self.assertTrue(RANK or work.wait(timedelta(seconds=10)))


class Tracing(unittest.TestCase):
    def check(self, trace, kept, refusals, is_async=False):
        for name, call in CALLS.items():
            with self.subTest(name):
                expected = Model(call)(data())
                try:
                    traced = trace(Model(call, is_async), torch.ones(4))
                except tuple(refusals) as error:
                    self.assertNotIn(name, kept, error)
                    self.assertRegex(str(error), refusals[type(error)])
                else:
                    time.sleep(0.01 * RANK)  # So that a missing wait shows.
                    self.assertEqual(traced(data()).tolist(), expected.tolist())

    def test_make_fx(self):
        for options in {}, {"pre_dispatch": True}, {"tracing_mode": "fake"}, {"tracing_mode": "symbolic"}:
            def trace(model, x, options=options):
                traced = make_fx(model, **options)(x)
                traced.graph.eliminate_dead_code()
                traced.recompile()
                return traced

            with self.subTest(**options):
                self.check(trace, KEPT_BY_MAKE_FX, REFUSALS_OF_MAKE_FX)
                self.check(trace, KEPT_BY_MAKE_FX, REFUSALS_OF_MAKE_FX, is_async=True)

    def test_jit_trace(self):
        self.check(lambda model, x: torch.jit.trace(model, x, check_trace=False), set(), REFUSALS_OF_JIT)

    def test_export(self):
        self.check(lambda model, x: torch.export.export(model, (x,)).run_decompositions({}).module(), KEPT_BY_EXPORT,
                   REFUSALS_OF_EXPORT)
        self.check(lambda model, x: torch.export.export(model, (x,)).module(), set(), REFUSALS_OF_ASYNC_EXPORT,
                   is_async=True)

    def test_compile(self):
        def trace(model, x):
            torch.compiler.reset()
            compiled = torch.compile(model, backend="aot_eager")
            compiled(x)
            return compiled

        self.check(trace, CALLS, {})

    def test_functional_collectives_are_kept(self):
        def total(x):
            operators = torch.ops._c10d_functional
            return operators.wait_tensor(operators.all_reduce(x, "sum", dist.group.WORLD.group_name))

        self.assertEqual(make_fx(total)(torch.ones(4))(data()).tolist(), [10, 12, 14, 16])

    def test_one_rank_alone_may_trace_with_fake_tensors(self):
        def total_of(x):
            return functional.all_reduce(x, "sum", dist.group.WORLD) + 1

        if RANK == 0:
            model = Model(CALLS["all_reduce"])
            FakeTensorProp(make_fx(total_of, tracing_mode="symbolic")(data())).propagate(data())
            make_fx(model, tracing_mode="fake")(data())
            for strict in False, True:
                torch.export.export(model, (data(),), strict=strict).run_decompositions()
        dist.all_reduce(total := data())
        self.assertEqual(total.tolist(), [10, 12, 14, 16])
        own = data().requires_grad_()
        total = (total_of if RANK else torch.compile(total_of, fullgraph=True, backend="aot_eager"))(own)
        total.sum().backward()
        self.assertEqual((total.tolist(), own.grad.tolist()), ([11, 13, 15, 17], [2] * 4))

    def test_all_ranks_may_run_with_fake_tensors(self):
        with FakeTensorMode():
            dist.all_reduce(fake := torch.ones(1 << 21)[1 << 20:])
            dist.barrier()
        dist.all_reduce(fake)  # Its address is a mere offset, which may be mapped.
        dist.all_reduce(total := data())
        self.assertEqual(total.tolist(), [10, 12, 14, 16])


class Rejections(unittest.TestCase):
    def setUp(self):
        torch.compiler.reset()
        self.group = dist.new_group()

    def step(self, value, size=1, **how):
        """A size of 2 is an error, after the collective."""
        def product(own, other, group):
            dist.all_reduce(own, group=group)
            return own @ other

        function = torch.compile(product, **how) if how else product
        return function(torch.tensor([value]), torch.ones(size), self.group).item()

    def test_a_function_that_fails_to_compile_on_one_rank_keeps_its_collectives_places(self):
        if RANK == 0:
            self.assertRaisesRegex(RuntimeError, "tensor size", self.step, 1.0, 2, backend="eager")
        self.assertRaises(latecomer.Error, self.step, 1.0 if RANK else 100.0, backend="eager")
        dist.barrier()  # Other groups go on.

    def test_so_does_one_whose_index_is_out_of_range(self):
        @torch.compile(backend="eager")
        def pick(own, index, group):
            dist.all_reduce(own, group=group)
            return own[index]

        if RANK == 0:
            self.assertRaises(IndexError, pick, torch.ones(1), 1, self.group)
        self.assertRaises(latecomer.Error, self.step, 1.0 if RANK else 100.0)

    def test_and_one_that_raises_within_a_full_graph(self):
        def check(own):
            assert len(own) == 2

        def step(own, fail, group):
            dist.all_reduce(own, group=group)
            return fail(own)

        for fail in check, lambda _: {}["key"]:
            self.setUp()
            if RANK == 0:
                compiled = torch.compile(step, backend="eager", fullgraph=True)
                self.assertRaises(torch._dynamo.exc.Unsupported, compiled, torch.ones(1), fail, self.group)
            self.assertRaises(latecomer.Error, self.step, 1.0 if RANK else 100.0)

    def test_also_if_errors_are_suppressed_which_a_full_graph_ignores(self):
        if RANK == 0:
            with torch._dynamo.config.patch(suppress_errors=True):
                self.assertRaisesRegex(RuntimeError, "tensor size", self.step, 1.0, 2, backend="eager", fullgraph=True)
        self.assertRaises(latecomer.Error, self.step, 1.0 if RANK else 100.0)

    def test_a_function_that_raises_takes_a_place_only_if_it_is_not_run_uncompiled(self):
        @torch.compile(backend="eager")
        def step(own, group):
            dist.all_reduce(own, group=group)
            raise ValueError

        if RANK == 0:
            self.assertRaises(ValueError, step, torch.ones(1), self.group)
        else:
            self.assertEqual(self.step(1.0), 2)
        self.assertEqual(self.step(100.0), 200)
        torch.compiler.reset()
        if RANK == 0:
            with torch._dynamo.error_on_graph_break(True):
                self.assertRaises(torch._dynamo.exc.Unsupported, step, torch.ones(1), self.group)
        self.assertRaises(latecomer.Error, self.step, 1.0 if RANK else 100.0)

    def test_a_compilation_may_succeed_while_an_earlier_error_is_handled(self):
        total = None
        try:
            self.step(1.0, 2, backend="eager")
        except RuntimeError:
            total = self.step(100.0, backend="eager", disable=RANK > 0)
        self.assertEqual(total, 200)

    def test_the_group_goes_on_if_it_fails_on_all_ranks(self):
        self.assertRaisesRegex(RuntimeError, "tensor size", self.step, 1.0, 2, backend="eager")
        self.assertEqual(self.step(100.0), 200)

    def test_one_rank_may_do_without_a_compiler_that_is_broken(self):
        if RANK == 0:
            self.assertRaisesRegex(RuntimeError, "ZeroDivision", self.step, 1.0, backend=lambda *_: 1 / 0)
        self.assertEqual(self.step(1.0), 2)

    def test_after_a_suppressed_error_the_collective_is_made_once(self):
        with torch._dynamo.config.patch(suppress_errors=True):
            self.assertRaisesRegex(RuntimeError, "tensor size", self.step, 1.0, 2, backend="eager", disable=RANK > 0)
        self.assertEqual(self.step(100.0), 200)


if __name__ == "__main__":
    unittest.main(warnings="ignore")
